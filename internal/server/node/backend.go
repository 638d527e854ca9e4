package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// clientBackend passes the clients' reads and writes to the open replica.
type clientBackend struct{ *Node }

// SubmitRequests implements service.Backend.
func (b clientBackend) SubmitRequests(ctx context.Context, requests []transaction.Request, results []transaction.Result, waitAccepted bool) {
	b.replicas.SubmitRequests(ctx, requests, results, waitAccepted)
}

// GetItems implements service.Backend.
func (b clientBackend) GetItems(ctx context.Context, keys [][]byte, maxBytes int, consistency service.Consistency) (transaction.Page, error) {
	return b.replicas.GetItems(ctx, keys, maxBytes, consistency)
}

// ScanItems implements service.Backend.
func (b clientBackend) ScanItems(ctx context.Context, scan transaction.ScanRange, consistency service.Consistency) (transaction.Page, error) {
	scan = instance.CloneScanRange(scan)
	scan.Deadline = instance.GetDeadline(ctx)
	return b.replicas.ReadPage(ctx, consistency, func(committed *store.Store) (transaction.Page, error) { return committed.ScanItems(scan) })
}

// GetTransactionStatus implements service.Backend. The leader answers a write
// before any node has applied it, so a status that is not final is looked up
// again after a linearizable wait.
func (b clientBackend) GetTransactionStatus(ctx context.Context, id ledger.TransactionID) (status transaction.Status, err error) {
	current, err := b.replicas.GetInstance()
	if err != nil {
		return "", err
	}
	status, err = current.ReadTransactionStatus(ctx, id)
	if err != nil || status != transaction.StatusUnknown {
		return status, err
	}
	if err := current.WaitUntilReadable(ctx, service.Consistency{}); err != nil {
		return "", fmt.Errorf("confirm that %s is not committed: %w", id, err)
	}
	return instance.QueryStore(ctx, current, func(*store.Store) (transaction.Status, error) { return current.Replica.GetTransactionStatus(id) })
}

// GetCheckpoint implements service.Backend.
func (b clientBackend) GetCheckpoint(ctx context.Context) (ledger.Checkpoint, []byte, error) {
	current, err := b.replicas.WaitUntilCurrent(ctx)
	if err == nil {
		err = current.WaitForStatus(ctx)
	}
	if err != nil {
		return ledger.Checkpoint{}, nil, err
	}
	status := current.GetStatus()
	return status.Checkpoint, status.CheckpointNote, nil
}

// GetStatus implements service.Backend.
func (n *Node) GetStatus() cluster.Status {
	local := n.replicas.GetStatus()
	local.Detail = cmp.Or(n.security.DescribeExpiredCertificate(), n.describeSuccession(), local.Detail)
	if n.stopping.Load() {
		local.Detail = "stopping"
	}
	members := n.peers.ListStatuses()
	if local.Detail == "" {
		local.Detail = cmp.Or(describeMissingLinks(local, members), n.copies.DescribeUnconfirmedCopies(), describePendingFilters(n.getPendingFilterBytes()))
	}
	status := cluster.Status{
		NodeID:            n.config.NodeID,
		Role:              local.Role,
		LeaderID:          local.LeaderID,
		Term:              local.Term,
		RollbackEpoch:     local.RollbackEpoch,
		Committed:         local.Committed,
		Members:           members,
		SlowMemberIDs:     local.SlowPeerIDs,
		Placement:         n.config.Placement,
		Replication:       local.Replication,
		ClusterName:       n.config.Genesis.Name,
		LedgerID:          n.config.Genesis.LedgerID,
		ClusterVersion:    n.GetClusterVersion(),
		MinClusterVersion: n.directory.Identity.GetMinClusterVersion(),
		Upgrade:           n.getUpgradeState(members),
		Build:             cluster.OwnBuild,
		Ready:             local.Detail == "",
		Detail:            local.Detail,
		Alarms:            slices.Concat(listClockAlarms(local.Clock), n.listIndexAlarms(), n.getRetentionStatus().Alarms, n.listLedgerAlarms(), n.listFileAlarms()),
		Diverged:          n.health.GetState().IsDiverged,
		DamagedChunkCount: len(n.health.ListDamagedChunks()),
		UnusedAuthorities: n.security.ListUnusedAuthorities(members, n.config.NodeID),
		Archive:           n.archive.getStatus(),
		Backup:            n.backups.GetStatus(),
		Successor:         n.succession.GetView().Successor,
		CheckpointVersion: local.Checkpoint.Version,
	}
	if local.Checkpoint.Version != 0 {
		status.CheckpointRoot = local.Checkpoint.Root.String()
	}
	return status
}

// GetLedgerRoot implements service.Backend.
func (n *Node) GetLedgerRoot(ctx context.Context, version ledger.Version) (root ledger.Hash, err error) {
	current, err := n.replicas.GetInstance()
	if err != nil {
		return root, err
	}
	return instance.QueryChunks(ctx, current, version, func(chunks *chunkstore.Store) (ledger.Hash, error) { return chunks.GetRootHash(version) })
}
