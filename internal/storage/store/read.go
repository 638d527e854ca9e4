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
	return s.readItems(keys, maxBytes, false)
}

// GetCachedItems is GetItems, but where that would wait for the disk, it starts the read and fails with host.ErrNotCached.
func (s *Store) GetCachedItems(keys [][]byte, maxBytes int) (transaction.Page, error) {
	return s.readItems(keys, maxBytes, true)
}

func (s *Store) readItems(keys [][]byte, maxBytes int, isCachedOnly bool) (transaction.Page, error) {
	var page transaction.Page
	entries := make([]transaction.Entry, len(keys))
	var memtables []*memtable
	err := s.readAtOnePosition(func() bool {
		if page.ReadAt = s.applied.LastID; len(keys) > maxLockedLookups {
			memtables = s.listMemtablesLocked()
			return false
		}
		for index, key := range keys {
			entries[index], _ = s.findEntryLocked(key)
		}
		return false
	}, func(view *engine.View) (err error) {
		if memtables != nil {
			s.findEntriesAt(page.ReadAt.Version, memtables, keys, entries)
		}
		if isCachedOnly {
			view = view.GetCachedView()
		}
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

// maxLockedLookups bounds the time for which a read delays ApplyEntry, and with it every later read.
const maxLockedLookups = 128

// findEntriesAt fills entries from the memtables that were listed at version, newest first.
func (s *Store) findEntriesAt(version ledger.Version, memtables []*memtable, keys [][]byte, entries []transaction.Entry) {
	var writes writeList
	// overwritten holds the entry at version of each key that has been written since.
	overwritten := map[string]transaction.Entry{}
	for start := 0; start < len(keys); start += maxLockedLookups {
		s.mutex.RLock()
		for index := start; index < min(start+maxLockedLookups, len(keys)); index++ {
			if entries[index], _ = memtables[0].findEntry(keys[index]); entries[index].ID.Version > version {
				overwritten[string(keys[index])] = transaction.Entry{}
			}
		}
		writes = memtables[0].writes
		s.mutex.RUnlock()
	}
	for index := uint32(0); len(overwritten) > 0 && writes.getWrite(index).entry.ID.Version <= version; index++ {
		write := writes.getWrite(index)
		if _, isOverwritten := overwritten[write.key]; isOverwritten {
			overwritten[write.key] = write.entry
		}
	}
	for index, key := range keys {
		if entries[index].ID.Version > version {
			entries[index] = overwritten[string(key)]
		}
		for _, frozen := range memtables[1:] {
			if entries[index].ID.IsZero() {
				entries[index], _ = frozen.findEntry(key)
			}
		}
	}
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
