package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// startClusterWithReadErrors returns five voters, of which 4 and 5 lag and receive no entries from unreadableIDs.
// Only connectedIDs exchange messages. The term is that of leader 1.
func startClusterWithReadErrors(t *testing.T, connectedIDs []ledger.NodeID, unreadableIDs ...ledger.NodeID) (*testCluster, ledger.Term) {
	c := startCluster(t, 5)
	isUnreadable := map[ledger.NodeID]bool{1: true}
	isDelivered := func(message testMessage) bool {
		if message.recipientID < 4 || !isUnreadable[message.senderID] || cluster.MessageKind(message.payload[0]) != cluster.RaftMessage {
			return true
		}
		envelope, err := DecodeEnvelope(message.payload[1:])
		require.NoError(t, err)
		return envelope.message.GetType() != raftpb.MsgApp
	}
	c.isDelivered = isDelivered
	position := c.commitEntry(1, 2, 3)
	for _, id := range unreadableIDs {
		isUnreadable[id] = true
		c.members[id].node.options.HasUnreadableSegment = func() bool { return true }
	}
	c.isDelivered = func(message testMessage) bool { return message.isBetween(connectedIDs...) && isDelivered(message) }
	return c, position.Term
}

func TestLeaderWithUnreadableSegmentTransfersLeadership(t *testing.T) {
	t.Parallel()
	c, term := startClusterWithReadErrors(t, []ledger.NodeID{1, 2, 4, 5}, 1)
	require.NotNil(t, c.waitForLeader(2), "node 1 keeps its leadership")
	require.Equal(t, term+1, c.commitEntry(1, 2, 4, 5).Term)
}

func TestBriefReadErrorsCauseNoTransfer(t *testing.T) {
	t.Parallel()
	c, _ := startClusterWithReadErrors(t, []ledger.NodeID{1, 2, 4, 5})
	leader, startedAt := c.members[1].node, c.now
	leader.options.HasUnreadableSegment = func() bool { return c.now.Sub(startedAt)%time.Second < 700*time.Millisecond }
	for c.now.Sub(startedAt) < 3*time.Second {
		c.runTick()
		require.Zero(t, leader.readErrors.transferTerm, "a brief error starts a transfer")
	}
}

func TestTransferAfterReadErrorIsRepeatedInItsTerm(t *testing.T) {
	t.Parallel()
	c, term := startClusterWithReadErrors(t, []ledger.NodeID{1, 2, 4, 5}, 1)
	leader, successor := c.members[1].node, c.members[2].node
	// A resigning node ignores the transfer.
	successor.isResigning = true
	require.True(t, c.runUntil(func() bool { return leader.state.Transferring }))
	require.True(t, c.runUntil(func() bool { return !leader.state.Transferring }))
	successor.isResigning = false
	require.NotNil(t, c.waitForLeader(2), "node 1 keeps its leadership")
	require.Equal(t, term+1, successor.state.Term)
}

func TestUnreadableSegmentCausesNoUselessTransfer(t *testing.T) {
	t.Parallel()
	for name, connectedIDs := range map[string][]ledger.NodeID{"current majority": {1, 2, 3, 4, 5}, "no current follower": {1, 4, 5}} {
		c, _ := startClusterWithReadErrors(t, connectedIDs)
		leader := c.members[1].node
		// The leader first detects the silent followers.
		c.runUntil(func() bool { return false })
		leader.options.HasUnreadableSegment = func() bool { return true }
		require.False(t, c.runUntil(func() bool { return leader.readErrors.transferTerm != 0 }), "node 1 starts a transfer with %s", name)
		require.EqualValues(t, 1, c.getLeaderID(), name)
	}
}

// The errors never end here, so the stall monitor replaces each leader too. Only the transfers after a read error are counted.
func TestLeadershipDoesNotAlternateBetweenNodesWithReadErrors(t *testing.T) {
	t.Parallel()
	c, term := startClusterWithReadErrors(t, []ledger.NodeID{1, 2, 4, 5}, 1, 2)
	transferTerms := map[ledger.Term]bool{}
	for deadline := c.now.Add(2 * readErrorSeriesTimeout); c.now.Before(deadline); c.runTick() {
		for _, member := range c.members {
			if transferTerm := member.node.readErrors.transferTerm; transferTerm != 0 {
				transferTerms[transferTerm] = true
			}
		}
	}
	require.Equal(t, map[ledger.Term]bool{term: true, term + 1: true}, transferTerms, "the leadership alternates")
}
