package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func exportRefusals(t testing.TB, store *Store) []byte {
	encoded, err := store.ExportRefusals(1<<20, func() error { return nil })
	require.NoError(t, err)
	return encoded
}

// A store without refusals, as a standby has one, must answer each request as the original does. Its clients become inactive
// at other times, so it may call any but the last request of a client expired.
func TestMergedRefusalsLetNoDecidedRequestExecute(t *testing.T) {
	for seed := range uint64(40) {
		states := generateHistory(seed, 20+15*int(seed))
		committed := slices.Clone(states)
		for index, state := range committed {
			if state.batch != nil {
				batch := *state.batch
				batch.Decisions = slices.DeleteFunc(slices.Clone(batch.Decisions), func(decision transaction.Decision) bool { return decision.Outcome.ID.IsZero() })
				committed[index].batch = &batch
			}
		}
		original, rebuilt := openTestStore(t, newTestOptions(vfs.NewMem())), openTestStore(t, newTestOptions(vfs.NewMem()))
		states.applyThrough(t, original, states.getLastIndex())
		committed.applyThrough(t, rebuilt, committed.getLastIndex())
		refusals, err := DecodeRefusals(exportRefusals(t, original))
		require.NoError(t, err)
		require.NoError(t, rebuilt.MergeRefusals(refusals))

		for _, last := range states[len(states)-1].decisions {
			for number := uint64(1); number <= last.Number+1; number++ {
				expectedState, expected, err := original.GetOutcome(last.Client, number)
				require.NoError(t, err)
				actualState, actual, err := rebuilt.GetOutcome(last.Client, number)
				require.NoError(t, err)
				if number >= last.Number || actualState != transaction.RequestEvicted {
					require.Equal(t, []any{expectedState, expected}, []any{actualState, actual}, "seed %d: request %d of %s", seed, number, last.Client)
				}
			}
		}
	}
}

func FuzzDecodeRefusals(f *testing.F) {
	states, store := generateHistory(1, 50), openTestStore(f, newTestOptions(vfs.NewMem()))
	states.applyThrough(f, store, states.getLastIndex())
	f.Add(exportRefusals(f, store))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if refusals, err := DecodeRefusals(encoded); err == nil {
			require.NoError(t, openTestStore(t, newTestOptions(vfs.NewMem())).MergeRefusals(refusals))
		}
	})
}
