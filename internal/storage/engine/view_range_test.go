package engine

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSelectedRangeKeepsItsRowsAndFreesTheOtherTables(t *testing.T) {
	const keyCount = 2000
	random, options := rand.New(rand.NewPCG(1, 0)), newTestOptions(vfs.NewMem())
	e, current := openTestEngine(t, options), model{}
	ingestTables := func() {
		for range 60 {
			changes := drawChanges(random, keyCount)
			require.NoError(t, ingestChanges(t, e, options.FS, changes))
			current = current.applyChanges(changes)
		}
	}
	ingestTables()
	view, expected := e.AcquireView(), maps.Clone(current)
	ingestTables()
	wholeBytes := e.GetMetrics().ObsoleteBytes
	for first, end := 0, keyCount; first < end; {
		first, end = first+random.IntN(200), end-random.IntN(200)
		whole := view
		view = whole.SelectRange(KeyRange{[]byte(formatKey(first)), []byte(formatKey(end))})
		whole.Release()
		maps.DeleteFunc(expected, func(key, _ string) bool { return key < formatKey(first) || key >= formatKey(end) })
		require.Equal(t, expected, readModel(t, view, KeyRange{}))
		if end-first < keyCount/2 {
			require.Less(t, e.GetMetrics().ObsoleteBytes, wholeBytes)
		}
	}
	require.Zero(t, e.GetMetrics().ObsoleteBytes, "an empty range needs no table")
	view.Release()
}
