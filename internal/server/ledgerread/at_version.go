package ledgerread

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// These reads serve the failures of a refusal, which are optional, while the refusal itself is final and waits for them.
//
// Invariant: their cost per refusal does not grow with a backlog. What is unchanged since the version comes from the
// current state. Only a few reads at a time consult the ledger, and the others fail instead of forming a queue.

const (
	// A read of a version that is more than maxRecentVersionCount behind may pass much of the ledger, on every node alike.
	// It gets oldVersionTimeout, so that a client with a short timeout per attempt still receives its refusal.
	maxRecentVersionCount = 1 << 17
	oldVersionTimeout     = 100 * time.Millisecond
	// A scan indexes every later record, so it takes scanWeight of maxLedgerReadWeight, and the read of a key takes 1.
	maxLedgerReadWeight, scanWeight = 32, 12
	ledgerReadQueueTimeout          = 20 * time.Millisecond
	// A node waits for up to applyTimeout to apply a version, and not at all while an earlier one has taken over maxApplyLag.
	applyTimeout, maxApplyLag = 500 * time.Millisecond, 100 * time.Millisecond
)

var errApplyLag = fmt.Errorf("%w: the node has not applied the versions of earlier answers", cluster.ErrTimeout)

// applyLagMeter samples the committed versions that reads have needed, maxApplyLag apart.
type applyLagMeter struct {
	mutex                      sync.Mutex
	olderVersion, newerVersion ledger.Version
	newerTime                  time.Time
}

// recordVersion returns a version that was already committed maxApplyLag before now, or 0.
func (m *applyLagMeter) recordVersion(version ledger.Version, now time.Time) (overdueVersion ledger.Version) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.newerTime) >= maxApplyLag {
		m.olderVersion, m.newerVersion, m.newerTime = m.newerVersion, version, now
	}
	return m.olderVersion
}

// readLedger calls read, which consults the ledger from version on, if weight is free within ledgerReadQueueTimeout.
func (s *Service) readLedger(ctx context.Context, current *instance.Instance, version ledger.Version, weight int64, read func(context.Context) (transaction.Page, error)) (transaction.Page, error) {
	queueContext, cancelQueue := context.WithTimeout(ctx, ledgerReadQueueTimeout)
	defer cancelQueue()
	if s.ledgerReads.Acquire(queueContext, weight) != nil {
		return transaction.Page{}, fmt.Errorf("%w: other refusals are reading the ledger", cluster.ErrOverloaded)
	}
	defer s.ledgerReads.Release(weight)
	if current.Replica.GetStore().GetPosition().LastID.Version > version+maxRecentVersionCount {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, oldVersionTimeout)
		defer cancel()
	}
	return read(ctx)
}

// waitForVersion returns the open replica once it has applied version, which is known to be committed.
// The result's term is that of a later record, so it serves only the reads that depend on the version alone.
func (s *Service) waitForVersion(ctx context.Context, version ledger.Version) (*instance.Instance, ledger.TransactionID, error) {
	current, err := s.Replicas.GetInstance()
	for hasWaited := false; err == nil; hasWaited = true {
		position := current.Replica.GetStore().GetPosition()
		id := ledger.TransactionID{Term: position.Log.Term, Version: version}
		// The ledger follows the store, and the wait covers both.
		if position.LastID.Version >= version && (hasWaited || current.Replica.GetChunks().GetConfirmedID().Version >= version) {
			return current, id, nil
		}
		if !hasWaited {
			if position.LastID.Version < min(version, s.applyLag.recordVersion(version, time.Now())) {
				return nil, id, errApplyLag
			}
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, applyTimeout)
			defer cancel()
		}
		// This also returns at a change of term.
		err = cmp.Or(current.WaitUntilReadable(ctx, service.Consistency{Session: true, MinID: id}), ctx.Err())
	}
	return nil, ledger.TransactionID{}, err
}

// GetItemAtVersion implements service.LedgerBackend. Unless the key has changed since version, it needs neither the ledger nor a worker.
func (s *Service) GetItemAtVersion(ctx context.Context, key []byte, version ledger.Version) ([]transaction.Item, error) {
	current, asOf, err := s.waitForVersion(ctx, version)
	if err != nil {
		return nil, err
	}
	client, key := admission.GetClient(ctx), bytes.Clone(key)
	if err := client.Acquire(ctx, admission.StoreReads, 1); err != nil {
		return nil, err
	}
	entry, _, isRead := current.TryReadKey(ctx, key)
	if !isRead {
		entry, err = instance.QueryStore(ctx, current, func(committed *store.Store) (transaction.Entry, error) { return committed.GetEntry(key) })
	}
	client.Release(admission.StoreReads, 1)
	switch expiry := current.Replica.GetStore().GetPosition().Expiry; {
	case err != nil:
		return nil, err
	// Without an entry, the key may have been deleted at any version through the horizon. Without a value, a later cut may have removed it.
	case entry.ID.Version > version || entry.ID.IsZero() && expiry.Horizon > version || !entry.HasValue() && expiry.Retention.GetCutsVersion() > version:
		page, err := s.readLedger(ctx, current, version, 1, func(ctx context.Context) (transaction.Page, error) {
			return s.getCommittedItems(ctx, current, [][]byte{key}, math.MaxInt32, asOf)
		})
		return page.Items, err
	case entry.HasValue():
		return []transaction.Item{{Key: key, Value: entry.Value, ID: entry.ID}}, nil
	}
	return nil, nil
}

// ScanItemsAtVersion implements service.LedgerBackend. Unless the start of the range has changed since version, it needs neither the ledger nor a worker.
func (s *Service) ScanItemsAtVersion(ctx context.Context, scan transaction.ScanRange, version ledger.Version) (transaction.Page, error) {
	current, asOf, err := s.waitForVersion(ctx, version)
	if err != nil {
		return transaction.Page{}, err
	}
	client, ownScan := admission.GetClient(ctx), instance.CloneScanRange(scan)
	if err := client.Acquire(ctx, admission.StoreReads, 1); err != nil {
		return transaction.Page{}, err
	}
	page, err := instance.QueryStore(ctx, current, func(committed *store.Store) (transaction.Page, error) {
		return committed.ScanUnchangedItems(ownScan, version)
	})
	client.Release(admission.StoreReads, 1)
	retention := current.Replica.GetStore().GetPosition().Expiry.Retention
	hasLaterCut := retention.GetCutsVersion() > version && len(retention.GetCuts().SelectOverlapping(string(scan.Prefix))) > 0
	if err != nil || !hasLaterCut && (len(page.Items) > 0 || !page.HasMore) {
		return page, err
	}
	return s.readLedger(ctx, current, version, scanWeight, func(ctx context.Context) (transaction.Page, error) {
		return s.scanCommittedItems(ctx, current, scan, asOf)
	})
}
