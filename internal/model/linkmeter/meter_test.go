package linkmeter

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testLink is a sender with a Meter, behind a FIFO bottleneck that both channels share.
type testLink struct {
	Meter
	now, idleAt    time.Time
	roundTrip      time.Duration
	bytesPerSecond float64
	unsentBytes    int
	inTransit      []testAcknowledgement
}

type testAcknowledgement struct {
	channel   Channel
	offset    uint64
	arrivalAt time.Time
}

func newTestLink(roundTrip time.Duration, bytesPerSecond float64) *testLink {
	link := &testLink{now: time.Unix(1000, 0), roundTrip: roundTrip, bytesPerSecond: bytesPerSecond}
	link.RecordHandshake(link.now.Add(-roundTrip), link.now)
	return link
}

func (l *testLink) sendBytes(channel Channel, sizeBytes int) {
	if l.idleAt.Before(l.now) {
		l.idleAt = l.now
	}
	l.idleAt = l.idleAt.Add(time.Duration(float64(sizeBytes) / l.bytesPerSecond * float64(time.Second)))
	if l.RecordSent(channel, sizeBytes, l.now) {
		l.inTransit = append(l.inTransit, testAcknowledgement{channel, l.GetSentOffset(channel), l.idleAt.Add(l.roundTrip)})
	}
}

// offerLoad queues bytesPerSecond of data and a small control message in each millisecond of duration. It returns the delivery rate.
func (l *testLink) offerLoad(bytesPerSecond int, duration time.Duration) float64 {
	startBytes := l.GetEstimate(l.now).DeliveredBytes
	for range duration / time.Millisecond {
		l.now = l.now.Add(time.Millisecond)
		for ; len(l.inTransit) > 0 && !l.inTransit[0].arrivalAt.After(l.now); l.inTransit = l.inTransit[1:] {
			l.RecordAcknowledgement(l.inTransit[0].channel, l.inTransit[0].offset, true, l.now)
		}
		l.RecordQueued(Control, 1, l.now)
		l.sendBytes(Control, 1)
		l.RecordQueued(Data, bytesPerSecond/1000, l.now)
		l.unsentBytes += bytesPerSecond / 1000
		for window := l.GetWindowBytes(l.now); l.unsentBytes > 0 && l.GetInFlightBytes(Data) < window; {
			sizeBytes := min(l.unsentBytes, window/AcknowledgementsPerWindow)
			l.unsentBytes -= sizeBytes
			l.sendBytes(Data, sizeBytes)
		}
	}
	return float64(l.GetEstimate(l.now).DeliveredBytes-startBytes) / duration.Seconds()
}

func TestWindowFillsAnyLinkWithABoundedQueue(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		roundTrip, bytesPerSecond := time.Millisecond<<random.IntN(9), 50_000<<random.IntN(10)
		description := fmt.Sprintf("round_trip=%v bytes_per_second=%d", roundTrip, bytesPerSecond)
		link := newTestLink(roundTrip, float64(bytesPerSecond))
		link.offerLoad(2*bytesPerSecond, 15*time.Second)
		require.InEpsilon(t, bytesPerSecond, link.offerLoad(2*bytesPerSecond, 20*time.Second), 0.05, description)
		estimate := link.GetEstimate(link.now)
		require.True(t, estimate.IsSaturated, description)
		require.InEpsilon(t, bytesPerSecond, estimate.BytesPerSecond, 0.2, description)
		require.InEpsilon(t, float64(estimate.PendingBytes)/float64(bytesPerSecond), estimate.QueueDelay.Seconds(), 0.2, description)
		require.Less(t, estimate.RoundTrip, 3*(roundTrip+maxSharedQueueDelay)+4*minWindowBytes*time.Second/time.Duration(bytesPerSecond), description)
	}
}

func TestLinkWithSpareBandwidthHoldsNothingBack(t *testing.T) {
	link := newTestLink(40*time.Millisecond, 19e6)
	link.offerLoad(13e6, 2*time.Second)
	for range 5000 {
		link.offerLoad(13e6, time.Millisecond)
		require.Zero(t, link.unsentBytes)
	}
	estimate := link.GetEstimate(link.now)
	require.False(t, estimate.IsSaturated)
	require.Less(t, estimate.QueueDelay, 10*time.Millisecond)
}

