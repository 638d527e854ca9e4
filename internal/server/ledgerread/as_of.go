package ledgerread

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/blocking"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxScanPageTime, or half of a request's timeout, ends a page with as_of.
	maxScanPageTime    = time.Second
	scanExpiryInterval = time.Second
)

// getInstanceAt returns the open replica once it has committed id.
func (s *Service) getInstanceAt(ctx context.Context, id ledger.TransactionID) (*instance.Instance, error) {
	current, err := s.Replicas.GetInstance()
	if err != nil {
		return nil, err
	}
	return current, current.WaitUntilCommitted(ctx, id)
}

// GetItemsAsOf implements service.LedgerBackend.
func (s *Service) GetItemsAsOf(ctx context.Context, keys [][]byte, maxBytes int, asOf ledger.TransactionID) (transaction.Page, error) {
	current, err := s.getInstanceAt(ctx, asOf)
	if err != nil {
		return transaction.Page{}, err
	}
	return s.getCommittedItems(ctx, current, keys, maxBytes, asOf)
}

// getCommittedItems requires that asOf is committed.
func (s *Service) getCommittedItems(ctx context.Context, current *instance.Instance, keys [][]byte, maxBytes int, asOf ledger.TransactionID) (transaction.Page, error) {
	openSource, readEntry, newFinder, release := s.openPastReaders(ctx, current)
	defer release()
	return current.Getter.GetItems(openSource, readEntry, newFinder, keys, asOf, maxBytes)
}

// openPastReaders returns the arguments of a history.Getter. The caller releases them.
func (s *Service) openPastReaders(ctx context.Context, current *instance.Instance) (history.SourceFactory, history.EntryReader, history.DeleteFinderFactory, func()) {
	// The lookups in the store precede the first source, which acquires its own worker.
	var slot admission.Slot
	releaseSlot := sync.OnceFunc(slot.Release)
	openSource := func() (history.Source, func()) {
		releaseSlot()
		return s.newSourceFactory(ctx, current)()
	}
	readEntry := func(key []byte) (entry transaction.Entry, err error) {
		if err := slot.Acquire(ctx, admission.Workers, func() {}); err != nil {
			return entry, err
		}
		if ctx.Err() != nil {
			return entry, fmt.Errorf("%w while reading key %.64q", cluster.ErrTimeout, key)
		}
		key = bytes.Clone(key)
		return instance.QueryStore(ctx, current, func(committed *store.Store) (transaction.Entry, error) { return committed.GetEntry(key) })
	}
	newFinder := func(releaseSource func()) history.DeleteFinder { return s.newDeleteFinder(ctx, current, releaseSource) }
	return openSource, readEntry, newFinder, releaseSlot
}

// ScanItemsAsOf implements service.LedgerBackend.
func (s *Service) ScanItemsAsOf(ctx context.Context, scan transaction.ScanRange, asOf ledger.TransactionID) (transaction.Page, error) {
	current, err := s.getInstanceAt(ctx, asOf)
	if err != nil {
		return transaction.Page{}, err
	}
	return s.scanCommittedItems(ctx, current, scan, asOf)
}

// scanCommittedItems requires that asOf is committed, so that no client holds ScanSessions while it waits for a version.
func (s *Service) scanCommittedItems(ctx context.Context, current *instance.Instance, scan transaction.ScanRange, asOf ledger.TransactionID) (transaction.Page, error) {
	client := admission.GetClient(ctx)
	if err := client.Acquire(ctx, admission.ScanSessions, 1); err != nil {
		return transaction.Page{}, err
	}
	defer client.Release(admission.ScanSessions, 1)
	return current.Scanner.ScanItems(ctx, history.Replica{
		Principal:        client.GetPrincipal(),
		State:            guardedState{current, current.Replica.GetStore()},
		OpenSnapshot:     func() (history.Snapshot, error) { return openReadSnapshot(current) },
		OpenEarlierState: func() (history.Snapshot, ledger.Version) { return openScanState(ctx, current, asOf.Version) },
		OpenSource:       s.newSourceFactory(ctx, current),
		GetCuts: func() (ledger.Cuts, error) {
			if state := current.Replica.GetStore().GetPosition().Expiry.Retention; state.GetCutsVersion() <= asOf.Version {
				return state.GetCuts().SelectOverlapping(string(scan.Prefix)), nil
			}
			openSource, readEntry, newFinder, release := s.openPastReaders(ctx, current)
			defer release()
			return current.Getter.GetCuts(openSource, readEntry, newFinder, string(scan.Prefix), asOf.Version)
		},
		ScanState: func(state history.State, scan transaction.ScanRange) (transaction.Page, error) {
			scan = instance.CloneScanRange(scan)
			scan.Deadline = instance.GetDeadline(ctx)
			return instance.ReadDiskUntilDone(ctx, current.Gates.Store, func() (transaction.Page, error) { return state.ScanItems(scan) })
		},
		CallDisk: func(call func() error) error {
			return instance.ConvertAbandonment(current.Gates.Store.Run(ctx, func(*blocking.Call) error { return call() }, nil), "the disk")
		},
		AdmitScan: func() (func(), error) {
			var slot admission.Slot
			return slot.Release, slot.Acquire(ctx, admission.Workers, nil)
		},
	}, scan, asOf, time.Now().Add(min(maxScanPageTime, time.Until(instance.GetDeadline(ctx))/2)))
}

// guardedState scans under the rules of ReadStore.
type guardedState struct {
	current *instance.Instance
	state   history.State
}

func (g guardedState) ScanItems(scan transaction.ScanRange) (page transaction.Page, err error) {
	err = g.current.ReadStore(func(*store.Store) (err error) {
		page, err = g.state.ScanItems(scan)
		return err
	})
	return page, err
}

// guardedSnapshot can still be in use by a scan that its request has abandoned.
type guardedSnapshot struct {
	guardedState
	mutex sync.Mutex
	// opened is nil after Close.
	opened *store.ReadSnapshot
}

func newGuardedSnapshot(current *instance.Instance, opened *store.ReadSnapshot) *guardedSnapshot {
	return &guardedSnapshot{guardedState: guardedState{current, opened}, opened: opened}
}

func (g *guardedSnapshot) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.opened == nil {
		return transaction.Page{}, fmt.Errorf("%w: the scan has expired", cluster.ErrUnavailable)
	}
	return g.guardedState.ScanItems(scan)
}

// NarrowRange does nothing during a scan.
func (g *guardedSnapshot) NarrowRange(remaining transaction.ScanRange) {
	if g.mutex.TryLock() {
		defer g.mutex.Unlock()
		g.opened.NarrowRange(remaining)
	}
}

// EstimateMemoryBytes returns 0 during a scan.
func (g *guardedSnapshot) EstimateMemoryBytes() int64 {
	if !g.mutex.TryLock() {
		return 0
	}
	defer g.mutex.Unlock()
	return g.opened.EstimateMemoryBytes()
}

// Close does not wait for a scan.
func (g *guardedSnapshot) Close() {
	closeAndUnlock := func() {
		defer g.mutex.Unlock()
		g.opened.Close()
		g.opened = nil
	}
	if g.mutex.TryLock() {
		closeAndUnlock()
		return
	}
	go func() {
		g.mutex.Lock()
		closeAndUnlock()
	}()
}

func openReadSnapshot(current *instance.Instance) (guarded history.Snapshot, err error) {
	err = current.ReadStore(func(committed *store.Store) error {
		opened, err := committed.OpenReadSnapshot()
		if err == nil {
			guarded = newGuardedSnapshot(current, opened)
		}
		return err
	})
	return guarded, err
}
