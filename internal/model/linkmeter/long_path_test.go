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
