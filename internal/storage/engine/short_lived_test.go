package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestScanOfShortLivedKeysPassesFewDeletedRows(t *testing.T) {
	const liveCount, rowsPerIngest = 10, 2
	for _, isDeterministic := range []bool{true, false} {
		random, options := rand.New(rand.NewPCG(1, 0)), newTestOptions(vfs.NewMem())
		options.ShortLivedKeysEnd, options.Deterministic = []byte("b"), isDeterministic
		e, expected := openTestEngine(t, options), model{}
		for index := range 20_000 {
			expected[formatKey(index)] = "value"
		}
		require.NoError(t, ingestChanges(t, e, options.FS, expected))
		for index := range 300 {
			changes := model{fmt.Sprint("a", index): "value", fmt.Sprint("a", index-liveCount): ""}
			for range 20 {
				changes[formatKey(random.IntN(20_000))] = fmt.Sprint(index)
			}
			require.NoError(t, ingestChanges(t, e, options.FS, changes))
			maps.Copy(expected, changes)
		}
		view := e.AcquireView()
		rows := view.NewIterator(KeyRange{End: options.ShortLivedKeysEnd})
		for rows.GetRow() != nil {
			rows.Advance()
		}
		require.NoError(t, rows.Close())
		require.LessOrEqual(t, int(rows.consumed.rowCount), 2*liveCount+rowsPerIngest*view.layout.countFirstTierRuns())
		require.True(t, !isDeterministic || len(view.layout.tiers[3].runs) > 0)
		requireRows(t, expected.applyChanges(nil), view, random, 20_000)
	}
}
