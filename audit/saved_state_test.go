package audit

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/writesort"
	"hubbard.example/ledgerkv/ledger"
)

// replayFromState returns the entries and the state after one step. state may be nil.
func replayFromState(t testing.TB, source Source, state []byte, to ledger.Version, memoryBytes int) (entries []Entry, saved []byte, result ReplayResult, err error) {
	var output bytes.Buffer
	options := ReplayOptions{To: to, MemoryBytes: memoryBytes, SaveState: &output}
	if state != nil {
		options.State = bytes.NewReader(state)
	}
	result, err = source.Replay(t.Context(), options, func(entry *Entry) error {
		entries = append(entries, Entry{bytes.Clone(entry.Key), bytes.Clone(entry.Value), entry.TransactionID})
		return nil
	})
	return entries, output.Bytes(), result, err
}

func TestReplayInStepsMatchesTheModel(t *testing.T) {
	for seed := range byte(6) {
		l, random := generateLedger(t, seed, 200), rand.New(rand.NewPCG(uint64(seed), 0))
		l.appendCheckpoint(l.getLastVersion())
		chunks := l.encodeChunks()
		directory := writeChunks(t, chunks)
		var state []byte
		for previous, to := ledger.Version(0), ledger.Version(1); to <= 200; previous, to = to, to+ledger.Version(random.IntN(40)) {
			// The earlier chunks are not needed.
			for _, chunk := range chunks {
				if chunk.name.IsSealed() && chunk.name.LastVersion <= previous {
					chunk.writeContent(t, directory, nil)
				}
			}
			entries, saved, result, err := replayFromState(t, Source{Directory: directory, Signatures: &SignatureOptions{Genesis: l.genesis}}, state, to, 1<<random.IntN(28))
			require.NoError(t, err, "seed=%d previous=%d to=%d", seed, previous, to)
			model := generateLedger(t, seed, int(to))
			require.Equal(t, model.getLiveEntries(), entries)
			require.Equal(t, ReplayResult{SavedVersion: previous, LastID: model.records[to-1].ID, KeyCount: uint64(len(entries)), StateDigest: model.digest}, result)
			state = saved
		}
	}
}

// Several blocks of one run then end with the same key, or with the same probe.
func TestReplayOfAKeyThatSpansJobs(t *testing.T) {
	l := newTestLedger(t, 1, 1<<20, 1000)
	l.appendTransaction(ledger.Write{Key: []byte(ledger.RulesKey), Value: ledger.EncodeRules([]ledger.Rule{{Name: "a", Write: "c/{id}", RequiresAbsent: "h/{id}/"}})})
	var parts []ledger.Write
	for index := range 900 {
		parts = append(parts, ledger.Write{Key: fmt.Appendf(nil, "c/1/%d", index), Value: []byte("part")})
	}
	l.appendTransaction(parts...)
	for index := range 3000 {
		l.appendTransaction(ledger.Write{Key: []byte("counter"), Value: fmt.Append(nil, index)})
	}
	l.appendCheckpoint(l.getLastVersion())
	directory := l.writeDirectory()
	for _, memoryBytes := range []int{10_000, 100_000, 1 << 28} {
		entries, _, _, err := replayFromState(t, Source{Directory: directory}, nil, 0, memoryBytes)
		require.NoError(t, err)
		require.Equal(t, l.getLiveEntries(), entries)
	}
}

