package store

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/ledger"
)

// readAtOnePosition passes the results of acquireState to read.
func (s *Store) readAtOnePosition(read func(*visibleState, *engine.View) error) error {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return err
	}
	state, view := s.acquireState()
	defer view.Release()
	return s.database.CheckError(read(state, view))
}

// readRow returns the value of an inactive client row or a term row, or nil. It also
// returns nil if answerLocked, which sees the same position under the read lock, reports true.
func (s *Store) readRow(rowKey []byte, answerLocked func() bool) (value []byte, err error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return nil, err
	}
	var view *engine.View
	var rekeyed *rekeying
	s.mutex.RLock()
	if !answerLocked() {
		rekeyed = s.acquireRekeyingLocked(rowKey)
		if value = s.findRowLocked(rowKey); value == nil {
			_, view = s.acquireState()
		}
	}
	s.mutex.RUnlock()
	if view != nil {
		defer view.Release()
	}
	if rekeyed != nil {
		defer rekeyed.lookups.Done()
		if merged, err := rekeyed.index.readMergedRow(rowKey[1:]); merged != nil || err != nil {
			return merged, err
		}
	}
	if view == nil {
		return value, nil
	}
	value, err = view.GetRow(rowKey)
	return value, s.database.CheckError(err)
}

// readEntry reads a live row or a tombstone. It returns the zero entry if there is none.
func readEntry(view *engine.View, space keyspace, key []byte) (transaction.Entry, error) {
	value, err := view.GetRow(space.encodeKey(key))
	if value == nil {
		return transaction.Entry{}, err
	}
	entry, err := liverows.DecodeEntry(value)
	if space == keyspaceTombstones {
		entry.Value, entry.Deleted = nil, true
	}
	return entry, engine.MarkDamage(err)
}

// GetEntry returns the last applied write of key, which may be a delete above the horizon.
func (s *Store) GetEntry(key []byte) (entry transaction.Entry, err error) {
	var expiry Expiry
	err = s.readAtOnePosition(func(state *visibleState, view *engine.View) (err error) {
		var found bool
		expiry = state.Expiry
		if entry, found = state.FindEntry(key); found {
			return nil
		}
		if entry, err = readEntry(view, keyspaceLive, key); err == nil && entry.ID.IsZero() {
			entry, err = readEntry(view, keyspaceTombstones, key)
		}
		return err
	})
	return expiry.hideExpiredEntry(key, entry), err
}

// GetItems returns those of keys that exist, in request order and at one
// version. If their keys and values exceed maxBytes, the page ends with the
// item that exceeds it and has HasMore set. The items alias keys.
func (s *Store) GetItems(keys [][]byte, maxBytes int) (transaction.Page, error) {
	var page transaction.Page
	err := s.readAtOnePosition(func(state *visibleState, view *engine.View) (err error) {
		// A lookup passes each later write of its key, so none waits for the disk.
		entries := make([]transaction.Entry, len(keys))
		for index, key := range keys {
			entries[index], _ = state.FindEntry(key)
		}
		page.ReadAt = state.LastID
		for index := 0; index < len(keys) && !page.HasMore; index++ {
			key, entry := keys[index], entries[index]
			if entry.ID.IsZero() {
				if entry, err = readEntry(view, keyspaceLive, key); err != nil {
					return err
				}
			}
			if state.Expiry.hideExpiredEntry(key, entry).HasValue() {
				if page.Items == nil {
					page.Items = make([]transaction.Item, 0, min(len(keys)-index, max(maxBytes, 0)/(len(key)+len(entry.Value)+1)+1))
				}
				page.Items = append(page.Items, transaction.Item{Key: key, Value: entry.Value, ID: entry.ID})
				maxBytes -= len(key) + len(entry.Value)
				page.HasMore = maxBytes < 0
			}
		}
		return nil
	})
	if err != nil {
		return transaction.Page{}, err
	}
	return page, nil
}

// GetOutcome looks up a request ID in the committed request table.
func (s *Store) GetOutcome(client []byte, number uint64) (transaction.RequestState, transaction.Outcome, error) {
	state, outcome, err := s.readClientOutcome(client, number)
	if err != nil || state == transaction.RequestDecided || !transaction.IsLegacySessionKey(client) {
		return state, outcome, err
	}
	foreignState, foreignOutcome, err := s.readClientOutcome(requesttable.FormatForeignEntryName(client, number), number)
	if foreignState == transaction.RequestDecided {
		return foreignState, foreignOutcome, err
	}
	return state, outcome, err
}

func (s *Store) readClientOutcome(client []byte, number uint64) (state transaction.RequestState, outcome transaction.Outcome, err error) {
	inactive, found, err := s.readInactiveClient(client, func() (isActive bool) {
		state, outcome, isActive = s.requests.GetOutcome(client, number)
		return isActive
	})
	if found {
		state, outcome = inactive.GetOutcome(number)
	}
	return state, outcome, err
}

// GetLastNumber returns the highest request number of client that the committed request table has decided, or 0.
func (s *Store) GetLastNumber(client []byte) (number uint64, err error) {
	inactive, _, err := s.readInactiveClient(client, func() (isActive bool) {
		number, isActive = s.requests.GetLastNumber(client)
		return isActive
	})
	return max(number, inactive.GetLastNumber()), err
}

// readInactiveClient returns the row of client, unless readActiveLocked reports true.
func (s *Store) readInactiveClient(client []byte, readActiveLocked func() bool) (_ requesttable.InactiveClient, found bool, _ error) {
	var dates requesttable.ForgottenDates
	isForgotten := false
	value, err := s.readRow(keyspaceInactive.encodeKey(client), func() bool {
		if readActiveLocked() {
			return true
		}
		dates = s.applied.Expiry.ForgottenDates
		isForgotten = dates.ContainsClient(client)
		return isForgotten
	})
	if isForgotten {
		return requesttable.ForgottenClient, true, err
	} else if err != nil || value == nil || dates.ContainsIdempotencyKey(client, value) {
		return requesttable.InactiveClient{}, false, err
	}
	inactive, err := requesttable.DecodeInactiveClient(value)
	return inactive, err == nil, s.reportIfInvalid(err)
}

// GetTransactionStatus returns committed, invalid or unknown. Only the holder
// of the log can refine unknown to pending.
func (s *Store) GetTransactionStatus(id ledger.TransactionID) (transaction.Status, error) {
	if s.options.Genesis.IsAncestorID(id) {
		return s.getAncestorStatus(id)
	}
	var applied progress
	var versions versionRange // of id.Term
	value, err := s.readRow(encodeTermKey(id.Term), func() bool {
		applied = s.applied
		return id.Term >= applied.LastID.Term
	})
	if err == nil && value != nil {
		versions, err = decodeVersionRange(value)
		err = s.reportIfInvalid(err)
	}
	if err != nil {
		return "", err
	}
	if id.Term == applied.LastID.Term {
		versions = versionRange{first: applied.termFirstVersion, last: applied.LastID.Version}
	}
	isVersionCommitted := versionRange{first: ledger.GenesisID.Version, last: applied.LastID.Version}.containsVersion(id.Version)
	switch {
	case isVersionCommitted && versions.containsVersion(id.Version):
		return transaction.StatusCommitted, nil
	case isVersionCommitted || applied.Log.Term > id.Term || id.Term > s.options.Genesis.GetTermLimit(applied.Log.Term):
		return transaction.StatusInvalid, nil
	default:
		return transaction.StatusUnknown, nil
	}
}
