package ledger_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func newTransactionRecord() ledger.Record {
	return ledger.Record{
		Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 3, Version: 1052}, Time: 5,
		Principal: []byte("p"), ClientID: []byte("c"), RequestNumber: 42,
		Writes: []ledger.Write{
			{Key: []byte("a"), Value: []byte("x")},
			{Key: []byte("b"), Delete: true, PreviousVersion: 7, Replaces: true, ReplacedHash: ledger.Hash{1}},
		},
	}
}

func TestParseTransactionID(t *testing.T) {
	for _, expected := range []ledger.TransactionID{{}, {Term: 3, Version: 1052}, {Term: math.MaxUint64, Version: math.MaxUint64}} {
		encoded, err := json.Marshal(expected)
		require.NoError(t, err)
		require.Equal(t, `"`+expected.String()+`"`, string(encoded))
		var actual ledger.TransactionID
		require.NoError(t, json.Unmarshal(encoded, &actual))
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{"", "3", "3.", ".1", "1.2.3", "-1.2", "+1.2", " 1.2", "1.18446744073709551616"} {
		_, err := ledger.ParseTransactionID(text)
		require.ErrorContains(t, err, "term.sequence", text)
	}
}

func TestRecordLayout(t *testing.T) {
	expected := newTransactionRecord()
	expected.Salt = 0x0807060504030201
	frame, remainder, err := ledger.CutFrame(append(expected.AppendFrame(nil), "next"...))
	require.NoError(t, err)
	require.Equal(t, "next", string(remainder))
	body := frame[ledger.FrameHeaderBytes:]
	require.Equal(t, "\x02\x03\x9c\x08\x05"+"\x01\x02\x03\x04\x05\x06\x07\x08"+"\x01p\x01c\x2a\x02"+"\x00\x01a\x01x\x00"+"\x03\x01b\x07\x01"+string(make([]byte, 31)), string(body))

	var actual ledger.Record
	require.NoError(t, actual.DecodeBody(body))
	require.Equal(t, expected, actual)
	id, time, err := ledger.DecodeRecordPrefix(body)
	require.NoError(t, err)
	require.Equal(t, expected.ID, id)
	require.Equal(t, expected.Time, time)
}

func TestCutFrameDetectsDamage(t *testing.T) {
	record := newTransactionRecord()
	frame := record.AppendFrame(nil)
	for offset := range frame {
		_, _, err := ledger.CutFrame(frame[:offset])
		require.ErrorIs(t, err, ledger.ErrTruncated)
		for bit := range 8 {
			damaged := slices.Clone(frame)
			damaged[offset] ^= 1 << bit
			_, _, err := ledger.CutFrame(damaged)
			require.Error(t, err)
		}
	}
	for _, bodyBytes := range []uint64{0, ledger.MaxRecordBytes + 1} {
		_, _, err := ledger.CutFrame(binary.LittleEndian.AppendUint64(nil, bodyBytes))
		require.ErrorIs(t, err, ledger.ErrCorrupt)
	}
}

func TestDecodeBodyRejectsInvalidRecords(t *testing.T) {
	for body, expected := range map[string]string{
		"\x09\x01\x01\x00": "unknown record kind 9",
		"\x03\x01\x01\x80\x80\x80\x80\x80\x80\x80\x80\x80\x01": "out of range",
		"\x02\x01\x01\x00saltsalt\x00\x00\x00\x01\x08\x00\x00": "unknown write flags",
		"\x02\x01\x01\x00saltsalt\x00\x00\x00\x01\x05\x00\x00": "unknown write flags",
		"\x02\x01\x01\x00saltsalt\x00\x00\x00\x7f":             "length 127 exceeds",
		"\x02\x01\x01\x00saltsalt\x00\x00\x00\x00\x00":         "trailing bytes",
	} {
		err := new(ledger.Record).DecodeBody([]byte(body))
		require.ErrorIs(t, err, ledger.ErrCorrupt)
		require.ErrorContains(t, err, expected)
	}
}

func TestHashEntryLayout(t *testing.T) {
	expected := sha256.Sum256([]byte("\x02\x07\x00\x00\x00\x00\x00\x00\x00\x03\x00\x00\x00keyvalue"))
	require.Equal(t, ledger.Hash(expected), ledger.HashEntry([]byte("key"), 7, []byte("value")))
}

func TestStateDigestEqualsSumOfLiveEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	live := map[byte]ledger.Hash{}
	var digest ledger.StateDigest
	for version := ledger.Version(1); version <= 500; version++ {
		key := byte(random.IntN(20))
		write := ledger.Write{Key: []byte{key}, Delete: random.IntN(3) == 0}
		write.ReplacedHash, write.Replaces = live[key]
		delete(live, key)
		if !write.Delete {
			write.Value = []byte{byte(random.Uint32())}
			live[key] = ledger.HashEntry(write.Key, version, write.Value)
		}
		digest.ApplyRecord(&ledger.Record{ID: ledger.TransactionID{Version: version}, Writes: []ledger.Write{write}})

		sum := new(big.Int)
		for _, hash := range live {
			slices.Reverse(hash[:])
			sum.Add(sum, new(big.Int).SetBytes(hash[:]))
		}
		expected := sum.FillBytes(make([]byte, 33))[1:]
		slices.Reverse(expected)
		require.Equal(t, expected, digest[:])
	}
}

func FuzzDecodeBody(f *testing.F) {
	seed := newTransactionRecord()
	f.Add(seed.AppendFrame(nil)[ledger.FrameHeaderBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var record ledger.Record
		if record.DecodeBody(body) == nil {
			require.Equal(t, body, record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
		}
	})
}

func FuzzParseNames(f *testing.F) {
	f.Add("3.1052")
	f.Add("00000000000000000001-00000000000000000002.chunk")
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ledger.ParseTransactionID(text); err == nil {
			reparsed, err := ledger.ParseTransactionID(id.String())
			require.NoError(t, err)
			require.Equal(t, id, reparsed)
		}
		if name, isChunk := ledger.ParseChunkName(text); isChunk {
			require.Equal(t, text, name.String())
		}
	})
}
