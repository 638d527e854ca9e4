package watch

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/bufferpool"
)

// A watcher that ends while its owner sends must not pass that memory on, or its client would receive the data of another.
func TestTakenEventsSurviveTheEndOfTheirWatcher(t *testing.T) {
	const recordCount = 500
	hub, source := newTestHub(recordCount, func(*Limits) {})
	// A pool may drop a buffer, or keep it for another processor, so one round proves little.
	for range 50 {
		w, err := hub.AddWatcher(Filter{Prefixes: [][]byte{nil}}, getID(1), source.getLastVersion())
		require.NoError(t, err)
		var taken []byte
		for len(taken) < 32<<10 {
			segments, err := w.TakeEvents()
			require.NoError(t, err)
			for _, segment := range segments {
				if len(segment) > len(taken) {
					taken = segment
				}
			}
		}
		expected := bytes.Clone(taken)
		w.Close(ErrClosed)
		reused := bufferpool.AcquireBuffer(len(taken))
		clear(reused[:cap(reused)])
		require.True(t, bytes.Equal(expected, taken), "the taken events were overwritten")
	}
}
