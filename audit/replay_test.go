package audit

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestReplayMatchesModel(t *testing.T) {
	l := generateLedger(t, 1, 300)
	l.appendCheckpoint(l.getLastVersion())
	directory := l.writeDirectory()
	for _, recordCount := range []int{1, 2, 50, 300} {
		model := generateLedger(t, 1, recordCount)
		// One byte puts each write in its own run, which needs several merge passes.
		for _, memoryBytes := range []int{1, 2000, 1 << 20} {
			options := ReplayOptions{To: model.getLastVersion(), TemporaryDirectory: t.TempDir(), MemoryBytes: memoryBytes}
			var entries []Entry
			result, err := Source{Directory: directory}.Replay(t.Context(), options, func(entry *Entry) error {
				entries = append(entries, Entry{bytes.Clone(entry.Key), bytes.Clone(entry.Value), entry.TransactionID})
				return nil
			})
			require.NoError(t, err)
			require.Equal(t, model.getLiveEntries(), entries)
			require.Equal(t, ReplayResult{LastID: model.records[options.To-1].ID, KeyCount: uint64(len(entries)), StateDigest: model.digest}, result)
			remaining, err := os.ReadDir(options.TemporaryDirectory)
			require.NoError(t, err)
			require.Empty(t, remaining)
		}
	}
	_, err := Source{Directory: directory}.Replay(t.Context(), ReplayOptions{To: 999, MemoryBytes: 1 << 20}, func(*Entry) error { return nil })
	require.ErrorContains(t, err, "cannot replay to version 999")
}

func TestReplayDetectsWrongLinks(t *testing.T) {
	for expectedText, forge := range map[string]func(*ledger.Record){
		"previous version is 1": func(record *ledger.Record) { record.Writes[0].PreviousVersion = 1 },
		"replaces flag":         func(record *ledger.Record) { record.Writes[0].Replaces = false },
		"replaced hash":         func(record *ledger.Record) { record.Writes[0].ReplacedHash[0] ^= 1 },
		"more than once":        func(record *ledger.Record) { record.Writes = append(record.Writes, record.Writes[0]) },
		"state digest":          func(record *ledger.Record) { record.Kind, record.Payload = ledger.KindSnapshot, make([]byte, 32) },
	} {
		l := generateLedger(t, 1, 1)
		l.appendTransaction(ledger.Write{Key: []byte("key"), Value: []byte("first")})
		l.appendTransaction(ledger.Write{Key: []byte("key"), Value: []byte("second")})
		forge(&l.records[2])
		l.appendCheckpoint(3)
		chunks := l.encodeChunks()
		directory := writeChunks(t, chunks)
		_, err := Source{Directory: directory}.Replay(t.Context(), ReplayOptions{MemoryBytes: 1 << 20}, func(*Entry) error { return nil })
		expected := Location{File: chunks[0].getPath(directory), Offset: int64(chunks[0].frameOffsets[2]), Version: 3}
		require.Equal(t, expected, requireCheckError(t, err, expectedText))
	}
}
