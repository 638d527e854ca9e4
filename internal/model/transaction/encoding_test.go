package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec/codectest"
	"hubbard.example/ledgerkv/ledger"
)

var sampleID = ledger.TransactionID{Term: 3, Version: 400}

func FuzzDecodeContent(f *testing.F) {
	sample := Request{
		Conditions: []Condition{
			{Kind: ValueEquals, Key: []byte("a"), Value: []byte("value")},
			{Kind: IDEquals, Key: []byte("b"), ID: sampleID},
			{Kind: KeyExists, Key: []byte("c")},
			{Kind: KeyAbsent, Key: []byte("d")},
		},
		Writes: []Write{{Key: []byte("a"), Value: []byte{}}, {Key: []byte("b"), Delete: true}},
	}
	codectest.FuzzDecoder(f, sample,
		func(request Request) []byte { return request.AppendContent(nil) },
		func(content []byte) (request Request, err error) {
			err = request.DecodeContent(content)
			return request, err
		})
}

func FuzzDecodeBatch(f *testing.F) {
	record := ledger.Record{Kind: ledger.KindTransaction, ID: sampleID}
	sample := Batch{
		BatchHeader: BatchHeader{Term: sampleID.Term, FirstVersion: sampleID.Version, RecordCount: 1, Time: 1e15, RequestsSignature: true},
		Frames:      record.AppendFrame(nil),
		Decisions: []Decision{
			{Client: []byte("client"), Number: 1, Outcome: Outcome{Fingerprint: 5, ID: sampleID}},
			{Client: []byte{}, Number: 2, Outcome: Outcome{Fingerprint: 6, ConditionIndex: 7}},
		},
	}
	codectest.FuzzDecoder(f, sample,
		func(batch Batch) []byte { return batch.Encode() },
		func(payload []byte) (batch Batch, err error) {
			err = batch.Decode(payload)
			return batch, err
		})
}

func TestDecodeBatchRefusesNewerFormat(t *testing.T) {
	var batch Batch
	payload := batch.Encode()
	payload[0] = derivedBatchFormatVersion + 1
	require.ErrorContains(t, batch.Decode(payload), "batch format version is 3")
}

func TestConditionIsSatisfiedBy(t *testing.T) {
	// The entries are: never written, deleted, empty value, other value and ID.
	entries := []Entry{{}, {ID: sampleID, Deleted: true}, {ID: sampleID}, {ID: ledger.GenesisID, Value: []byte("value")}}
	for kind, expected := range map[ConditionKind][]bool{
		ValueEquals: {false, false, true, false},
		IDEquals:    {false, false, true, false},
		KeyExists:   {false, false, true, true},
		KeyAbsent:   {true, true, false, false},
	} {
		condition := Condition{Kind: kind, ID: sampleID}
		for index, entry := range entries {
			require.Equal(t, expected[index], condition.IsSatisfiedBy(entry), "kind=%d entry=%+v", kind, entry)
		}
	}
}
