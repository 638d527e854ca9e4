package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// clientBackend passes the clients' reads and writes to the open replica.
type clientBackend struct{ *Node }

func (n *Node) getInstance() (*instance, error) {
	if current := n.instance.Load(); current != nil {
		return current, n.repairs.checkStore()
	}
	return nil, fmt.Errorf("%w: %s", cluster.ErrUnavailable, *n.unavailableReason.Load())
}

// SubmitRequests implements service.Backend.
func (b clientBackend) SubmitRequests(ctx context.Context, requests []transaction.Request, results []transaction.Result, waitAccepted bool) {
	current, err := b.getInstance()
	wait := &loopWait{instance: current}
	wait.submission = forward.NewSubmission(requests, results, waitAccepted, getDeadline(ctx), wait.completion.Complete)
	if err != nil || !b.mayForward(requests) || wait.waitForCompletion(ctx) != nil {
		for index := range results {
			results[index].Code = transaction.Unavailable
		}
	}
}

// readStore calls read with the store. Damage that it finds stops the replica for repair.
func (i *instance) readStore(read func(*store.Store) error) error {
	err := i.useReplica(func() error { return read(i.replica.GetStore()) })
	if errors.Is(err, store.ErrDamaged) {
		i.stopWithError(err)
		return fmt.Errorf("%w: its store is damaged and will be repaired", cluster.ErrUnavailable)
	}
	return err
}

// readPage calls read under the rules of queryStore. readCached, unless nil, goes first on the
// request's own goroutine, and fails with host.ErrNotCached where it would wait for the disk.
func (b clientBackend) readPage(ctx context.Context, consistency service.Consistency, readCached, read func(*store.Store) (transaction.Page, error)) (page transaction.Page, err error) {
	current, err := b.getInstance()
	if err != nil {
		return page, err
	}
	if err := current.waitUntilReadable(ctx, consistency); err != nil {
		return page, err
	}
	client := admission.GetClient(ctx)
	if err := client.Acquire(ctx, admission.StoreReads, 1); err != nil {
		return page, err
	}
	defer client.Release(admission.StoreReads, 1)
	// The versions of an earlier term may be on the disk.
	if readCached != nil && (!consistency.Session || consistency.MinID.Term >= current.replica.GetStore().GetPosition().LastID.Term) {
		if err = current.readStore(func(committed *store.Store) (err error) {
			page, err = readInSession(committed, consistency, readCached)
			return err
		}); !errors.Is(err, host.ErrNotCached) {
			return page, err
		}
	}
	return queryStore(ctx, current, func(committed *store.Store) (transaction.Page, error) {
		return readInSession(committed, consistency, read)
	})
}

func readInSession(committed *store.Store, consistency service.Consistency, read func(*store.Store) (transaction.Page, error)) (transaction.Page, error) {
	if consistency.Session {
		if status, err := committed.GetTransactionStatus(consistency.MinID); err != nil {
			return transaction.Page{}, err
		} else if status != transaction.StatusCommitted {
			return transaction.Page{}, fmt.Errorf("%w: min_transaction_id=%v", cluster.ErrTransactionInvalid, consistency.MinID)
		}
	}
	return read(committed)
}

// GetItems implements service.Backend.
func (b clientBackend) GetItems(ctx context.Context, keys [][]byte, maxBytes int, consistency service.Consistency) (transaction.Page, error) {
	ownKeys := cloneKeys(keys)
	var readCached func(*store.Store) (transaction.Page, error)
	if len(keys) <= 1 {
		readCached = func(committed *store.Store) (transaction.Page, error) {
			return committed.GetCachedItems(ownKeys, maxBytes)
		}
	}
	return b.readPage(ctx, consistency, readCached, func(committed *store.Store) (transaction.Page, error) { return committed.GetItems(ownKeys, maxBytes) })
}

// ScanItems implements service.Backend.
func (b clientBackend) ScanItems(ctx context.Context, scan transaction.ScanRange, consistency service.Consistency) (transaction.Page, error) {
	scan = cloneScanRange(scan)
	scan.Deadline = getDeadline(ctx)
	return b.readPage(ctx, consistency, nil, func(committed *store.Store) (transaction.Page, error) { return committed.ScanItems(scan) })
}

