package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const placementTimeout = 10 * time.Second

func TestLeadershipFollowsTheClients(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{}, 5)
	load.entryNodes = load.Nodes[2:4]
	measureLinkBytes := func() (loadResult, float64) {
		startBytes := load.getSentBytes(load.Nodes[2], load.Nodes[0]) + load.getSentBytes(load.Nodes[0], load.Nodes[2])
		result := load.runLoad(time.Second)
		return result, load.getSentBytes(load.Nodes[2], load.Nodes[0]) + load.getSentBytes(load.Nodes[0], load.Nodes[2]) - startBytes
	}
	_, bytesBefore := measureLinkBytes()
	require.Less(t, load.runLoadUntil(placementTimeout, func() bool { return load.Nodes[2].IsLeader() || load.Nodes[3].IsLeader() }), placementTimeout, "the time until the clients' site leads")
	load.runLoad(200 * time.Millisecond)
	after, bytesAfter := measureLinkBytes()
	require.Less(t, after.getP99(), siteRoundTrip*3/2)
	require.Less(t, bytesAfter, bytesBefore*3/4, "the bytes between the two sites")
	load.CheckInvariants()
}

func TestLeadershipStaysWhileClientsAreInAllSites(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{}, 5)
	load.entryNodes = load.Nodes
	term := load.Nodes[0].GetStatus().Term
	load.runLoad(5 * time.Second)
	require.Equal(t, term, load.GetLeader().GetStatus().Term)
}

func TestRequestedTransferOverridesThePlacement(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{}, 5)
	require.NoError(t, load.Nodes[0].ChangeMembers(load.Nodes[4].GetTransfer()))
	load.runLoad(6 * time.Second)
	require.True(t, load.Nodes[4].IsLeader(), "node 5 still leads")
}

func TestIdleLeadershipReturnsToThePreferredNodeAndBacksOff(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, Config{PreferredLeaderID: 3})
	c.ElectLeader(c.Nodes[0])
	preferred := c.Nodes[2]
	var waits []time.Duration
	for range 4 {
		start := c.GetTime()
		require.True(t, c.RunUntilOrTimeout(time.Minute, preferred.IsLeader))
		waits = append(waits, c.GetTime().Sub(start))
		c.WaitUntilReady()
		isolation := c.IsolateNodes(preferred)
		c.RunUntil("another node leads", func() bool { return c.GetLeader() != nil && c.GetLeader() != preferred })
		isolation.Remove()
		c.RunUntil("the preferred node has stepped down", func() bool { return !preferred.IsLeader() })
	}
	require.Less(t, max(waits[0], waits[1]), placementTimeout)
	require.Greater(t, waits[2], placementTimeout, "the wait after the second loss")
	require.Greater(t, waits[3], 2*placementTimeout, "the wait after the third loss")
	c.CheckInvariants()
}
