package httpapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// rebalanceFixture has one member, and a clock in milliseconds.
type rebalanceFixture struct {
	*rebalancer
	isConnected, isReady bool
}

func newRebalanceFixture() *rebalanceFixture {
	f := &rebalanceFixture{isReady: true}
	f.rebalancer = newRebalancer(func() cluster.Status {
		return cluster.Status{Members: []cluster.MemberStatus{{ID: 2, Connected: f.isConnected}}}
	}, func(ledger.NodeID) bool { return f.isReady })
	return f
}

// countClosedConnections checks one connection for each of the rebalanceStepCount steps.
func (f *rebalanceFixture) countClosedConnections(acceptedAt, now int64) (count int) {
	for id := range uint64(rebalanceStepCount) {
		if f.state.Load().shouldCloseConnection(id, time.UnixMilli(acceptedAt), time.UnixMilli(now)) {
			count++
		}
	}
	return count
}

func (f *rebalanceFixture) setConnected(now int64, isConnected bool) {
	f.isConnected = isConnected
	f.pollMembers(time.UnixMilli(now))
}

func TestRebalancerClosesOnlyConnectionsAcceptedDuringAnOutage(t *testing.T) {
	f := newRebalanceFixture()
	f.setConnected(1000, true)
	f.setConnected(1100, false)
	require.Zero(t, f.countClosedConnections(1050, 9000), "the member is disconnected")
	f.isReady = false
	f.setConnected(2000, true)
	require.Zero(t, f.countClosedConnections(1050, 9000), "the member is catching up")
	f.isReady = true
	f.setConnected(10_000, true)
	require.Zero(t, f.countClosedConnections(1050, 10_099), "the first round has not started")
	require.Equal(t, rebalanceStepCount/2, f.countClosedConnections(1050, 10_599))
	require.Equal(t, rebalanceStepCount, f.countClosedConnections(1050, 11_100))
	require.Zero(t, f.countClosedConnections(999, 11_100), "accepted before the outage")
	require.Zero(t, f.countClosedConnections(10_001, 1e8), "accepted after the outage")

	f.setConnected(2e8, false)
	require.Zero(t, f.countClosedConnections(1050, 2e8), "the member is disconnected again")
}

func TestRebalancerFindsTheOutageOfAConnectedMemberFromItsClients(t *testing.T) {
	f := newRebalanceFixture()
	f.setConnected(1000, true)
	f.isReady = false
	for id := range uint64(minArrivalBurst) {
		require.False(t, f.shouldCloseConnection(id, time.UnixMilli(1050), time.UnixMilli(1060)))
	}
	f.setConnected(1100, true)
	f.isReady = true
	f.setConnected(2000, true)
	require.Equal(t, rebalanceStepCount, f.countClosedConnections(1050, 4000))
}

func TestRebalancerIgnoresTheFirstConnectionOfAMember(t *testing.T) {
	f := newRebalanceFixture()
	f.setConnected(1000, false)
	f.setConnected(2000, true)
	require.Zero(t, f.countClosedConnections(1500, 5000))
}

func TestRebalancedConnectionReceivesItsResponseBeforeTheClose(t *testing.T) {
	f := startFixture(t)
	connection := f.dialServer()
	require.Equal(t, http.StatusOK, connection.sendHeader("GET /healthz").receiveResponse().statusCode)
	past, future := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	f.server.rebalancer.state.Store(&rebalanceState{polledAt: future, outages: []memberOutage{{past, time.Now()}}})
	time.Sleep(rebalanceDelay + rebalanceDuration)

	response := connection.sendHeader("GET /healthz").receiveHeader()
	defer response.Body.Close()
	require.True(t, response.Close)
	readResponse(t, response).requireBody(http.StatusOK, `{"status":"ok"}`)
	require.Empty(t, requireClosed(t, connection))
}

func TestRebalancerCountsAnOutageThatPrecedesItsFirstPoll(t *testing.T) {
	f := newRebalanceFixture()
	f.setConnected(1000, false)
	f.setConnected(2000, false)
	f.setConnected(3000, true)
	require.Equal(t, rebalanceStepCount, f.countClosedConnections(500, 5000), "accepted during the outage")
	require.Zero(t, f.countClosedConnections(3001, 5000), "accepted after the outage")
}
