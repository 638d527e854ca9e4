package client

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// respondAfterRelease holds requests until release is called.
func respondAfterRelease() (handler http.HandlerFunc, release func()) {
	released := make(chan struct{})
	return func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-released:
			respondCommitted(writer, request)
		case <-request.Context().Done():
		}
	}, func() { close(released) }
}

// copyEndpoint returns the state of the endpoint at index in the client's order.
func copyEndpoint(c *Client, index int) endpoint {
	c.balancer.mutex.Lock()
	defer c.balancer.mutex.Unlock()
	return *c.balancer.endpoints[index]
}

func TestPausedNodeIsAvoidedUntilItResponds(t *testing.T) {
	handler, resume := respondAfterRelease()
	paused, live := startMockNode(t, handler), startMockNode(t, respondCommitted)
	c := newMockClient(t, Options{}, paused, live)
	putKey(t, c)
	require.True(t, copyEndpoint(c, 0).draining)
	require.Equal(t, live.url, c.balancer.acquireEndpoint(time.Now().Add(2*maxPenalty), nil).url)

	time.Sleep(gracePeriodMultiplier * initialDelayMultiplier * DefaultMinHedgeDelay)
	resume()
	waitUntil(t, func() bool { return copyEndpoint(c, 0).attemptCount == 0 })
	resumed := copyEndpoint(c, 0)
	require.False(t, resumed.draining)
	require.NotZero(t, resumed.penalizedUntil, "a response after the grace period is penalized")
	require.True(t, c.pool.hasConnection(c.balancer.endpoints[0], time.Time{}))
}

func TestResponseWithinGracePeriodIsNotPenalized(t *testing.T) {
	c := newMockClient(t, Options{}, startMockNode(t, respondCommitted))
	loser := &attempt{endpoint: c.balancer.acquireEndpoint(time.Now(), nil), cancel: func() {}}
	completed := make(chan *attempt, 1)
	c.drainAttempts([]*attempt{loser}, completed, time.Hour)
	completed <- loser
	waitUntil(t, func() bool { return copyEndpoint(c, 0).attemptCount == 0 })
	require.False(t, copyEndpoint(c, 0).draining)
	require.Zero(t, copyEndpoint(c, 0).penalizedUntil)
}

func TestEndpointDrainsOneAttemptUntilClose(t *testing.T) {
	const callCount = 8
	handler, release := respondAfterRelease()
	paused, live := startMockNode(t, blockUntilDisconnect), startMockNode(t, handler)
	c := newMockClient(t, Options{}, paused, live)
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			_, err := c.Put(t.Context(), "key", nil)
			assert.NoError(t, err)
		})
	}
	waitUntil(t, func() bool { return len(paused.getRequests()) == callCount })
	release()
	calls.Wait()
	waitUntil(t, func() bool { return paused.connectionCount.Load() == 1 })
	c.Close()
	waitUntil(t, func() bool { return paused.connectionCount.Load()+live.connectionCount.Load() == 0 })
}

func TestHedgeUsesStandbyConnection(t *testing.T) {
	preferred, standby := startMockNode(t, blockUntilDisconnect), startMockNode(t, respondCommitted)
	c := newMockClient(t, Options{}, preferred, standby)
	now := time.Now()
	c.maintainStandby(now.Add(-4 * standbyCheckInterval))
	require.Zero(t, copyEndpoint(c, 1).probedAt, "the first call starts no probe")
	c.maintainStandby(now.Add(-2 * standbyCheckInterval))
	waitUntil(t, func() bool { return !copyEndpoint(c, 1).isProbing })
	require.Contains(t, []int64{1, 2, maxProbeCount}, standby.probeCount.Load())

	putKey(t, c)
	require.Len(t, standby.getRequests(), 1)
	require.EqualValues(t, 1, standby.acceptCount.Load())
}

func TestPoolRetainsOneConnectionToRecentEndpoints(t *testing.T) {
	nodes := make([]*mockNode, retainedEndpointCount+1)
	for index := range nodes {
		nodes[index] = startMockNode(t, respondCommitted)
	}
	c := newMockClient(t, Options{}, nodes...)
	for _, target := range c.balancer.endpoints {
		c.runAttempt(t.Context(), &attempt{endpoint: target, startTime: time.Now()}, &request{target: probePath})
	}
	waitUntil(t, func() bool { return nodes[0].connectionCount.Load() == 0 })
	for _, target := range c.balancer.endpoints[1:] {
		require.True(t, c.pool.hasConnection(target, time.Time{}))
	}
}
