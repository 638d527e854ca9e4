package engine

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// waitingDatabase always has a compaction to run.
type waitingDatabase struct {
	allowedCount atomic.Int32
	grants       chan pebble.CompactionGrantHandle
}

func (d *waitingDatabase) GetAllowedWithoutPermission() int { return int(d.allowedCount.Load()) }

func (d *waitingDatabase) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return true, pebble.WaitingCompaction{}
}

func (d *waitingDatabase) Schedule(handle pebble.CompactionGrantHandle) bool {
	d.grants <- handle
	return true
}

func TestWaitingCompactionStartsWhenLimitRises(t *testing.T) {
	database := &waitingDatabase{grants: make(chan pebble.CompactionGrantHandle, 1)}
	database.allowedCount.Store(1)
	scheduler := newCompactionScheduler()
	scheduler.Register(1, database)
	defer scheduler.Unregister()
	for _, expected := range []bool{true, false} {
		isGranted, _ := scheduler.TrySchedule()
		require.Equal(t, expected, isGranted)
	}
	database.allowedCount.Store(2)
	require.NotNil(t, <-database.grants)
}
