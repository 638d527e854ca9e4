package instance

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/blocking"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
)

func TestStalledStoreReadEndsItsRequestAndTheReadiness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &Instance{Replica: &replica.Replica{}, Gates: &ReadGates{Store: blocking.NewGate(1), Chunks: blocking.NewGate(1)}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := QueryStore(ctx, current, func(*store.Store) (int, error) {
			time.Sleep(time.Minute)
			return 0, nil
		})
		require.ErrorIs(t, err, cluster.ErrTimeout)
		require.Empty(t, current.DescribeStall())
		time.Sleep(2 * readStallTimeout)
		require.Contains(t, current.DescribeStall(), "stalled")
		time.Sleep(time.Minute)
		require.Empty(t, current.DescribeStall())
	})
}

func TestFlushThatHangsRaisesAnAlarm(t *testing.T) {
	started, resume := make(chan struct{}), make(chan struct{})
	current := &Instance{Runner: stage.StartRunner(func(stage.Event) {})}
	current.Runner.Schedule(stage.Flush, func() stage.Event {
		close(started)
		<-resume
		return nil
	})
	<-started
	time.Sleep(time.Millisecond)
	recentAlarms, alarms := current.ListStallAlarms(time.Hour), current.ListStallAlarms(0)
	close(resume)
	current.Runner.Stop()
	require.Empty(t, recentAlarms)
	require.Len(t, alarms, 1)
	require.Contains(t, alarms[0], "a flush has not ended")
	require.Empty(t, current.ListStallAlarms(0))
}

func TestOnlyTheWaitersOfAHungRemoteReadFailWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gates ReadGates
		failAfter := func(duration time.Duration) {
			require.Error(t, gates.runRemoteRead(0, func() error {
				time.Sleep(duration)
				return chunkstore.ErrArchiveUnavailable
			}))
		}
		succeed := func() error { return nil }
		failAfter(time.Second)
		require.NoError(t, gates.runRemoteRead(0, succeed))
		failAfter(remoteStallTimeout)
		require.ErrorIs(t, gates.runRemoteRead(0, succeed), cluster.ErrUnavailable)
		require.NoError(t, gates.runRemoteRead(gates.remoteStallCount.Load(), succeed))
	})
}
