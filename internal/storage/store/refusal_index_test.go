package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// Exports are interrupted after random rows, and entries are applied between and during them. The reference has no earlier index.
func TestResumedExportEqualsAFullScanAndReadsEachRowOnce(t *testing.T) {
	var totalRowCount int
	for seed := range uint64(20) {
		random, states := rand.New(rand.NewPCG(seed, 0)), generateHistory(seed, 300)
		indexed, reference := openTestStore(t, newTestOptions(vfs.NewMem())), openTestStore(t, newTestOptions(vfs.NewMem()))
		last, isComplete := cluster.LogIndex(100), false
		applyEntries := func() {
			last = min(last+cluster.LogIndex(random.IntN(12)), states.getLastIndex())
			states.applyThrough(t, indexed, last)
		}
		for applyEntries(); last < states.getLastIndex() || !isComplete; applyEntries() {
			actual, err := indexed.ExportRefusals(1<<20, func() error {
				require.False(t, isComplete, "seed %d: a later export has read the stored rows again", seed)
				if totalRowCount++; random.IntN(2) == 0 {
					applyEntries()
				}
				if random.IntN(3) == 0 {
					return context.DeadlineExceeded
				}
				return nil
			})
			if errors.Is(err, context.DeadlineExceeded) {
				continue
			}
			require.NoError(t, err)
			states.applyThrough(t, reference, last)
			reference.discardRefusalIndex(reference.refusalIndex)
			require.Equal(t, exportRefusals(t, reference), actual, "seed %d: the index is outdated at entry %d", seed, last)
			isComplete = true
		}
	}
	require.Greater(t, totalRowCount, 20)
}