// GetTransactionStatus implements service.Backend. The leader answers a write
// before any node has applied it, so a status that is not final is looked up
// again after a linearizable wait.
func (b clientBackend) GetTransactionStatus(ctx context.Context, id ledger.TransactionID) (status transaction.Status, err error) {
	current, err := b.getInstance()
	if err != nil {
		return "", err
	}
	status, err = current.readTransactionStatus(ctx, id)
	if err != nil || status != transaction.StatusUnknown {
		return status, err
	}
	if err := current.waitUntilReadable(ctx, service.Consistency{}); err != nil {
		return "", fmt.Errorf("confirm that %s is not committed: %w", id, err)
	}
	return queryStore(ctx, current, func(*store.Store) (transaction.Status, error) { return current.replica.GetTransactionStatus(id) })
}

// GetCheckpoint implements service.Backend.
func (b clientBackend) GetCheckpoint(ctx context.Context) (ledger.Checkpoint, []byte, error) {
	current, err := b.waitUntilCurrent(ctx)
	if err == nil {
		err = current.waitForStatus(ctx)
	}
	if err != nil {
		return ledger.Checkpoint{}, nil, err
	}
	status := current.getStatus()
	return status.Checkpoint, status.CheckpointNote, nil
}

// getReplicaStatus describes the replica, or its absence.
func (n *Node) getReplicaStatus() replica.Status {
	if current := n.instance.Load(); current != nil {
		status := current.getStatus()
		if err := n.repairs.checkStore(); err != nil {
			status.Role, status.Detail = cluster.RoleRecovering, err.Error()
		}
		status.Detail = cmp.Or(status.Detail, current.describeStall())
		return status
	}
	var status replica.Status
	if status.Role = cluster.RoleRecovering; n.members.reportsRemoval.Load() {
		status.Role = cluster.RoleRemoved
	}
	status.Detail = *n.unavailableReason.Load()
	return status
}

// GetStatus implements service.Backend.
func (n *Node) GetStatus() cluster.Status {
	local := n.getReplicaStatus()
	local.Detail = cmp.Or(n.security.describeExpiredCertificate(), n.describeSuccession(), local.Detail)
	if n.stopping.Load() {
		local.Detail = "stopping"
	}
	members := n.listMemberStatuses()
	if local.Detail == "" {
		local.Detail = cmp.Or(describeMissingLinks(local, members), n.describeUnconfirmedCopies())
	}
	status := cluster.Status{
		NodeID:            n.config.NodeID,
		Role:              local.Role,
		LeaderID:          local.LeaderID,
		Term:              local.Term,
		RollbackEpoch:     local.RollbackEpoch,
		Committed:         local.Committed,
		Members:           members,
		Placement:         n.config.Placement,
		Replication:       local.Replication,
		ClusterName:       n.config.Genesis.Name,
		LedgerID:          n.config.Genesis.LedgerID,
		ClusterVersion:    n.GetClusterVersion(),
		MinClusterVersion: n.directory.identity.GetMinClusterVersion(),
		Upgrade:           n.getUpgradeState(members),
		Build:             cluster.OwnBuild,
		Ready:             local.Detail == "",
		Detail:            local.Detail,
		Alarms:            slices.Concat(listClockAlarms(local.Clock), n.listIndexAlarms(), n.listLedgerAlarms(), n.listFileAlarms()),
		Diverged:          n.repairs.isDiverged.Load(),
		DamagedChunkCount: len(n.listDamagedChunks()),
		UnusedAuthorities: n.security.listUnusedAuthorities(members, n.config.NodeID),
		Archive:           n.archive.getStatus(),
		Backup:            n.backups.getStatus(),
		Successor:         n.succession.GetView().Successor,
		CheckpointVersion: local.Checkpoint.Version,
	}
	if local.Checkpoint.Version != 0 {
		status.CheckpointRoot = local.Checkpoint.Root.String()
	}
	return status
}
