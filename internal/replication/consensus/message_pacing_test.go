package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

const testPacingInterval = 4 * tickInterval

// startPacedCluster returns an idle cluster, whose heartbeats are too rare to carry a commit index.
func startPacedCluster(t *testing.T) *testCluster {
	c := startLoadCluster(t, 3)
	for _, member := range c.members {
		member.node.detector.SetPacingInterval(testPacingInterval)
	}
	for c.members[1].node.leadership.heartbeatAt.Sub(c.now) < 2*testPacingInterval {
		c.runTick()
		c.members[1].node.SendDueNotices()
	}
	return c
}

func TestCommitNoticeWaitsUnlessTheFollowerHasAnswers(t *testing.T) {
	t.Parallel()
	c := startPacedCluster(t)
	leader := c.members[1].node
	index, err := leader.Propose(leader.state.Term, []byte("entry"))
	require.NoError(t, err)
	c.runTick()
	require.Equal(t, index, leader.state.CommitIndex)

	leader.RecordAnswers(2)
	dueAt := leader.SendDueNotices()
	c.deliverMessages()
	require.Equal(t, c.now.Add(testPacingInterval), dueAt)
	require.Equal(t, index, c.members[2].node.state.CommitIndex)
	require.Equal(t, index-1, c.members[3].node.state.CommitIndex)

	for c.now.Before(dueAt) {
		c.runTick()
	}
	require.Zero(t, leader.SendDueNotices())
	c.deliverMessages()
	require.Equal(t, index, c.members[3].node.state.CommitIndex)
}

func TestReadOnAFollowerEndsTheDeferralOfItsNotice(t *testing.T) {
	t.Parallel()
	c := startPacedCluster(t)
	leader, follower := c.members[1].node, c.members[3].node
	index, err := leader.Propose(leader.state.Term, []byte("entry"))
	require.NoError(t, err)
	c.runTick()
	var readIndex cluster.LogIndex
	follower.options.OnReadIndex = func(_ []byte, index cluster.LogIndex) { readIndex = index }
	follower.RequestReadIndex([]byte("read"))
	c.deliverMessages()
	leader.SendDueNotices()
	c.deliverMessages()
	require.Equal(t, index, readIndex)
	require.Equal(t, index, follower.state.CommitIndex)
}

func TestEntriesReplaceMostHeartbeatsWhilePaced(t *testing.T) {
	t.Parallel()
	c := startPacedCluster(t)
	term := c.members[1].node.state.Term
	c.runLoad(time.Second, 1)
	heartbeatCount := 0
	c.isDelivered = func(message testMessage) bool {
		if envelope, err := DecodeEnvelope(message.payload[1:]); err == nil && message.recipientID == 2 && envelope.message.GetType() == raftpb.MsgHeartbeat {
			heartbeatCount++
		}
		return true
	}
	const periodCount = 10
	c.runLoad(periodCount*maxHeartbeatOmission, 1)
	require.InDelta(t, periodCount, heartbeatCount, 1)
	require.False(t, c.runUntil(func() bool { return c.members[2].node.state.LeaderID != 1 }), "node 2 suspects the leader after the load")
	require.Equal(t, term, c.members[2].node.state.Term)
}
