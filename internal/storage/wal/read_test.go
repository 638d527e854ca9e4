package wal

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// openLogWithStalledBacklogRead returns a log in which a ReadBacklog of group
// is blocked in a file read until resumed is closed.
func openLogWithStalledBacklogRead(t *testing.T, group *errgroup.Group) (log *Log, resumed chan struct{}) {
	var stallsNextRead atomic.Bool
	stalled, resumed := make(chan struct{}), make(chan struct{})
	options := newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && stallsNextRead.Swap(false) {
			close(stalled)
			<-resumed
		}
		return nil
	})))
	options.CacheBytes = 1
	log, _ = openLog(t, options)
	appendEntries(t, log, 20, 10)
	firstIndex, lastIndex := getBounds(t, log)

	stallsNextRead.Store(true)
	group.Go(func() error {
		_, err := log.ReadBacklog(firstIndex, lastIndex, math.MaxUint64)
		return err
	})
	<-stalled
	return log, resumed
}

func TestShrinkDoesNotWaitForAStalledBacklogRead(t *testing.T) {
	var group errgroup.Group
	log, resumed := openLogWithStalledBacklogRead(t, &group)
	_, lastIndex := getBounds(t, log)

	watchdog := time.AfterFunc(10*time.Second, func() { close(resumed) })
	require.NoError(t, log.Shrink(cluster.LogIndex(lastIndex)))
	require.True(t, watchdog.Stop(), "Shrink waited for the stalled read")
	close(resumed)
	require.NoError(t, group.Wait())

	require.NoError(t, log.Shrink(cluster.LogIndex(lastIndex)))
	firstIndex, _ := getBounds(t, log)
	require.Equal(t, lastIndex+1, firstIndex)
}

func TestStalledBacklogReadAndTrimDoNotBlockEntries(t *testing.T) {
	var group errgroup.Group
	log, resumed := openLogWithStalledBacklogRead(t, &group)
	firstIndex, lastIndex := getBounds(t, log)
	group.Go(func() error { return log.Trim(15, 15, 0) })
	time.Sleep(50 * time.Millisecond) // Trim now waits for the read.

	watchdog := time.AfterFunc(10*time.Second, func() { close(resumed) })
	_, err := log.Entries(lastIndex, lastIndex+1, math.MaxUint64)
	require.True(t, watchdog.Stop(), "Entries waited for the stalled read")
	require.NoError(t, err)
	close(resumed)
	require.NoError(t, group.Wait())
	trimmedIndex, _ := getBounds(t, log)
	require.Greater(t, trimmedIndex, firstIndex)
}
