package usage

import (
	"hash/maphash"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRequestWaitsForTheSketchesOnlyAtTheLimitOfPendingKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counter := &keyCounter{seed: maphash.MakeSeed()}
		addKey := func() { counter.addKey(0, []byte("key"), Counts{Requests: 1}) }
		counter.sketchMutex.Lock()
		for range maxPendingKeyCount - 1 {
			addKey()
		}
		returned := make(chan struct{}, 1)
		go func() {
			addKey()
			returned <- struct{}{}
		}()
		synctest.Wait()
		require.Empty(t, returned)
		counter.sketchMutex.Unlock()
		<-returned
		require.Empty(t, counter.pending.requests)
		require.Equal(t, map[string]Counts{"key": {Requests: maxPendingKeyCount}}, counter.computeBounds(0))
	})
}
