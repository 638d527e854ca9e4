package detector

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var startTime = time.Unix(1000, 0)

func TestOnlyRepeatedStallsWithLittleCPUTimeAreStarvation(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		name              string
		runTime, stall    time.Duration
		periodCount       int
		cores             float64
		expectsStarvation bool
	}{
		{"short quota period", 3 * ms, 7 * ms, 4, 0.3, true},
		{"long quota period", 25 * ms, 75 * ms, 3, 0.5, true},
		{"one saturated core", ms, 9 * ms, 30, 1, true},
		{"burst on one core", ms, 9 * ms, 10, 1, false},
		{"overload", ms, 9 * ms, 100, 4, false},
		{"one pause", ms, time.Second, 1, 0, false},
		{"frequent long stalls", 200 * ms, 50 * ms, 20, 0.5, false},
		{"imprecise timers", ms, ms, 500, 0.1, false},
	} {
		var meter stallMeter
		now, wasStarved := startTime, false
		getCPUTime := func() time.Duration { return time.Duration(test.cores * float64(now.Sub(startTime))) }
		for range test.periodCount {
			for range test.runTime / ms {
				now = now.Add(ms)
				meter.recordLoadedRound(now, 0, getCPUTime)
			}
			now = now.Add(test.stall)
			meter.recordLoadedRound(now, test.stall, getCPUTime)
			wasStarved = wasStarved || now.Before(meter.starvedUntil)
		}
		require.Equal(t, test.expectsStarvation, wasStarved, test.name)
	}
}

func TestRandomStallsOfABusyHostAreNoStarvation(t *testing.T) {
	// Each stall is followed by another with probability one half.
	random, meter := rand.New(rand.NewPCG(1, 0)), newStallMeter(startTime)
	for now, delay := startTime, time.Duration(0); now.Sub(startTime) < 10*time.Minute; {
		isStalled := random.IntN(100) == 0 || delay > 0 && random.IntN(2) == 0
		if delay = 0; isStalled {
			delay = time.Duration(4+random.IntN(20)) * time.Millisecond
		}
		now = now.Add(minInterval + delay)
		meter.recordLoadedRound(now, delay, func() time.Duration { return 0 })
		require.False(t, now.Before(meter.starvedUntil))
	}
}

func getZeroCPUTime() time.Duration {
	return 0
}

func TestStallsWithMuchCPUTimeDoNotDelayTheDetectionOfStarvation(t *testing.T) {
	meter, now := stallMeter{windowStartAt: startTime}, startTime
	for range 100 {
		for _, delay := range []time.Duration{stallWindow / 2, 0, 0} {
			now = now.Add(stallWindow)
			meter.recordLoadedRound(now, delay, func() time.Duration { return 2 * now.Sub(startTime) })
		}
	}
	cpuTime := 2 * now.Sub(startTime)
	for range shortRunWindowCount {
		now = now.Add(stallWindow)
		meter.recordLoadedRound(now, stallWindow/2, func() time.Duration { return cpuTime })
	}
	require.True(t, now.Before(meter.starvedUntil))
}

func (m *stallMeter) recordLoadedRound(now time.Time, delay time.Duration, getCPUTime func() time.Duration) {
	m.isWindowLoaded = true
	m.recordRound(now, delay, getCPUTime)
}

func TestStarvationEndsWithTheLoad(t *testing.T) {
	for _, stall := range []time.Duration{stallWindow, 5 * stallWindow} {
		meter, now := stallMeter{windowStartAt: startTime}, startTime
		for range 200 {
			now = now.Add(stall)
			meter.recordLoadedRound(now, stall, getZeroCPUTime)
		}
		require.True(t, now.Before(meter.starvedUntil))
		for endAt := now.Add(10 * stallWindow); now.Before(endAt); {
			now = now.Add(stall)
			meter.recordRound(now, stall, getZeroCPUTime)
		}
		require.False(t, now.Before(meter.starvedUntil), "starved without load, with stalls of %v", stall)
	}
}
