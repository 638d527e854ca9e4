package instance

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// membershipTimeout bounds the wait of WaitForMembers for the leader.
const membershipTimeout = 3 * time.Second

// Holder has the open replica of a process, or the reason for its absence. It is safe for concurrent use.
type Holder struct {
	// Genesis is that of the served ledger.
	Genesis *ledger.Genesis
	Health  *health.Tracker
	// ReportsRemoval reports whether the node may tell an operator that it was removed.
	ReportsRemoval func() bool
	// MayForward reports whether the node passes requests to its leader.
	MayForward func(requests []transaction.Request) bool
	// HasOpened is set once the latest attempt to open a replica has succeeded.
	HasOpened atomic.Bool

	current           atomic.Pointer[Instance]
	unavailableReason atomic.Pointer[string]
}

// Load returns the open replica, even if its store may not serve, or nil.
func (h *Holder) Load() *Instance {
	return h.current.Load()
}

// Store publishes current, or nil before the replica closes.
func (h *Holder) Store(current *Instance) {
	h.current.Store(current)
}

// SetUnavailableReason sets what clients are told while no replica is open.
func (h *Holder) SetUnavailableReason(format string, arguments ...any) {
	h.unavailableReason.Store(new(health.RedactQuotedText(fmt.Sprintf(format, arguments...))))
}

// GetUnavailableReason requires an earlier call of SetUnavailableReason.
func (h *Holder) GetUnavailableReason() string {
	return *h.unavailableReason.Load()
}

// GetClusterVersion returns a cluster version that is known to be active.
func (h *Holder) GetClusterVersion() ledger.ClusterVersion {
	return max(h.Genesis.GetClusterVersion(), h.GetStatus().ClusterVersion)
}

// GetInstance fails unless a replica is open and its store may serve.
func (h *Holder) GetInstance() (*Instance, error) {
	if current := h.Load(); current != nil {
		return current, h.Health.CheckStore()
	}
	return nil, fmt.Errorf("%w: %s", cluster.ErrUnavailable, h.GetUnavailableReason())
}

// SubmitRequests returns when each request has its result.
func (h *Holder) SubmitRequests(ctx context.Context, requests []transaction.Request, results []transaction.Result, waitAccepted bool) {
	current, err := h.GetInstance()
	wait := &loopWait{instance: current}
	wait.submission = forward.NewSubmission(requests, results, waitAccepted, GetDeadline(ctx), wait.completion.Complete)
	if err != nil || !h.MayForward(requests) || wait.waitForCompletion(ctx) != nil {
		for index := range results {
			results[index].Code = transaction.Unavailable
		}
	}
}

// GetStatus describes the replica, or its absence.
func (h *Holder) GetStatus() replica.Status {
	if current := h.Load(); current != nil {
		status := current.GetStatus()
		if err := h.Health.CheckStore(); err != nil {
			status.Role, status.Detail = cluster.RoleRecovering, err.Error()
		}
		status.Detail = cmp.Or(status.Detail, current.DescribeStall())
		return status
	}
	var status replica.Status
	if status.Role = cluster.RoleRecovering; h.ReportsRemoval() {
		status.Role = cluster.RoleRemoved
	}
	status.Detail = h.GetUnavailableReason()
	return status
}

// WaitUntilCurrent returns the open replica once its store holds every write that committed before the call.
func (h *Holder) WaitUntilCurrent(ctx context.Context) (*Instance, error) {
	current, err := h.GetInstance()
	if err != nil {
		return nil, err
	}
	return current, current.WaitUntilReadable(ctx, service.Consistency{})
}

// admitRead returns the open replica once it satisfies consistency. Unless it fails, the caller releases a unit of StoreReads.
func (h *Holder) admitRead(ctx context.Context, consistency service.Consistency) (*Instance, error) {
	current, err := h.GetInstance()
	if err == nil {
		err = current.WaitUntilReadable(ctx, consistency)
	}
	if err == nil {
		err = admission.GetClient(ctx).Acquire(ctx, admission.StoreReads, 1)
	}
	return current, err
}

// ReadPage calls read under the rules of QueryStore.
func (h *Holder) ReadPage(ctx context.Context, consistency service.Consistency, read func(*store.Store) (transaction.Page, error)) (transaction.Page, error) {
	current, err := h.admitRead(ctx, consistency)
	if err != nil {
		return transaction.Page{}, err
	}
	defer admission.GetClient(ctx).Release(admission.StoreReads, 1)
	return QueryStore(ctx, current, func(committed *store.Store) (transaction.Page, error) {
		return readInSession(committed, consistency, read)
	})
}

// GetItems is ReadPage for Store.GetItems. A read of one key or none seldom needs a thread of its own.
func (h *Holder) GetItems(ctx context.Context, keys [][]byte, maxBytes int, consistency service.Consistency) (transaction.Page, error) {
	current, err := h.admitRead(ctx, consistency)
	if err != nil {
		return transaction.Page{}, err
	}
	defer admission.GetClient(ctx).Release(admission.StoreReads, 1)
	// The versions of an earlier term may be on the disk.
	if len(keys) <= 1 && (!consistency.Session || consistency.MinID.Term >= current.Replica.GetStore().GetPosition().LastID.Term) {
		var page transaction.Page
		if err := current.ReadStore(func(committed *store.Store) (err error) {
			page, err = readInSession(committed, consistency, func(*store.Store) (transaction.Page, error) { return committed.GetItems(nil, 0) })
			return err
		}); err != nil || len(keys) == 0 {
			return page, err
		}
		if entry, readAt, isRead := current.TryReadKey(ctx, keys[0]); isRead && !entry.HasValue() {
			return transaction.Page{ReadAt: readAt}, nil
		} else if isRead && len(keys[0])+len(entry.Value) <= maxBytes {
			return transaction.Page{ReadAt: readAt, Items: []transaction.Item{{Key: keys[0], Value: entry.Value, ID: entry.ID}}}, nil
		}
	}
	ownKeys := cloneKeys(keys)
	return QueryStore(ctx, current, func(committed *store.Store) (transaction.Page, error) {
		return readInSession(committed, consistency, func(*store.Store) (transaction.Page, error) { return committed.GetItems(ownKeys, maxBytes) })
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

// WaitForMembers returns the members once this node has applied every earlier change and declaration.
func (h *Holder) WaitForMembers(ctx context.Context) (*ledger.Membership, error) {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	current, err := h.WaitUntilCurrent(ctx)
	if err == nil {
		err = current.WaitForStatus(ctx)
	}
	if err != nil {
		return nil, err
	}
	return current.GetStatus().Membership, nil
}
