package ledgerread

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// A read of a version that is more than maxRecentVersionCount behind may pass much of the ledger, on every node alike.
// It gets oldVersionTimeout, so that a client with a short timeout per attempt still receives its refusal.
const (
	maxRecentVersionCount = 1 << 17
	oldVersionTimeout     = 100 * time.Millisecond
)

func limitOldVersionRead(ctx context.Context, current *instance.Instance, version ledger.Version) (context.Context, context.CancelFunc) {
	if current.Replica.GetStore().GetPosition().LastID.Version > version+maxRecentVersionCount {
		return context.WithTimeout(ctx, oldVersionTimeout)
	}
	return ctx, func() {}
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
		ctx, cancel := limitOldVersionRead(ctx, current, version)
		defer cancel()
		page, err := s.getCommittedItems(ctx, current, [][]byte{key}, math.MaxInt32, asOf)
		return page.Items, err
	case entry.HasValue():
		return []transaction.Item{{Key: key, Value: entry.Value, ID: entry.ID}}, nil
	}
	return nil, nil
}

// ScanItemsAtVersion implements service.LedgerBackend.
func (s *Service) ScanItemsAtVersion(ctx context.Context, scan transaction.ScanRange, version ledger.Version) (transaction.Page, error) {
	current, asOf, err := s.waitForVersion(ctx, version)
	if err != nil {
		return transaction.Page{}, err
	}
	ctx, cancel := limitOldVersionRead(ctx, current, version)
	defer cancel()
	return s.scanCommittedItems(ctx, current, scan, asOf)
}