func TestOneStallChangesNoEstimate(t *testing.T) {
	link := newTestLink(10*time.Millisecond, 19e6)
	link.offerLoad(5e6, time.Second)
	link.idleAt = link.now.Add(time.Second)
	link.offerLoad(5e6, 900*time.Millisecond)
	require.Greater(t, link.GetEstimate(link.now).ControlDelay, 500*time.Millisecond)
	require.Greater(t, link.GetEstimate(link.now).QueueDelay, 500*time.Millisecond)
	for range 2000 {
		link.offerLoad(5e6, time.Millisecond)
		estimate := link.GetEstimate(link.now)
		require.Less(t, estimate.RoundTrip, 200*time.Millisecond)
		require.GreaterOrEqual(t, estimate.BytesPerSecond, 4.5e6)
	}
}

func TestEstimateFollowsChangesOfThePath(t *testing.T) {
	link := newTestLink(time.Millisecond, 10e6)
	link.offerLoad(1e6, time.Second)
	link.roundTrip = time.Second
	link.offerLoad(1e6, time.Minute)
	require.InEpsilon(t, 1e6, link.offerLoad(1e6, 10*time.Second), 0.1)
	require.InEpsilon(t, time.Second, link.GetEstimate(link.now).MinRoundTrip, 0.1)

	link.roundTrip = time.Millisecond
	link.offerLoad(1e6, 5*time.Second)
	link.bytesPerSecond = 200_000
	link.offerLoad(1e6, time.Minute)
	require.InEpsilon(t, 200_000, link.GetEstimate(link.now).BytesPerSecond, 0.2)
	require.Less(t, link.GetEstimate(link.now).RoundTrip, 2*maxSharedQueueDelay)
}

func TestOnlySteadyRoundTripsEndALocalMinimumEarly(t *testing.T) {
	const localRoundTrip = 100 * time.Microsecond
	for name, test := range map[string]struct {
		samples  []time.Duration
		expected time.Duration
	}{
		"longer path": {[]time.Duration{11 * time.Millisecond, 12 * time.Millisecond, 10 * time.Millisecond}, 10 * time.Millisecond},
		"busy host":   {[]time.Duration{11 * time.Millisecond, 3 * time.Millisecond, 20 * time.Millisecond, 19 * time.Millisecond, 6 * time.Millisecond}, localRoundTrip},
	} {
		link := newTestLink(localRoundTrip, 1e9)
		for _, sample := range test.samples {
			link.now = link.now.Add(SampleInterval)
			link.RecordHandshake(link.now.Add(-sample), link.now)
		}
		require.Equal(t, test.expected, link.GetEstimate(link.now).MinRoundTrip, name)
	}
}

func TestQueueOfOtherNodesDoesNotEnlargeTheWindow(t *testing.T) {
	link := newTestLink(100*time.Microsecond, 1e9)
	link.offerLoad(1e6, time.Second)
	for range steadySampleCount {
		link.now = link.now.Add(2 * time.Second)
		link.RecordHandshake(link.now.Add(-time.Second), link.now)
	}
	link.DiscardPending(Control)
	link.DiscardPending(Data)
	estimate := link.GetEstimate(link.now)
	require.Equal(t, time.Second, estimate.MinRoundTrip)
	require.Equal(t, minWindowBytes, link.GetWindowBytes(link.now), "the window")
	require.Less(t, estimate.GetBudgetBytes(), 2*minWindowBytes, "the budget")
}

func TestDiscardedBytesAreNeitherPendingNorDelivered(t *testing.T) {
	link := newTestLink(time.Millisecond, 100_000)
	link.offerLoad(1e6, time.Second)
	expected := link.GetEstimate(link.now).DeliveredBytes
	link.DiscardPending(Data)
	actual := link.GetEstimate(link.now)
	require.Equal(t, expected, actual.DeliveredBytes)
	require.Zero(t, actual.PendingBytes)
	require.Zero(t, actual.QueueDelay)
}

func TestDelayedAcknowledgementsShowOnlyLongRoundTrips(t *testing.T) {
	link := newTestLink(10*time.Millisecond, 19e6)
	link.SetAcknowledgementsDelayed(true)
	for _, test := range []struct{ acknowledgementTime, expected time.Duration }{{150 * time.Millisecond, 10 * time.Millisecond}, {time.Second, time.Second - SampleInterval}} {
		link.roundTrip = test.acknowledgementTime
		link.offerLoad(0, 4*time.Second)
		require.InDelta(t, test.expected, link.GetEstimate(link.now).RoundTrip, float64(2*time.Millisecond))
	}
}