func TestReplayFromAStateStillChecksLinksAndRules(t *testing.T) {
	put := func(key string) ledger.Write { return ledger.Write{Key: []byte(key), Value: []byte("value")} }
	for _, test := range []struct {
		key          string
		forge        func(*ledger.Write)
		expectedText string
	}{
		{"live", func(*ledger.Write) {}, ""},
		{"live", func(write *ledger.Write) { write.ReplacedHash[0] ^= 1 }, "replaced hash"},
		{"live", func(write *ledger.Write) { *write = put("live") }, "previous version is 0"},
		{"deleted", func(*ledger.Write) {}, ""},
		{"deleted", func(write *ledger.Write) { write.PreviousVersion = 0 }, "previous version is 0"},
		{"expired", func(*ledger.Write) {}, ""},
		{"expired", func(write *ledger.Write) { write.PreviousVersion = 0 }, ""},
		{"expired", func(write *ledger.Write) { write.Replaces = true }, "replaces flag"},
		{"new", func(write *ledger.Write) { write.PreviousVersion = 3 }, "previous version is 3"},
		{"c/1", func(*ledger.Write) {}, "violates a rule"},
		{"c/2", func(*ledger.Write) {}, ""},
	} {
		l := newTestLedger(t, 1, 1<<20, 1000)
		l.appendTransaction(ledger.Write{Key: []byte("expired"), Delete: true})
		l.appendTransaction(put("live"), put("h/1/customs"), ledger.Write{Key: []byte("deleted"), Delete: true})
		l.appendTransaction(ledger.Write{Key: []byte(ledger.DeletionIndexKey), Value: []byte(`{"horizon":2}`)},
			ledger.Write{Key: []byte(ledger.RulesKey), Value: ledger.EncodeRules([]ledger.Rule{{Name: "a", Write: "c/{id}", RequiresAbsent: "h/{id}/"}})})
		l.appendTransaction(put(test.key))
		test.forge(&l.records[4].Writes[0])
		l.appendCheckpoint(5)
		source := Source{Directory: writeChunks(t, l.encodeChunks())}
		_, state, _, err := replayFromState(t, source, nil, 4, 1<<20)
		require.NoError(t, err)
		require.NotContains(t, string(state), "expired")
		if _, _, _, err = replayFromState(t, source, state, 0, 1<<20); test.expectedText == "" {
			require.NoError(t, err, test.key)
		} else {
			require.EqualValues(t, 5, requireCheckError(t, err, test.expectedText).Version, test.key)
		}
	}
}

func TestSavedStateIsBoundToItsHistory(t *testing.T) {
	newLedger := func(value string, laterCount int) *testLedger {
		l := newTestLedger(t, 1, 1<<20, 1000)
		l.appendTransaction(ledger.Write{Key: []byte("key"), Value: []byte(value)})
		for range laterCount {
			l.appendTransaction(ledger.Write{Key: []byte("other"), Value: []byte("later")})
		}
		l.appendCheckpoint(l.getLastVersion())
		return l
	}
	original, fork := newLedger("original", 2), newLedger("fork", 5)
	source := Source{Directory: original.writeDirectory()}
	_, state, _, err := replayFromState(t, source, nil, 3, 1<<20)
	require.NoError(t, err)
	_, _, _, err = replayFromState(t, Source{Directory: fork.writeDirectory()}, state, 0, 1<<20)
	require.ErrorContains(t, err, "kept checkpoint")
	_, _, _, err = replayFromState(t, Source{Directory: fork.writeDirectory(), Signatures: &SignatureOptions{Checkpoint: fork.signVersion(7, 1, 2, 3)}}, state, 0, 1<<20)
	require.ErrorContains(t, err, "of another history")
	short := newLedger("original", 0)
	_, _, _, err = replayFromState(t, Source{Directory: short.writeDirectory()}, state, 0, 1<<20)
	require.Error(t, err, "a truncated ledger")
	_, _, _, err = replayFromState(t, source, state, 2, 1<<20)
	require.ErrorContains(t, err, "the saved state has version 3")

	for offset := range state {
		for _, damaged := range [][]byte{state[:offset], flipByte(state, offset, 1), append(slices.Clone(state[:offset]), make([]byte, len(state)-offset+writesort.BlockHeaderBytes)...)} {
			_, _, _, err = replayFromState(t, source, damaged, 0, 1<<20)
			require.ErrorContains(t, err, savedStateName, "offset=%d", offset)
		}
	}
}

func FuzzSavedStateKeys(f *testing.F) {
	l := generateLedger(f, 1, 30)
	l.appendCheckpoint(l.getLastVersion())
	source := Source{Directory: l.writeDirectory()}
	_, state, _, err := replayFromState(f, source, nil, 20, 1<<20)
	require.NoError(f, err)
	point, keys, err := openSavedState(bytes.NewReader(state))
	require.NoError(f, err)
	require.NoError(f, keys.ReadNextBlock())
	f.Add([]byte(slices.Concat(keys.Writes...)), []byte(keys.Writes[0]))
	f.Fuzz(func(t *testing.T, firstBlock, secondBlock []byte) {
		var forged bytes.Buffer
		output, err := startSavedState(&forged, point)
		require.NoError(t, err)
		for _, output.Block = range [][]byte{firstBlock, secondBlock} {
			require.NoError(t, output.FlushBlock())
		}
		require.NoError(t, output.FinishRun())
		if entries, _, result, err := replayFromState(t, source, forged.Bytes(), 0, 100); err == nil {
			require.Len(t, entries, int(result.KeyCount))
		}
	})
}
