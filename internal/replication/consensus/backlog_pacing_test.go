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
func startLaggingCluster(t *testing.T, payloadBytes int) *testCluster {
	c := startLoadCluster(t, 3)
	c.connectOnly(1, 2)
	c.runLoad(outageDuration, payloadBytes)
	return c
}

func (c *testCluster) isCurrent(member *testMember) bool {
	return member.node.GetLastPosition() == c.members[1].node.GetLastPosition()
}

func TestBusyLeaderPacesLaggingFollower(t *testing.T) {
	t.Parallel()
	// The second size exceeds backlogBurstBytes.
	for _, payloadBytes := range []int{100 << 10, 600 << 10} {
		if testing.Short() && payloadBytes > backlogBurstBytes {
			continue
		}
		c := startLaggingCluster(t, payloadBytes)
		receivedBytes := 0
		c.isDelivered = func(message testMessage) bool {
			if message.recipientID == 3 {
				receivedBytes += len(message.payload)
			}
			return true
		}
		// The commit latency is one tick, so the lag shrinks by one step per tick.
		expectedTickCount := int(outageDuration/tickInterval) * payloadBytes / backlogStepBytes
		tickCount := 0
		for ; !c.isCurrent(c.members[3]); tickCount++ {
			require.Less(t, tickCount, 3*expectedTickCount, "payloadBytes=%d", payloadBytes)
			receivedBytes = 0
			c.runLoad(tickInterval, payloadBytes)
			require.Less(t, receivedBytes, 2*backlogBurstBytes+3*payloadBytes, "payloadBytes=%d", payloadBytes)
		}
		require.Greater(t, tickCount, expectedTickCount/2, "payloadBytes=%d", payloadBytes)
	}
}

func TestFollowerThatCommitsWaitForIsNotPaced(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t, 100<<10)
	c.connectOnly(1)
	c.runLoad(100*time.Millisecond, 100<<10)
	c.connectOnly(1, 3)
	c.runLoad(2*detector.MinHeartbeatInterval, 100<<10)
	require.True(t, c.isCurrent(c.members[3]))
}

// Node 2 answers heartbeats and holds every committed entry, as with a stalled disk.
func TestFollowerIsNotPacedWhileCommitsStall(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t, 100<<10)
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

func TestIdleLeaderDoesNotPace(t *testing.T) {
	t.Parallel()
	c := startLaggingCluster(t, 100<<10)
	leader := c.members[1].node
	require.True(t, c.runUntil(func() bool { return leader.detector.GetHeartbeatInterval() > detector.MinHeartbeatInterval }))
	c.connectOnly(c.memberIDs...)
	leader.HandleConnect(3)
	c.runTick()
	require.True(t, c.isCurrent(c.members[3]))
}
