package httpapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A gradual shedding causes no burst of new connections.
func TestRebalancerReturnsTheWritersOfASlowMember(t *testing.T) {
	status := cluster.Status{Members: []cluster.MemberStatus{{ID: 2, Connected: true}}}
	f := &rebalanceFixture{rebalancer: newRebalancer(func() cluster.Status { return status }, func(ledger.NodeID) bool { return true })}
	f.pollMembers(time.UnixMilli(1000))
	status.SlowMemberIDs = []ledger.NodeID{2}
	f.pollMembers(time.UnixMilli(1100))
	f.pollMembers(time.UnixMilli(9000))
	require.Zero(t, f.countClosedConnections(2000, 9000), "the member is still slow")
	status.SlowMemberIDs = nil
	f.pollMembers(time.UnixMilli(10_000))
	require.Equal(t, rebalanceStepCount, f.countClosedConnections(2000, 11_100), "the connections that return")
	require.Zero(t, f.countClosedConnections(999, 11_100), "accepted before the member was slow")
}
