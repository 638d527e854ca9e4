package linkmeter

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPathThatWasAlwaysLongStartsWithTheDefaultWindow(t *testing.T) {
	link := newTestLink(600*time.Millisecond, 19e6)
	link.offerLoad(0, time.Minute)
	require.Equal(t, defaultWindowBytes, link.GetWindowBytes(link.now), "the window")
	require.Equal(t, math.MaxInt, link.GetEstimate(link.now).GetBudgetBytes(), "the budget")
}

// A node that starts behind a queue has no earlier round trip to compare with.
func TestLongPathIsLimitedOnceItIsSaturated(t *testing.T) {
	link := newTestLink(time.Second, 20_000)
	link.offerLoad(100_000, 20*time.Second)
	estimate := link.GetEstimate(link.now)
	require.Zero(t, estimate.GetBudgetBytes())
	require.Less(t, link.GetWindowBytes(link.now), defaultWindowBytes/2)
}

func TestShortLinkMayLackBandwidthLongAfterItWasSaturated(t *testing.T) {
	link := newTestLink(2*time.Millisecond, 10e6)
	link.offerLoad(5e6, time.Second)
	require.False(t, link.GetEstimate(link.now).MayLackBandwidth)
	link.offerLoad(11e6, time.Second)
	link.offerLoad(5e6, time.Minute)
	require.True(t, link.GetEstimate(link.now).MayLackBandwidth)
	link.offerLoad(0, scarcityMemory)
	require.False(t, link.GetEstimate(link.now).MayLackBandwidth)
}

// addQueuedRoundTrips returns a link that was fast, and whose last sampleCount round trips took 1 s.
func addQueuedRoundTrips(sampleCount int) *testLink {
	link := newTestLink(100*time.Microsecond, 1e9)
	link.offerLoad(1e6, time.Second)
	link.DiscardPending(Control)
	link.DiscardPending(Data)
	for range sampleCount {
		link.now = link.now.Add(time.Second)
		link.RecordHandshake(link.now.Add(-time.Second), link.now)
	}
	return link
}

func TestWindowStaysSmallWhenALongQueueHasJustDrained(t *testing.T) {
	link := addQueuedRoundTrips(2)
	link.now = link.now.Add(time.Second)
	link.RecordHandshake(link.now.Add(-100*time.Millisecond), link.now)
	require.Equal(t, minWindowBytes, link.GetWindowBytes(link.now), "the window")
	require.GreaterOrEqual(t, link.GetWindowBytes(link.now.Add(saturationMemory)), defaultWindowBytes)
}

func TestOneAcknowledgementAtMostDoublesTheWindowBehindAQueue(t *testing.T) {
	const sizeBytes = 128 << 10
	link := addQueuedRoundTrips(steadySampleCount)
	link.RecordQueued(Data, sizeBytes, link.now)
	link.RecordSent(Data, sizeBytes, link.now)
	link.now = link.now.Add(1100 * time.Millisecond)
	link.RecordAcknowledgement(Data, link.GetSentOffset(Data), true, link.now)
	require.LessOrEqual(t, link.GetWindowBytes(link.now), 2*minWindowBytes, "the window")
}
