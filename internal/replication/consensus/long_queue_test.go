package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
)

func TestCampaignTimeoutEndsWithTheQueueThatLengthenedIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.linkEstimate = linkmeter.Estimate{RoundTrip: 4 * time.Second}
	c.runLoad(time.Second, 1)
	c.stopLeader()
	c.connectOnly()
	c.runLoad(3*time.Second, 1) // Both followers campaign in vain.

	c.linkEstimate = linkmeter.Estimate{}
	c.connectOnly(2, 3)
	require.NotNil(t, c.waitForLeader(2, 3), "the leader after the queue has drained")
}

func TestLeaderKeepsItsTermForACandidateWhoseLinkBecomesDelayed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.members[1].node
	c.connectOnly()
	require.True(t, c.runUntil(func() bool { return leader.detector.GetQuorumLossDuration() > 0 }))
	c.isDelivered = func(message testMessage) bool { return message.recipientID == 1 && message.senderID == 2 }
	require.True(t, c.runUntil(func() bool { return len(leader.leadership.quorumCheck.candidateIDs) > 0 }))

	c.connectOnly()
	c.linkEstimate = linkmeter.Estimate{ControlDelay: time.Second}
	require.False(t, c.runUntil(func() bool { return leader.GetState().Role != cluster.RoleLeader }), "the leader stepped down")
}

func TestRaftDoesNotEndATermBeforeTheDetectorReportsTheLoss(t *testing.T) {
	t.Parallel()
	c := startLoadCluster(t, 3)
	leader := c.members[1].node
	c.runLoad(2*time.Second, busyPayloadBytes)
	// The detector gets no check, as if its timeout were longer than these heartbeats.
	for range 2 * checkQuorumHeartbeats {
		leader.SetTime(leader.now.Add(2*leader.detector.GetHeartbeatInterval()), 0, 0)
		leader.leadership.sendHeartbeat()
	}
	require.Equal(t, cluster.RoleLeader, leader.GetState().Role, "the role while the detector reports a majority")
}
