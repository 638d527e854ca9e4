package store

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/ledger"
)

// scanSource implements liverows.Source.
type scanSource struct{ store *Store }

func (s scanSource) GetState() *liverows.State {
	return s.store.visible.Load().describeLiveRows()
}

func (s scanSource) AcquireState() (*liverows.State, *engine.View) {
	state, view := s.store.acquireState()
	return state.describeLiveRows(), view
}

func (v *visibleState) describeLiveRows() *liverows.State {
	return &liverows.State{LastID: v.LastID, Stack: v.Stack, Cuts: v.Expiry.Retention.GetCuts(), Horizon: v.Expiry.Horizon}
}

// ScanItems returns one page of existing keys, in the order of scan and at one version.
// HasMore is set exactly if another key is in the range. The empty prefix
// excludes the system keys.
func (s *Store) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	return s.runScan(scan, s.scanner.ScanItems)
}

func (s *Store) runScan(scan transaction.ScanRange, readPage func(transaction.ScanRange) (transaction.Page, error)) (transaction.Page, error) {
	if err := s.checkUsable(); err != nil {
		return transaction.Page{}, err
	}
	page, err := readPage(scan)
	if err != nil {
		return transaction.Page{}, fmt.Errorf("scan prefix %.64q: %w", scan.Prefix, s.database.CheckError(err))
	}
	return page, nil
}

// ScanUnchangedItems is liverows.Scanner.ScanUnchangedItems.
func (s *Store) ScanUnchangedItems(scan transaction.ScanRange, version ledger.Version) (transaction.Page, error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	return s.runScan(scan, func(scan transaction.ScanRange) (transaction.Page, error) {
		return s.scanner.ScanUnchangedItems(scan, version)
	})
}

// ScanKeys is liverows.Scanner.ScanKeys.
func (s *Store) ScanKeys(prefix, start string, keyLimit int) (keys []transaction.KeyVersion, end string, err error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err = s.checkUsable(); err == nil {
		keys, end, err = s.scanner.ScanKeys(prefix, start, keyLimit)
		err = s.database.CheckError(err)
	}
	if err != nil {
		return nil, "", fmt.Errorf("scan the keys with prefix %.64q: %w", prefix, err)
	}
	return keys, end, nil
}
