package pacing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The link is a FIFO queue. The sender sends one window per measured round trip, and its distance doubles halfway.
func TestDelayWindowFillsALinkWithAShortQueue(t *testing.T) {
	const floorBytes, step, phaseDuration, settlingDuration = 4 << 10, 5 * time.Millisecond, 30 * time.Second, 12 * time.Second
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		bytesPerSecond, distance := float64(int(2e6)<<random.IntN(6)), time.Duration(5+random.IntN(40))*time.Millisecond
		jitter := time.Millisecond
		if seed%2 == 0 {
			jitter *= 12
		}
		var window DelayWindow
		var queueDelay time.Duration
		var pendingTimes [][2]time.Time
		now, roundTrip := time.Unix(1000, 0), distance
		for range 2 {
			var busyDuration time.Duration
			var delays []time.Duration
			for elapsed := time.Duration(0); elapsed < phaseDuration; elapsed, now = elapsed+step, now.Add(step) {
				for ; len(pendingTimes) > 0 && !pendingTimes[0][1].After(now); pendingTimes = pendingTimes[1:] {
					window.RecordLatency(pendingTimes[0][0], pendingTimes[0][1])
					roundTrip = pendingTimes[0][1].Sub(pendingTimes[0][0])
				}
				window.RecordWait()
				sentBytes := float64(window.GetLimitBytes(floorBytes)) * step.Seconds() / roundTrip.Seconds()
				workDuration := queueDelay + time.Duration(sentBytes/bytesPerSecond*float64(time.Second))
				queueDelay = max(workDuration-step, 0)
				pendingTimes = append(pendingTimes, [2]time.Time{now, now.Add(distance + queueDelay + time.Duration(random.Int64N(int64(jitter))))})
				if elapsed >= settlingDuration {
					busyDuration, delays = busyDuration+min(workDuration, step), append(delays, queueDelay)
				}
			}
			require.Greater(t, busyDuration, (phaseDuration-settlingDuration)*8/10, "seed=%d distance=%v: the use of the link", seed, distance)
			slices.Sort(delays)
			require.Less(t, delays[len(delays)*95/100], distance/2+2*jitter+minTargetDelay, "seed=%d distance=%v: the p95 of the queue", seed, distance)
			distance *= 2
		}
	}
}
