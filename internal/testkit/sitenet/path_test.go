package sitenet

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	packetBytes = packetPayloadBytes + packetHeaderBytes
	// packetPerMillisecondMbit sends one full packet per millisecond.
	packetPerMillisecondMbit = packetBytes * 8 / 1e3
)

func newRoute(conditions ...Conditions) (route Route) {
	for _, pathConditions := range conditions {
		route = append(route, NewPath(1))
		route[len(route)-1].SetConditions(pathConditions)
	}
	return route
}

func requireTime(t *testing.T, expected, actual time.Duration) {
	t.Helper()
	require.InDelta(t, expected, actual, float64(time.Microsecond))
}

func TestSegmentsQueueAndThenCrossHalfTheRoundTrip(t *testing.T) {
	route := newRoute(Conditions{RoundTrip: 10 * time.Millisecond, Mbit: packetPerMillisecondMbit, Queue: 3 * time.Millisecond})
	for packetCount := 1; packetCount <= 5; packetCount++ {
		arrivalAt, resumeAt := route.SendSegment(0, packetPayloadBytes)
		requireTime(t, time.Duration(packetCount+5)*time.Millisecond, arrivalAt)
		requireTime(t, time.Duration(max(packetCount-3, 0))*time.Millisecond, resumeAt)
	}
	require.EqualValues(t, 5*packetBytes, route[0].GetSentBytes())

	arrivalAt, _ := route.SendSegment(time.Second, 2*packetPayloadBytes)
	requireTime(t, time.Second+7*time.Millisecond, arrivalAt) // An idle path saves no credit.
}

func TestStallDelaysLaterSegmentsAndStopsTheirSender(t *testing.T) {
	route := newRoute(Conditions{})
	route[0].AddStall(time.Second, 100*time.Millisecond)
	arrivalAt, resumeAt := route.SendSegment(time.Second+time.Millisecond, 1)
	requireTime(t, 1100*time.Millisecond, arrivalAt)
	requireTime(t, 1100*time.Millisecond-DefaultQueue, resumeAt)
}

func TestDelayOfOnePathDoesNotFillTheQueueOfTheNext(t *testing.T) {
	arrivalAt, resumeAt := newRoute(Conditions{RoundTrip: time.Second}, Conditions{RoundTrip: time.Second}).SendSegment(0, 1)
	require.Equal(t, []time.Duration{time.Second, 0}, []time.Duration{arrivalAt, resumeAt})
}

func TestLossDelaysNoOtherStream(t *testing.T) {
	const roundTrip = 10 * time.Millisecond
	route, punctualCount := newRoute(Conditions{RoundTrip: roundTrip, Loss: 0.1}, Conditions{}), 0
	for range 1000 {
		if arrivalAt, _ := route.SendSegment(0, 1); arrivalAt == roundTrip/2 {
			punctualCount++
		}
	}
	require.InDelta(t, 900, punctualCount, 50)
}

func TestJitterAndLossHaveTheirDistributions(t *testing.T) {
	const segmentCount, roundTrip, jitter, loss = 100_000, 40 * time.Millisecond, time.Millisecond, 0.02
	route := newRoute(Conditions{RoundTrip: roundTrip, Jitter: jitter, Loss: loss})
	var jitterSum time.Duration
	lossCount := 0
	for range segmentCount {
		arrivalAt, _ := route.SendSegment(0, packetPayloadBytes)
		extraDelay, recoveryDelay := arrivalAt-roundTrip/2, roundTrip*5/4
		require.LessOrEqual(t, extraDelay%recoveryDelay, jitter)
		jitterSum, lossCount = jitterSum+extraDelay%recoveryDelay, lossCount+int(extraDelay/recoveryDelay)
	}
	require.InEpsilon(t, jitter/2, jitterSum/segmentCount, 0.02)
	require.InEpsilon(t, segmentCount*loss/(1-loss), lossCount, 0.1)
	require.EqualValues(t, (segmentCount+lossCount)*packetBytes, route[0].GetSentBytes())
}

func TestBusyStreamsShareTheSlowestPathEquallyWithABoundedQueue(t *testing.T) {
	const duration = 2 * time.Second
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		uplink, link := Conditions{Mbit: 20 + 200*random.Float64()}, Conditions{Mbit: 20 + 200*random.Float64()}
		route, streamCount := newRoute(uplink, link), 1+random.IntN(8)
		segmentBytes := route.GetSegmentBytes()
		resumeTimes, byteCounts := make([]time.Duration, streamCount), make([]float64, streamCount)
		for now := time.Duration(0); now < duration; now = slices.Min(resumeTimes) {
			index := slices.Index(resumeTimes, now)
			var arrivalAt time.Duration
			arrivalAt, resumeTimes[index] = route.SendSegment(now, segmentBytes)
			require.LessOrEqual(t, arrivalAt-now, 2*(DefaultQueue+time.Duration(streamCount+1)*time.Millisecond), "seed %d", seed)
			byteCounts[index] += float64(segmentBytes)
		}
		expected := min(uplink.GetBytesPerSecond(), link.GetBytesPerSecond()) * duration.Seconds() * packetPayloadBytes / packetBytes / float64(streamCount)
		for _, actual := range byteCounts {
			require.InEpsilon(t, expected, actual, 0.12, "seed %d", seed)
		}
	}
}

func TestUplinkIsSharedByThePathsOfOneSite(t *testing.T) {
	topology := NewTopology([]int{2, 2, 1}, Conditions{})
	topology.UplinkMbit = packetPerMillisecondMbit
	network := NewNetwork(topology, 1)
	sendPacket := func(from, to Site) time.Duration {
		arrivalAt, _ := network.GetRoute(from, to).SendSegment(0, packetPayloadBytes)
		return arrivalAt.Round(time.Microsecond) / time.Millisecond
	}
	require.Zero(t, sendPacket(0, 1))
	network.ApplyConditions()
	require.Equal(t, []time.Duration{1, 2, 1, 0}, []time.Duration{sendPacket(0, 1), sendPacket(0, 2), sendPacket(1, 0), sendPacket(0, 0)})
	network.RemoveConditions()
	require.Zero(t, sendPacket(2, 0))
}
