package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// deliverExceptTo delivers all messages but those for recipientID, which it returns.
func (c *testCluster) deliverExceptTo(recipientID ledger.NodeID) (delayed []testMessage) {
	isDelivered := c.isDelivered
	c.isDelivered = func(message testMessage) bool {
		if message.recipientID == recipientID {
			delayed = append(delayed, message)
		}
		return message.recipientID != recipientID
	}
	c.deliverMessages()
	c.isDelivered = isDelivered
	return delayed
}

// checkTimersAfter advances the clock of this member only, and delivers nothing.
func (m *testMember) checkTimersAfter(delay time.Duration) {
	m.node.SetTime(m.cluster.now.Add(delay), 0, 0)
	m.node.CheckTimers()
	m.runTasks()
}

// requireFirstRoundElects expects a leader in the term after previousTerm, without another timer.
func (c *testCluster) requireFirstRoundElects(expectedID ledger.NodeID, previousTerm ledger.Term) {
	c.t.Helper()
	c.deliverMessages()
	require.Equal(c.t, expectedID, c.getLeaderID(), "the leader after the first round")
	require.Equal(c.t, previousTerm+1, c.members[expectedID].node.GetState().Term)
}

func TestRejectionsOfEarlierPreVoteDoNotCount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	term, candidate := c.members[1].node.GetState().Term, c.members[2]
	_, err := c.members[1].node.Propose(term, []byte("entry"))
	require.NoError(t, err)
	lastMessages := c.deliverExceptTo(2)
	c.stopLeader()
	candidate.checkTimersAfter(0)
	rejections := c.deliverExceptTo(2)
	require.Len(t, rejections, 3)

	for _, message := range lastMessages {
		candidate.receiveMessage(message)
	}
	candidate.node.HandleDisconnect(1)
	candidate.checkTimersAfter(0)
	c.messages = append(rejections, c.messages...)
	c.requireFirstRoundElects(2, term)
}

func TestOverlappingPreVotesDoNotSplitTheVote(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	term := c.stopLeader()
	// Node 3 is first with its pre-vote, and with its vote at node 5 only.
	c.members[3].checkTimersAfter(tickInterval)
	c.members[2].checkTimersAfter(tickInterval)
	c.isDelivered = func(message testMessage) bool {
		return c.members[3].node.GetState().Term == term || !message.isBetween(3, 4)
	}
	c.requireFirstRoundElects(2, term)
}

func TestPreVoteDefersCampaignThatIsDueInTheSameRound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	term := c.stopLeader()
	c.members[3].checkTimersAfter(tickInterval)
	for _, message := range c.messages {
		if message.recipientID == 2 {
			envelope, err := DecodeEnvelope(message.payload[1:])
			require.NoError(t, err)
			require.NoError(t, c.members[2].node.HandleEnvelope(3, envelope))
		}
	}
	c.members[2].checkTimersAfter(0)
	require.Equal(t, cluster.RoleFollower, c.members[2].node.GetState().Role)
	c.requireFirstRoundElects(3, term)
}

func TestEarlyVoteRequestIsAnsweredOnceTheLeaderIsSuspected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	term := c.members[1].node.GetState().Term
	c.members[1].node = nil
	c.members[2].node.HandleDisconnect(1)
	c.members[2].checkTimersAfter(0)
	c.deliverMessages()
	for _, id := range []ledger.NodeID{3, 4} {
		c.members[id].node.HandleDisconnect(1)
		c.members[id].runTasks()
	}
	c.requireFirstRoundElects(2, term)
}
