package instance

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
)

func TestKeyReadsBehindAStalledDiskEndAndAreBounded(t *testing.T) {
	// A closed replica fails each lookup that starts.
	current, resume := &Instance{Runner: stage.StartRunner(func(stage.Event) {}), closed: true}, make(chan struct{})
	defer current.Runner.Stop()
	for range stage.MaxPrefetchTasks {
		current.Runner.ScheduleLookup(func() stage.Event {
			<-resume
			return nil
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	for range 2 * maxKeyReadCount {
		_, _, isRead := current.TryReadKey(ctx, []byte("key"))
		require.False(t, isRead)
	}
	retainedCount := current.keyReadCount.Load()
	close(resume)
	require.EqualValues(t, maxKeyReadCount, retainedCount, "retained reads")
	require.Eventually(t, func() bool { return current.keyReadCount.Load() == 0 }, time.Minute, time.Millisecond)

	_, _, isRead := current.TryReadKey(t.Context(), []byte("key"))
	require.False(t, isRead, "a failed lookup must not pass for an absent key")
}
