package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestTransactionSumMatchesOnlyTheAcknowledgedRecord(t *testing.T) {
	options := GetDefaultOptions()
	options.KeyCount = 10
	recorded := &history{keys: newKeyspace(options), clientIDPrefix: "RUN"}
	source, id := recorded.addSession(), ledger.TransactionID{Term: 1 << 40, Version: 7} // A restored ledger has such terms.
	source.recordOutcome(id, []mutation{{key: 3}})
	write := (&request{keys: recorded.keys}).rebuildWrites(source.getTransaction(0))[0]
	for name, change := range map[string]func(*ledger.Record){
		"unchanged":      func(*ledger.Record) {},
		"term":           func(record *ledger.Record) { record.ID.Term++ },
		"version":        func(record *ledger.Record) { record.ID.Version++ },
		"client":         func(record *ledger.Record) { record.ClientID = []byte("RUN-1") },
		"request number": func(record *ledger.Record) { record.RequestNumber++ },
		"key":            func(record *ledger.Record) { record.Writes[0].Key = []byte("other") },
		"value":          func(record *ledger.Record) { record.Writes[0].Value = nil },
		"delete":         func(record *ledger.Record) { record.Writes[0].Delete = true },
	} {
		record := ledger.Record{Kind: ledger.KindTransaction, ID: id, ClientID: []byte(source.clientID), RequestNumber: 1, Writes: []ledger.Write{{Key: write.Key, Value: write.Value}}}
		change(&record)
		sums, err := SumLedgerTransactions(func(visit func(*ledger.Record) error) error { return visit(&record) })
		require.NoError(t, err)
		require.Equal(t, name == "unchanged", sums["RUN"] == sumAcknowledgedTransactions(recorded), name)
	}
}
