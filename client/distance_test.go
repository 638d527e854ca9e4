package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallsUseTheNearestEndpointsThatWork(t *testing.T) {
	const near, far = nearRoundTrip / 10, 10 * time.Millisecond
	for name, test := range map[string]struct {
		roundTrips      []time.Duration
		prefersFirst    bool
		expectedIndexes []int
	}{
		"one site":                 {roundTrips: []time.Duration{3 * near, near, 2 * near}, expectedIndexes: []int{0, 1, 2}},
		"two near nodes":           {roundTrips: []time.Duration{far, near, far, near}, expectedIndexes: []int{1, 3, 0, 2}},
		"no node in the site":      {roundTrips: []time.Duration{3 * far, far + near, far}, expectedIndexes: []int{1, 2, 0}},
		"a remote preferred node":  {roundTrips: []time.Duration{far, far, near}, prefersFirst: true, expectedIndexes: []int{0, 2, 1}},
		"a node without a measure": {roundTrips: []time.Duration{far, 0}, expectedIndexes: []int{1, 0}},
	} {
		b := &balancer{}
		for range test.roundTrips {
			b.endpoints = append(b.endpoints, &endpoint{})
		}
		if test.prefersFirst {
			b.preferred = b.endpoints[0]
		}
		for index, roundTrip := range test.roundTrips {
			if roundTrip > 0 {
				b.recordRoundTrip(b.endpoints[index], roundTrip)
			}
		}
		now := time.Now()
		for _, index := range test.expectedIndexes {
			first, _ := b.selectFirstAndStandby(now)
			require.Same(t, b.endpoints[index], first, "%s: expected the endpoint at index %d", name, index)
			b.penalizeEndpoint(first, now)
		}
		first, _ := b.selectFirstAndStandby(now.Add(maxPenalty))
		require.Same(t, b.endpoints[test.expectedIndexes[0]], first, "%s: the endpoint after the penalties", name)
	}
}

func TestProbesFindTheNearNode(t *testing.T) {
	nodes := []*mockNode{startMockNode(t, abortConnection), startMockNode(t, respondCommitted), startMockNode(t, respondCommitted)}
	c := newMockClient(t, Options{MinHedgeDelay: time.Minute}, nodes...)
	farNode, nearNode := nodes[1], nodes[2]
	if c.balancer.endpoints[1].url != farNode.url {
		farNode, nearNode = nearNode, farNode
	}
	farNode.probeDelay.Store(int64(300 * time.Millisecond))
	now := time.Now()
	waitUntil(t, func() bool {
		now = now.Add(2 * standbyCheckInterval)
		c.maintainStandby(now)
		return copyEndpoint(c, 1).roundTrip > 0 && copyEndpoint(c, 2).roundTrip > 0
	})
	putKey(t, c)
	require.Len(t, nearNode.getRequests(), 1)
	require.Empty(t, farNode.getRequests())
}

func TestOnlyAProbeEndsTheAvoidanceOfASilentNode(t *testing.T) {
	preferred, other := startMockNode(t, blockUntilDisconnect), startMockNode(t, respondCommitted)
	c := newMockClient(t, Options{AttemptTimeout: 500 * time.Millisecond}, preferred, other)
	putKey(t, c)
	waitUntil(t, func() bool { return copyEndpoint(c, 0).isSilent && !copyEndpoint(c, 0).draining })
	now := time.Now().Add(2 * maxPenalty)
	first, _ := c.balancer.selectFirstAndStandby(now)
	require.Equal(t, other.url, first.url, "the endpoint after the penalty")

	waitUntil(t, func() bool {
		now = now.Add(2 * maxPenalty)
		c.maintainStandby(now)
		first, _ = c.balancer.selectFirstAndStandby(now)
		return first.url == preferred.url
	})
	require.Len(t, preferred.getRequests(), 1)
}
