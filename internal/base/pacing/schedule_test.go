package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScheduleRecoversADelayGradually(t *testing.T) {
	const stepCount, duration, startDelay, stall = 1000, time.Second, 100 * time.Millisecond, 150 * time.Millisecond
	schedule, elapsed := Schedule{StartDelay: startDelay, Duration: duration}, time.Duration(0)
	var times []time.Duration
	for step := range stepCount {
		if step == stepCount/4 {
			elapsed += stall
		}
		delay, isLate := schedule.ComputeDelay(float64(step)/stepCount, elapsed)
		require.False(t, isLate)
		elapsed += max(delay, 0)
		times = append(times, elapsed)
	}
	require.Equal(t, startDelay, times[0])
	require.InDelta(t, startDelay+duration, elapsed, float64(2*time.Millisecond))
	for step := range stepCount - 30 {
		require.Greater(t, times[step+30]-times[step], 30*duration/stepCount/maxCatchUpFactor-2*MinScheduledSleep, "step %d", step)
	}
	_, isLate := schedule.ComputeDelay(1, startDelay+duration+duration/maxLatenessDivisor)
	require.True(t, isLate)
}
