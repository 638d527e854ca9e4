package store

import (
	"hubbard.example/ledgerkv/internal/requesttable"
	"hubbard.example/ledgerkv/internal/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// readAtOnePosition calls readMemory under the read lock and, unless that
// reports an answer, readDisk without it.
//
// A row that no memtable holds is equal at every flush point from the durable
// one through the applied position. So the two calls observe one position,
// unless a later flush point was ingested between them; then both are repeated.
func (s *Store) readAtOnePosition(readMemory func() (isAnswered bool), readDisk func() error) error {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return err
	}
	for {
		s.mutex.RLock()
		isAnswered, appliedIndex := readMemory(), s.applied.Log.Index
		s.mutex.RUnlock()
		if isAnswered {
			return nil
		}
		if err := readDisk(); err != nil || s.ingestIndex.Load() <= uint64(appliedIndex) {
			return err
		}
	}
}

// readRow returns the value of an inactive client row or a term row, or nil.
// It also returns nil if answerLocked, called under the read lock, reports true.
func (s *Store) readRow(rowKey []byte, answerLocked func() bool) (value []byte, err error) {
	err = s.readAtOnePosition(func() bool {
		if value = nil; answerLocked() {
			return true
		}
		value = s.findRowLocked(rowKey)
		return value != nil
	}, func() (err error) {
		value, err = s.database.getRow(s.database.DB, rowKey)
		return err
	})
	return value, err
}

// GetEntry returns the last applied write of key, which may be a delete.
func (s *Store) GetEntry(key []byte) (transaction.Entry, error) {
	entry, _, err := s.readEntry(key, true)
	return entry, err
}

func (s *Store) readEntry(key []byte, needsTombstone bool) (entry transaction.Entry, readAt ledger.TransactionID, err error) {
	err = s.readAtOnePosition(func() (found bool) {
		readAt = s.applied.LastID
		entry, found = s.findEntryLocked(key)
		return found
	}, func() error {
		disk, err := s.database.acquireReader()
		if err != nil {
			return err
		}
		defer s.database.releaseReader(disk)
		entry, err = disk.getEntry(key, needsTombstone)
		return err
	})
	return entry, readAt, err
}

// GetItems returns those of keys that exist, in request order and at one
// version. If their keys and values exceed maxBytes, the page ends with the
// item that exceeds it and has HasMore set. The items alias keys.
func (s *Store) GetItems(keys [][]byte, maxBytes int) (transaction.Page, error) {
	var page transaction.Page
	addItem := func(key []byte, entry transaction.Entry) {
		if entry.HasValue() {
			page.Items = append(page.Items, transaction.Item{Key: key, Value: entry.Value, ID: entry.ID})
			maxBytes -= len(key) + len(entry.Value)
			page.HasMore = maxBytes < 0
		}
	}
	if len(keys) == 1 {
		entry, readAt, err := s.readEntry(keys[0], false)
		if err != nil {
			return transaction.Page{}, err
		}
		page.ReadAt = readAt
		addItem(keys[0], entry)
		return page, nil
	}

	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return transaction.Page{}, err
	}
	// Many disk reads could outlast every retry of readAtOnePosition, so
	// their reader is acquired under the lock.
	entries := make([]transaction.Entry, len(keys))
	s.mutex.RLock()
	page.ReadAt = s.applied.LastID
	for index, key := range keys {
		entries[index], _ = s.findEntryLocked(key)
	}
	disk, err := s.database.acquireReader()
	s.mutex.RUnlock()
	if err != nil {
		return transaction.Page{}, err
	}
	defer s.database.releaseReader(disk)

	for index := 0; index < len(keys) && !page.HasMore; index++ {
		if entries[index].ID.IsZero() {
			if entries[index], err = disk.getEntry(keys[index], false); err != nil {
				return transaction.Page{}, err
			}
		}
		addItem(keys[index], entries[index])
	}
	return page, nil
}

// GetOutcome looks up a request ID in the committed request table.
func (s *Store) GetOutcome(client []byte, number uint64) (state transaction.RequestState, outcome transaction.Outcome, err error) {
	value, err := s.readRow(keyspaceInactive.encodeKey(client), func() (isActive bool) {
		state, outcome, isActive = s.requests.GetOutcome(client, number)
		return isActive
	})
	if err != nil || value == nil {
		return state, outcome, err
	}
	inactive, err := requesttable.DecodeInactiveClient(value)
	state, outcome = inactive.GetOutcome(number)
	return state, outcome, s.database.reportIfInvalid(err)
}

// GetTransactionStatus returns committed, invalid or unknown. Only the holder
// of the log can refine unknown to pending.
func (s *Store) GetTransactionStatus(id ledger.TransactionID) (transaction.Status, error) {
	var applied progress
	var versions versionRange // of id.Term
	value, err := s.readRow(encodeTermKey(id.Term), func() bool {
		applied = s.applied
		return id.Term >= applied.LastID.Term
	})
	if err == nil && value != nil {
		versions, err = decodeVersionRange(value)
		err = s.database.reportIfInvalid(err)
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
