package chaos

import (
	"bytes"
	"sort"

	"hubbard.example/ledgerkv/ledger"
)

// ledgerIndex is the part of the final ledger that the history is checked against.
type ledgerIndex struct {
	// termStarts holds the first record of each term.
	termStarts  []ledger.TransactionID
	lastVersion ledger.Version
	// records are the transactions on the contended keys, in version order.
	records []indexedRecord
}

type indexedRecord struct {
	id     ledger.TransactionID
	writer operationID
	writes []ledger.Write
}

// addRecord takes the records in order, and reports whether record writes a contended key.
func (l *ledgerIndex) addRecord(record *ledger.Record) bool {
	if len(l.termStarts) == 0 || l.termStarts[len(l.termStarts)-1].Term != record.ID.Term {
		l.termStarts = append(l.termStarts, record.ID)
	}
	l.lastVersion = record.ID.Version
	if len(record.Writes) == 0 || !bytes.HasPrefix(record.Writes[0].Key, []byte(keyPrefix)) {
		return false
	}
	indexed := indexedRecord{id: record.ID, writer: operationID(record.RequestNumber)}
	if len(record.ClientID) == 0 {
		indexed.writer = parseValue(record.Writes[0].Value)
	}
	for _, next := range record.Writes {
		indexed.writes = append(indexed.writes, ledger.Write{Key: bytes.Clone(next.Key), Value: bytes.Clone(next.Value), Delete: next.Delete})
	}
	l.records = append(l.records, indexed)
	return true
}

func (l *ledgerIndex) containsID(id ledger.TransactionID) bool {
	count := sort.Search(len(l.termStarts), func(index int) bool { return l.termStarts[index].Version > id.Version })
	return count > 0 && id.Version <= l.lastVersion && l.termStarts[count-1].Term == id.Term
}

// historyChecker compares a recorded history with the ledger.
type historyChecker struct {
	*history
	ledger *ledgerIndex
	// ledgerIDs holds the first record of each write that is in the ledger.
	ledgerIDs map[operationID]ledger.TransactionID
}

func newHistoryChecker(recorded *history, index *ledgerIndex) *historyChecker {
	ledgerIDs := map[operationID]ledger.TransactionID{}
	for _, record := range index.records {
		if _, found := ledgerIDs[record.writer]; !found {
			ledgerIDs[record.writer] = record.id
		}
	}
	return &historyChecker{history: recorded, ledger: index, ledgerIDs: ledgerIDs}
}
