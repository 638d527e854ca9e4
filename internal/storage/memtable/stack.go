package memtable

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Stack is the writes after the durable flush point, through one applied position.
type Stack struct {
	// Tables is newest first. The first may gain writes, of which ActiveWrites are visible.
	Tables       []*Table
	ActiveWrites *WriteList
}

// GetWrites returns the visible writes of Tables[index].
func (s *Stack) GetWrites(index int) *WriteList {
	if index == 0 {
		return s.ActiveWrites
	}
	return s.Tables[index].writes.Load()
}

// GetBaseVersion returns the version after which s holds every write.
func (s *Stack) GetBaseVersion() ledger.Version {
	return s.Tables[len(s.Tables)-1].baseVersion
}

// FindEntry returns the last write of key.
func (s *Stack) FindEntry(key []byte) (transaction.Entry, bool) {
	return s.FindEntryAfter(key, 0)
}

// FindEntryAfter returns the last write of key, if its version exceeds version.
func (s *Stack) FindEntryAfter(key []byte, version ledger.Version) (transaction.Entry, bool) {
	keyHash := hashKey(AliasString(key))
	for index, table := range s.Tables {
		writes := s.GetWrites(index)
		if ordinal := table.findOrdinal(AliasString(key), keyHash, writes.count); ordinal != 0 {
			if entry := writes.GetEntry(ordinal - 1); entry.ID.Version > version {
				return entry, true
			}
			break
		}
		if version > 0 && table.baseVersion <= version {
			break
		}
	}
	return transaction.Entry{}, false
}
