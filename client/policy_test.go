package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowBoundsSpanOfRequestNumbers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window requestWindow
	window.initialize(7)
	var inFlight []uint64
	next, blockedCount := uint64(7), 0
	for range 100_000 {
		number, advanced := window.tryAcquireNumber()
		isFull := len(inFlight) > 0 && next-inFlight[0] >= maxRequestSpan
		require.Equal(t, isFull, advanced != nil)
		if isFull {
			blockedCount++
		} else {
			require.Equal(t, next, number)
			inFlight, next = append(inFlight, number), next+1
		}
		if isFull || random.IntN(2) == 0 {
			index := random.IntN(len(inFlight))
			window.releaseNumber(inFlight[index])
			inFlight = slices.Delete(inFlight, index, index+1)
		}
	}
	require.Positive(t, blockedCount)
}

func TestFullWindowBlocksCommit(t *testing.T) {
	node := startMockNode(t, respondCommitted)
	c := newMockClient(t, Options{}, node)
	for range maxRequestSpan {
		c.window.tryAcquireNumber()
	}
	c.window.releaseNumber(2)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := c.Put(ctx, "key", nil)
	requireFailure(t, err, ErrTimeout, OutcomeNotSubmitted)
	require.Empty(t, node.getRequests())

	time.AfterFunc(10*time.Millisecond, func() { c.window.releaseNumber(1) })
	require.EqualValues(t, maxRequestSpan+1, putKey(t, c).RequestID.Number)
}

func TestHedgeDelayFollowsMedianLatency(t *testing.T) {
	var policy hedgePolicy
	policy.initialize(DefaultMinHedgeDelay)
	recordCalls := func(callCount int, latency time.Duration) time.Duration {
		for range callCount {
			policy.beginCall(classWrite)
			policy.endCall(classWrite, latency)
		}
		return policy.estimators[classWrite].hedgeDelay
	}
	require.Equal(t, DefaultMinHedgeDelay, recordCalls(latencySampleCount, time.Millisecond))
	require.Equal(t, 40*time.Millisecond, recordCalls(1, 20*time.Millisecond))
	require.Equal(t, maxRaiseMultiplier*DefaultMinHedgeDelay, recordCalls(3, 100*time.Millisecond))
	require.Equal(t, DefaultMinHedgeDelay, recordCalls(1, time.Millisecond))
	require.Equal(t, 300*time.Millisecond, recordCalls(2, 100*time.Millisecond))
	require.Equal(t, initialDelayMultiplier*DefaultMinHedgeDelay, policy.beginCall(classLinearizableRead))
}

func TestHedgeBudgetLimitsSustainedRate(t *testing.T) {
	const callCount = 1000
	var policy hedgePolicy
	policy.initialize(DefaultMinHedgeDelay)
	hedgeCount := 0
	for range callCount {
		policy.beginCall(classWrite)
		if policy.tryAcquireHedge(time.Now()) {
			hedgeCount++
		}
		policy.endCall(classWrite, 0)
	}
	require.Equal(t, burstHedgeCount+callCount/hedgeCostTokens, hedgeCount)
}

var balancerURLs = []string{"http://a.test", "http://b.test", "http://c.test", "http://d.test", "http://e.test"}

func TestClientsSpreadAndReturnAfterPenalty(t *testing.T) {
	now := time.Now()
	fallbackCounts := map[string]int{}
	for range 400 {
		b, err := newBalancer(balancerURLs, balancerURLs[0])
		require.NoError(t, err)
		selectURL := func(now time.Time) string {
			selected := b.acquireEndpoint(now, nil)
			b.releaseEndpoint(selected)
			return selected.url
		}
		b.penalizeEndpoint(b.endpoints[0], now)
		fallback := selectURL(now)
		fallbackCounts[fallback]++
		require.Equal(t, fallback, selectURL(now.Add(minPenalty/4)))
		require.Equal(t, balancerURLs[0], selectURL(now.Add(minPenalty)))

		b.penalizeEndpoint(b.endpoints[0], now.Add(minPenalty))
		require.Equal(t, fallback, selectURL(now.Add(2*minPenalty-1)), "a repeated failure doubles the penalty")
	}
	require.Len(t, fallbackCounts, len(balancerURLs)-1)
	require.NotContains(t, fallbackCounts, balancerURLs[0])
}

func TestConcurrentCallsSpreadOverEndpoints(t *testing.T) {
	b, err := newBalancer(slices.Concat(balancerURLs, balancerURLs[:1]), "")
	require.NoError(t, err)
	for range 2 * len(balancerURLs) {
		b.acquireEndpoint(time.Now(), nil)
	}
	for _, target := range b.endpoints {
		require.Equal(t, 2, target.attemptCount)
	}
}
