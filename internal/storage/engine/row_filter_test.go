package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSweepsDropExpiredRowsThatNoWriteOverlaps(t *testing.T) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 0))
	e, initial, expected := openTestEngine(t, newTestOptions(fs)), model{}, model{}
	for index := range 1000 {
		for _, prefix := range []string{"a/", "z/"} {
			if initial[prefix+formatKey(index)] = "expired"; index%10 == 0 {
				initial[prefix+formatKey(index)], expected[prefix+formatKey(index)] = "retained", "retained"
			}
		}
		if index%20 == 19 {
			require.NoError(t, ingestChanges(t, e, fs, initial))
			clear(initial)
		}
	}
	for ingestIndex := range 1500 {
		if ingestIndex == 200 {
			e.SetRowFilter(&RowFilter{
				KeyRanges: []KeyRange{{[]byte("a"), []byte("b")}, {[]byte("z"), []byte("{")}},
				IsExpired: func(_, value []byte) bool { return string(value) == "expired" },
			})
		}
		changes := drawChanges(random, 300)
		expected = expected.applyChanges(changes)
		require.NoError(t, ingestChanges(t, e, fs, changes))
	}
	requireRows(t, expected, e.AcquireView(), random, 300)
}
