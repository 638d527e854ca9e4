package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// forgottenPromiseCases tells, by name, whether a promise is still in flight when its sender loses its disk.
var forgottenPromiseCases = map[string]bool{"counted": false, "in_flight": true}

func TestNodeCastsNoVoteInAdoptedTerm(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	oldDisk := nodeC.SaveDisk()
	// A wins the next term with B and C. It replicates nothing, so no minimum vote position protects that term.
	isolation := c.IsolateNodes(nodeD, nodeE)
	c.DropMessages(From(nodeA), OfType(raftpb.MsgApp))
	restartProcess(nodeA)
	c.ElectLeader(nodeA)
	termOfA := nodeA.GetStatus().Term

	c.IsolateNodes(nodeA)
	c.DropMessages(Across(nodeB), OfKind(cluster.RaftMessage))
	campaigns := blockCampaigns(c, nodeC, nodeD, nodeE)
	isolation.Remove()
	rejoinWithDisk(c, nodeC, oldDisk)
	require.Equal(t, termOfA, nodeC.GetStatus().Term)
	require.Equal(t, termOfA-1, nodeE.GetStatus().Term)

	campaigns.Remove()
	c.ElectLeader(nodeE)

	require.Greater(t, nodeE.GetStatus().Term, termOfA)
	c.CheckInvariants()
}

func TestForgottenVoteElectsNoSecondLeader(t *testing.T) {
	for name, isInFlight := range forgottenPromiseCases {
		t.Run(name, func(t *testing.T) {
			c := startLedCluster(t, Config{})
			nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
			oldDisk := nodeC.SaveDisk()
			// A campaigns, and only C hears of it.
			campaigns := blockCampaigns(c, nodeB, nodeC, nodeD, nodeE)
			c.DropMessages(From(nodeA), To(nodeD, nodeE), OfType(raftpb.MsgVote))
			requestToB := c.HoldMessages(From(nodeA), To(nodeB), OfType(raftpb.MsgVote))
			voteOfC := c.HoldMessages(From(nodeC), To(nodeA), OfType(raftpb.MsgVoteResp))
			restartProcess(nodeA)
			c.RunUntil("C has voted for A", voteOfC.HasMatched)
			if !isInFlight {
				voteOfC.Remove()
			}
			c.RunFor(deliveryWindow)
			nodeA.PauseProcess()
			term := nodeA.GetStatus().Term

			// No peer that C recovery queries knows the term, so C votes in it again.
			c.DropMessages(From(nodeC, nodeD, nodeE), To(nodeA))
			c.DropMessages(From(nodeE), To(nodeB))
			rejoinWithDisk(c, nodeC, oldDisk)
			campaigns.Remove()
			c.ElectLeader(nodeE)
			require.Equal(t, term, nodeE.GetStatus().Term)

			// With the vote of B, A has three votes in the term that E leads.
			voteOfB := c.WatchMessages(From(nodeB), To(nodeA), OfType(raftpb.MsgVoteResp))
			voteOfC.Remove()
			requestToB.Remove()
			c.RunFor(deliveryWindow)
			require.True(t, voteOfB.HasMatched())
			require.False(t, voteOfB.Matched[0].Raft.GetReject())
			nodeA.ResumeProcess()

			require.False(t, c.RunUntilOrTimeout(deliveryWindow, nodeA.IsLeader))
			c.CheckInvariants()
		})
	}
}

func TestForgottenAcknowledgementCommitsNothing(t *testing.T) {
	for name, isInFlight := range forgottenPromiseCases {
		t.Run(name, func(t *testing.T) {
			c := startLedCluster(t, Config{})
			nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
			oldDisk := nodeC.SaveDisk()
			// A proposes a write, and only C receives it.
			campaigns := blockCampaigns(c, c.Nodes...)
			c.DropMessages(From(nodeA), To(nodeD, nodeE))
			entryToB := c.HoldMessages(From(nodeA), To(nodeB), WithEntries())
			acknowledgementOfC := c.HoldMessages(From(nodeC), OfType(raftpb.MsgAppResp))
			submission := nodeA.SubmitRequests(NewRequest("", 0, Put("container", "on A and B")))
			c.RunUntil("A has sent the write", entryToB.HasMatched)
			index := entryToB.Matched[0].Raft.GetEntries()[0].GetIndex()
			c.RunFor(deliveryWindow)
			require.Equal(t, index, getLastMessage(acknowledgementOfC).GetIndex())
			if !isInFlight {
				acknowledgementOfC.Remove()
				c.RunFor(deliveryWindow)
			}

			// The recovery query of C does not reach A, so its minimum vote position is below the write.
			c.DropMessages(From(nodeA, nodeC), To(nodeA, nodeC))
			rejoinWithDisk(c, nodeC, oldDisk)
			require.Equal(t, cluster.RoleFollower, nodeC.GetStatus().Role)

			// With the acknowledgement of B, A has three for a write that two nodes hold.
			acknowledgementOfB := c.WatchMessages(From(nodeB), OfType(raftpb.MsgAppResp))
			entryToB.Remove()
			c.RunFor(deliveryWindow)
			acknowledgementOfC.Remove()
			c.RunFor(deliveryWindow)
			require.Equal(t, index, getLastMessage(acknowledgementOfB).GetIndex())
			require.True(t, nodeA.IsLeader())
			require.False(t, submission.IsDone(), "a forgotten acknowledgement completed a majority")

			c.IsolateNodes(nodeA, nodeB)
			campaigns.Remove()
			c.ElectLeader(nodeD)
			commitWrites(nodeE, 1)
			require.Equal(t, transaction.QuorumLost, submission.WaitForResult().Code)
			c.CheckInvariants()
		})
	}
}

func TestVoteForEarlierIncarnationElectsNobody(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	oldDisk := nodeC.SaveDisk()
	blockCampaigns(c, nodeA, nodeB, nodeD, nodeE)
	c.DropMessages(To(nodeA, nodeE), OfType(raftpb.MsgVote))
	requestsToD := c.DropMessages(To(nodeD), OfType(raftpb.MsgVote))
	voteOfB := c.HoldMessages(From(nodeB), OfType(raftpb.MsgVoteResp))
	restartProcess(nodeA)
	c.RunUntil("B has voted for C", voteOfB.HasMatched)

	// C forgets its campaign, and repeats it in the same term with the vote of D.
	c.IsolateNodes(nodeB)
	rejoinWithDisk(c, nodeC, oldDisk)
	requestsToD.Remove()
	voteOfD := c.WatchMessages(From(nodeD), OfType(raftpb.MsgVoteResp))
	c.RunUntil("D has voted for C", voteOfD.HasMatched)
	require.Equal(t, voteOfB.Matched[0].Raft.GetTerm(), voteOfD.Matched[0].Raft.GetTerm())
	voteOfB.Remove()

	require.False(t, c.RunUntilOrTimeout(deliveryWindow, nodeC.IsLeader), "a vote for an earlier incarnation completed a majority")
	c.CheckInvariants()
}

// getLastMessage returns the last Raft message that rule matched, or nil.
func getLastMessage(rule *Rule) *raftpb.Message {
	if !rule.HasMatched() {
		return nil
	}
	return rule.Matched[len(rule.Matched)-1].Raft
}
