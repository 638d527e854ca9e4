package store

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/ledger"
)

// readAtOnePosition calls readMemory under the read lock and, unless that
// reports an answer, readDisk without it.
//
// A row that no memtable holds is equal at every flush point from the durable
// one through the applied position. The view that is current under the lock is
// at one of those, so the two calls observe one position.
func (s *Store) readAtOnePosition(readMemory func() (isAnswered bool), readDisk func(*engine.View) error) error {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return err
	}
	s.mutex.RLock()
	if readMemory() {
		s.mutex.RUnlock()
		return nil
	}
	view := s.database.AcquireView()
	defer view.Release()
	s.mutex.RUnlock()
	return s.database.CheckError(readDisk(view))
}

// readRow returns the value of an inactive client row or a term row, or nil.
// It also returns nil if answerLocked, called under the read lock, reports true.
func (s *Store) readRow(rowKey []byte, answerLocked func() bool) (value []byte, err error) {
	err = s.readAtOnePosition(func() bool {
		if answerLocked() {
			return true
		}
		value = s.findRowLocked(rowKey)
		return value != nil
	}, func(view *engine.View) (err error) {
		value, err = view.GetRow(rowKey)
		return err
	})
	return value, err
}

// readEntry reads a live row or a tombstone. It returns the zero entry if there is none.
func readEntry(view *engine.View, space keyspace, key []byte) (transaction.Entry, error) {
	value, err := view.GetRow(space.encodeKey(key))
	if value == nil {
		return transaction.Entry{}, err
	}
	entry, err := decodeEntry(value)
	if space == keyspaceTombstones {
		entry.Value, entry.Deleted = nil, true
	}
	return entry, engine.MarkDamage(err)
}

// GetEntry returns the last applied write of key, which may be a delete above the horizon.
func (s *Store) GetEntry(key []byte) (entry transaction.Entry, err error) {
	var expiry Expiry
	err = s.readAtOnePosition(func() (found bool) {
		expiry = s.applied.Expiry
		entry, found = s.findEntryLocked(key)
		return found
	}, func(view *engine.View) (err error) {
		if entry, err = readEntry(view, keyspaceLive, key); err == nil && entry.ID.IsZero() {
			entry, err = readEntry(view, keyspaceTombstones, key)
		}
		return err
	})
	return expiry.hideExpiredEntry(entry), err
}

// GetItems returns those of keys that exist, in request order and at one
// version. If their keys and values exceed maxBytes, the page ends with the
// item that exceeds it and has HasMore set. The items alias keys.
func (s *Store) GetItems(keys [][]byte, maxBytes int) (transaction.Page, error) {
	var page transaction.Page
	entries := make([]transaction.Entry, len(keys))
	err := s.readAtOnePosition(func() bool {
		page.ReadAt = s.applied.LastID
		for index, key := range keys {
			entries[index], _ = s.findEntryLocked(key)
		}
		return false
	}, func(view *engine.View) (err error) {
		for index := 0; index < len(keys) && !page.HasMore; index++ {
			key, entry := keys[index], entries[index]
			if entry.ID.IsZero() {
				if entry, err = readEntry(view, keyspaceLive, key); err != nil {
					return err
				}
			}
			if entry.HasValue() {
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
func (s *Store) GetOutcome(client []byte, number uint64) (state transaction.RequestState, outcome transaction.Outcome, err error) {
	value, err := s.readRow(keyspaceInactive.encodeKey(client), func() (isActive bool) {
		state, outcome, isActive = s.requests.GetOutcome(client, number)
		if !isActive && s.applied.Expiry.ForgottenDates.ContainsClient(client) {
			state, outcome = requesttable.ForgottenClient.GetOutcome(number)
			return true
		}
		return isActive
	})
	if err != nil || value == nil {
		return state, outcome, err
	}
	inactive, err := requesttable.DecodeInactiveClient(value)
	state, outcome = inactive.GetOutcome(number)
	return state, outcome, s.reportIfInvalid(err)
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
	case isVersionCommitted || applied.Log.Term > id.Term:
		return transaction.StatusInvalid, nil
	default:
		return transaction.StatusUnknown, nil
	}
}
