package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/replication/detector"
)

const outageDuration = 200 * time.Millisecond

// startLaggingCluster returns a busy cluster whose node 3 has missed outageDuration of entries.
func startLaggingCluster(t *testing.T) *testCluster {
	c := startLoadCluster(t, 3)
	c.connectOnly(1, 2)
	c.runLoad(outageDuration, 100<<10)
	return c
}

func (c *testCluster) isCurrent(member *testMember) bool {
	return member.node.GetLastPosition() == c.members[1].node.GetLastPosition()
}

func TestFollowerThatCommitsWaitForIsNotPaced(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t)
	c.connectOnly(1)
	c.runLoad(100*time.Millisecond, 100<<10)
	c.connectOnly(1, 3)
	c.runLoad(2*detector.MinHeartbeatInterval, 100<<10)
	require.True(t, c.isCurrent(c.members[3]))
}

// Node 2 answers heartbeats and holds every committed entry, as with a stalled disk.
func TestFollowerIsNotPacedWhileCommitsStall(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t)
	isAcknowledgementOfNode2 := func(message testMessage) bool {
		envelope, err := DecodeEnvelope(message.payload[1:])
		return err == nil && message.senderID == 2 && envelope.message.GetType() == raftpb.MsgAppResp
	}
	c.isDelivered = func(message testMessage) bool { return message.isBetween(1, 2) && !isAcknowledgementOfNode2(message) }
	c.runLoad(maxPacedCommitDelay+5*detector.MinHeartbeatInterval, 100<<10)
	c.isDelivered = func(message testMessage) bool { return !isAcknowledgementOfNode2(message) }
	c.runLoad(2*detector.MinHeartbeatInterval, 100<<10)
	require.True(t, c.isCurrent(c.members[3]))
}

func TestFollowerOfAnIdleLeaderCatchesUpInOneTick(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t)
	leader := c.members[1].node
	require.True(t, c.runUntil(func() bool { return leader.detector.GetHeartbeatInterval() > detector.MinHeartbeatInterval }))
	c.connectOnly(c.memberIDs...)
	leader.HandleConnect(3)
	c.runTick()
	require.True(t, c.isCurrent(c.members[3]))
}
