package bench

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// TransactionSum is a checksum of a set of transactions: their IDs, request IDs and writes.
// It compares a history with a ledger on another host.
type TransactionSum struct {
	Count    uint64 `json:"count"`
	Checksum uint64 `json:"checksum,string"`
}

func (s TransactionSum) addTransaction(id ledger.TransactionID, clientID []byte, requestNumber uint64, writes []Write) TransactionSum {
	encoded := make([]byte, 0, 512)
	appendField := func(field []byte) { encoded = append(binary.AppendUvarint(encoded, uint64(len(field))), field...) }
	for _, number := range []uint64{uint64(id.Term), uint64(id.Version), requestNumber} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	appendField(clientID)
	for _, write := range writes {
		appendField(write.Key)
		if write.Value == nil {
			encoded = append(encoded, 'd')
		} else {
			encoded = append(encoded, 'p')
			appendField(write.Value)
		}
	}
	return TransactionSum{Count: s.Count + 1, Checksum: s.Checksum + xxhash.Sum64(encoded)}
}

func sumAcknowledgedTransactions(recorded *history) (sum TransactionSum) {
	rebuilt := request{keys: recorded.keys}
	for committed := range iterateCommitted(recorded.sessions) {
		clientID := recorded.sessions[committed.writer.getSessionIndex()].clientID
		sum = sum.addTransaction(committed.id, []byte(clientID), committed.writer.getRequestNumber(), rebuilt.rebuildWrites(committed))
	}
	return sum
}

// SumLedgerTransactions sums all transactions but those on system keys, by the run ID that starts their client IDs.
func SumLedgerTransactions(readRecords RecordSource) (map[string]TransactionSum, error) {
	sums := map[string]TransactionSum{}
	var writes []Write
	return sums, readRecords(func(record *ledger.Record) error {
		if record.Kind != ledger.KindTransaction || len(record.Writes) > 0 && transaction.IsSystemKey(record.Writes[0].Key) {
			return nil
		}
		writes = writes[:0]
		for _, write := range record.Writes {
			if write.Delete {
				write.Value = nil
			} else if write.Value == nil {
				write.Value = []byte{}
			}
			writes = append(writes, Write{Key: write.Key, Value: write.Value})
		}
		runID, _, _ := bytes.Cut(record.ClientID, []byte("-"))
		sums[string(runID)] = sums[string(runID)].addTransaction(record.ID, record.ClientID, record.RequestNumber, writes)
		return nil
	})
}
