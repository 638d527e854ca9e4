package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritebackIsUnpacedOnlyFromALateFlushUntilTheLoadFalls(t *testing.T) {
	var load flushLoad
	const fast, slow = maxSaturatedFillTime / 2, 2 * maxSaturatedFillTime
	require.False(t, load.startFlush(fast), "a replay fills the first memtable quickly too")
	load.recordFlush(true)
	require.True(t, load.startFlush(fast))
	load.recordFlush(false)
	require.True(t, load.startFlush(fast))
	require.False(t, load.startFlush(slow))
	require.False(t, load.startFlush(fast))
}

func TestFlushRecoversADelayGradually(t *testing.T) {
	const stepCount, duration, startDelay, stall = 1000, time.Second, 100 * time.Millisecond, 150 * time.Millisecond
	schedule, elapsed := flushSchedule{startDelay: startDelay, duration: duration}, time.Duration(0)
	var times []time.Duration
	for step := range stepCount {
		if step == stepCount/4 {
			elapsed += stall
		}
		delay, isLate := schedule.computeDelay(float64(step)/stepCount, elapsed)
		require.False(t, isLate)
		elapsed += max(delay, 0)
		times = append(times, elapsed)
	}
	require.Equal(t, startDelay, times[0])
	require.InDelta(t, startDelay+duration, elapsed, float64(2*time.Millisecond))
	for step := range stepCount - 30 {
		require.Greater(t, times[step+30]-times[step], 30*duration/stepCount/maxCatchUpFactor-2*minFlushSleep, "step %d", step)
	}
	_, isLate := schedule.computeDelay(1, startDelay+duration+duration/maxLatenessDivisor)
	require.True(t, isLate)
}
