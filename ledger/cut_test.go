package ledger_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

var exampleCuts = ledger.CutChange{
	Cuts:          ledger.Cuts{{Prefix: "e/", Since: 2, Through: 7, Dropped: 5, DropTime: 9}, {Prefix: "e/a/", Since: 7, Through: 8}},
	RemovedDigest: ledger.StateDigest{3}, RemovedCount: 1,
}

func TestCutRecordSubtractsItsRemovedDigest(t *testing.T) {
	record := ledger.Record{ID: ledger.TransactionID{Term: 1, Version: 9}, Writes: []ledger.Write{{Key: []byte(ledger.CutsKey), Value: exampleCuts.Encode()}}}
	digest := ledger.StateDigest{3}
	digest.ApplyRecord(&record)
	require.Equal(t, ledger.StateDigest(ledger.HashEntry(record.Writes[0].Key, 9, record.Writes[0].Value)), digest)
}

func TestDecodeCutChangeRejectsInvalidValues(t *testing.T) {
	for _, test := range []struct{ oldText, newText, expected string }{
		{`"format_version":1`, `"format_version":2`, "format_version is 2"},
		{`"through":8`, `"through":9`, "dropped <= through < 9"},
		{`"dropped":5`, `"dropped":8`, "dropped=8"},
		{`"e/a/"`, `"e/"`, "expected UTF-8 above"},
		{`"e/"`, `""`, "expected UTF-8 above"},
		{`"03`, `"`, "64 hexadecimal digits"},
		{`"since"`, `"first"`, "unknown"},
	} {
		_, err := ledger.DecodeCutChange([]byte(strings.Replace(string(exampleCuts.Encode()), test.oldText, test.newText, 1)), 9)
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzDecodeCutChange(f *testing.F) {
	f.Add(exampleCuts.Encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if change, err := ledger.DecodeCutChange(value, 100); err == nil {
			again, err := ledger.DecodeCutChange(change.Encode(), 100)
			require.NoError(t, err)
			require.Equal(t, change.Encode(), again.Encode())
		}
	})
}

func FuzzGetRetentionInForce(f *testing.F) {
	f.Add(ledger.RetentionSettings{Policies: []ledger.RetentionPolicy{{Prefix: "e/", Seconds: 60, HasBacklog: true}, {Prefix: "f/", Seconds: 1}}}.Encode())
	f.Add([]byte(`{"format_version":1,"policies":[{"prefix":"e/","seconds":1},{"prefix":"e","seconds":1}]}`))
	f.Add([]byte(`{"format_version":1,"policies":[{"prefix":"","seconds":1}]}`))
	f.Fuzz(func(t *testing.T, value []byte) {
		settings := ledger.GetRetentionInForce(value, ledger.GenesisID)
		require.NoError(t, ledger.ValidateRetention(settings.Policies))
		require.Equal(t, settings.Encode(), ledger.GetRetentionInForce(settings.Encode(), ledger.TransactionID{Term: 2, Version: 2}).Encode())
	})
}
