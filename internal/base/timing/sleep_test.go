package timing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepContextEndsWithTheContextInVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		startedAt := time.Now()
		require.True(t, SleepContext(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(startedAt))
		require.False(t, SleepContext(ctx, time.Hour))
		require.Equal(t, 3*time.Second, time.Since(startedAt))
		require.False(t, SleepContext(ctx, 0))
	})
}

func TestTicksOfDifferentPeriodsCoincide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.True(t, SleepUntilTick(t.Context(), time.Second))
		start := time.Now()
		for _, expected := range []time.Duration{500 * time.Millisecond, time.Second} {
			time.Sleep(123 * time.Millisecond)
			require.Equal(t, time.Second, time.Since(start)+GetTickDelay(time.Second))
			require.True(t, SleepUntilTick(t.Context(), 500*time.Millisecond))
			require.Equal(t, expected, time.Since(start))
		}
	})
}
