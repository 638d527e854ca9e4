package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// addLearner adds a node through entry, and does not start it.
func addLearner(t *testing.T, c *Cluster, entry *Node) *Node {
	t.Helper()
	node := c.CreateNode()
	require.NoError(t, entry.ChangeMembers(node.GetAddition(0)))
	return node
}

func waitUntilVoter(c *Cluster, node *Node) {
	c.reporter.Helper()
	c.RunUntil(node.String()+" is a voter", func() bool {
		status := node.GetStatus()
		return status.Membership != nil && status.Membership.IsVoter(node.ID) && !status.IsChanging
	})
}

func addVoter(t *testing.T, c *Cluster, entry *Node) *Node {
	t.Helper()
	node := addLearner(t, c, entry)
	node.StartProcess()
	waitUntilVoter(c, node)
	return node
}

// startLastingLearner starts a learner that follows the log, but whose leader does not learn so.
func startLastingLearner(t *testing.T, c *Cluster) *Node {
	t.Helper()
	learner := addLearner(t, c, c.Nodes[0])
	c.DropMessages(From(learner), OfType(raftpb.MsgAppResp), func(message *Message) bool { return !message.Raft.GetReject() })
	learner.StartProcess()
	c.RunUntil("the learner is ready", learner.IsReady)
	require.Equal(t, cluster.RoleLearner, learner.GetStatus().Role)
	return learner
}

func TestClusterGrowsFromOneToSevenAndShrinks(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 1, SnapshotInterval: 7})
	id := commitWrites(c.Nodes[0], 3)
	for len(c.Nodes) < 7 {
		commitWrites(addVoter(t, c, c.Nodes[len(c.Nodes)-1]), 3)
		restartProcess(c.WaitUntilReady())
		c.WaitUntilReady()
	}
	for len(c.Nodes) > 1 {
		leader := c.WaitUntilReady()
		require.NoError(t, leader.ChangeMembers(leader.GetRemoval()))
		c.RunUntil("the former leader has learned of its removal", leader.IsRemoved)
		commitWrites(c.WaitUntilReady(), 3)
	}
	requireWriteSurvives(t, c, id)
}

func TestRemovalThatLosesTheMajorityIsRefused(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 3})
	leader, follower, dead := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	dead.CutPower()
	copies := c.HoldMessages(From(follower), OfKind(cluster.ChangeRequestMessage))
	call := follower.SubmitChange(leader.GetRemoval())
	c.RunFor(100 * time.Millisecond)
	copies.StopMatching()
	c.RunUntil("the removal is answered", call.IsDone)
	require.ErrorIs(t, call.Err, membership.ErrRefused, "the removal was not refused")
	require.ErrorContains(t, call.Err, "[3] are down")

	// The delayed copies arrive when the removal would be safe.
	dead.StartProcess()
	c.WaitUntilReady()
	copies.Remove()
	c.RunFor(time.Second)
	require.True(t, leader.IsLeader(), "a refused request was executed")
	require.NoError(t, follower.ChangeMembers(dead.GetRemoval()))
	c.CheckInvariants()
}

func TestSimultaneousRemovalsOfBothVotersDoNotSwapTheLeadership(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 2})
	first, second := c.Nodes[0], c.Nodes[1]
	// Each leader gets the request for its own removal before the other one, which has to cross a link.
	startTerm, calls := first.GetStatus().Term, []*ChangeCall{first.SubmitChange(first.GetRemoval()), second.SubmitChange(second.GetRemoval())}
	c.RunFor(2 * time.Second)
	require.LessOrEqual(t, second.GetStatus().Term, startTerm+1, "the term after both removals were requested")
	require.True(t, calls[0].IsDone() && calls[1].IsDone(), "both requests have ended")
	require.NotEqual(t, first.IsRemoved(), second.IsRemoved(), "exactly one voter is removed")
	c.CheckInvariants()
}

func TestDeposedLeaderRefusesNothing(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 3})
	deposed, successor := c.Nodes[0], c.Nodes[1]
	deposed.PauseProcess()
	c.IsolateNodes(deposed)
	c.WaitUntilReady(c.Nodes[1:]...)
	added := addLearner(t, c, successor)

	deposed.ResumeProcess()
	require.ErrorIs(t, deposed.ChangeMembers(added.GetRemoval()), cluster.ErrUnavailable, "a deposed leader answered from outdated members")
}

func TestChangeCompletesWhenASignerDiesAtAnyStep(t *testing.T) {
	for _, victimID := range []ledger.NodeID{1, 2, 5} {
		for delay := time.Duration(0); delay < 9*time.Millisecond; delay += 500 * time.Microsecond {
			t.Run(fmt.Sprintf("node=%d/delay=%v", victimID, delay), func(t *testing.T) {
				c := startLedCluster(t, Config{})
				entry, removed := c.Nodes[2], c.Nodes[4]
				call := entry.SubmitChange(removed.GetRemoval())
				c.RunFor(delay)
				c.GetNode(victimID).CutPower()
				c.RunUntil("the removal is answered", call.IsDone)
				require.NoError(t, call.Err)
				id := commitWrites(entry, 1)
				c.RunUntil("the new voters have signed it", func() bool { return entry.GetStatus().Checkpoint.Version >= id.Version })
			})
		}
	}
}

func TestLastVoterRebootsWithoutTheRemovedNode(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 2})
	last, removed := c.Nodes[0], c.Nodes[1]
	require.NoError(t, last.ChangeMembers(removed.GetRemoval()))
	c.RunFor(deliveryWindow)
	removed.CutPower()
	last.CutPower()
	last.StartProcess()
	c.RunUntil("the last voter leads", last.IsLeader)
}

// The removed node has applied its handover and has the longer log. The voter does not know that the handover committed.
func TestVoterLearnsTheCommitIndexFromTheRemovedNode(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 2})
	voter, removed := c.Nodes[0], c.Nodes[1]
	handover := c.WatchMessages(containsHandover)
	voter.SubmitChange(removed.GetRemoval())
	c.RunUntil("the handover is proposed", handover.HasMatched)
	acknowledgements := c.HoldMessages(From(removed), OfType(raftpb.MsgAppResp))
	c.RunFor(deliveryWindow)
	voter.HoldStage(stage.Log)
	voter.SubmitRequests(newHandoff(c))
	c.RunFor(deliveryWindow)
	acknowledgements.Remove()
	c.RunUntil("the removed node has applied its handover", func() bool { return !removed.GetStatus().Membership.IsVoter(removed.ID) })

	restartProcess(voter)
	c.RunUntil("the voter leads", voter.IsLeader)
	c.CheckInvariants()
}

// The three first members are a quorum of the list that node C knows, and no majority of the five.
func TestOutdatedMemberListElectsNoLeader(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 3})
	oldDisk := c.Nodes[2].SaveDisk()
	addVoter(t, c, c.Nodes[0])
	addVoter(t, c, c.Nodes[0])
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	require.NoError(t, nodeD.ChangeMembers(nodeD.GetTransfer()))
	isolation := c.IsolateNodes(nodeA, nodeB)
	id := commitWrites(nodeD, 1)

	c.IsolateNodes(nodeD, nodeE)
	nodeC.CutPower()
	nodeC.knownMembership = rejoin.KnownMembership{}
	rebootWithDisk(nodeC, oldDisk)
	isolation.Remove()

	requireNoLeader(t, c, nodeA, nodeB, nodeC)
	requireRecovering(t, nodeC, "waiting for nodes [4 5]")
	requireWriteSurvives(t, c, id)
}

// A and B are a quorum for C among four voters. Only A has seen the promotion of E, and it has not applied it.
func TestUnappliedHandoverIsReportedToARecoveryQuery(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 4})
	nodeE := addLearner(t, c, c.Nodes[0])
	nodeA, nodeB, nodeC, nodeD, _ := getFiveNodes(c)
	require.NoError(t, nodeD.ChangeMembers(nodeD.GetTransfer()))
	c.RunFor(time.Second)
	oldDisk, oldKnownMembership := nodeC.SaveDisk(), nodeC.knownMembership
	isolationOfB := c.IsolateNodes(nodeB)
	signature := c.WatchMessages(From(nodeA), OfKind(cluster.SignatureMessage))
	nodeE.StartProcess()
	c.RunUntil("A has signed the handover", signature.HasMatched)
	nodeA.HoldStage(stage.Apply)
	waitUntilVoter(c, nodeE)
	isolationOfA := c.IsolateNodes(nodeA)
	id := commitWrites(nodeD, 1)

	c.IsolateNodes(nodeD, nodeE)
	nodeC.CutPower()
	nodeC.knownMembership = oldKnownMembership
	rebootWithDisk(nodeC, oldDisk)
	isolationOfA.Remove()
	isolationOfB.Remove()
	c.RunFor(200 * time.Millisecond)
	nodeA.ReleaseStage(stage.Apply)

	requireNoLeader(t, c, nodeA, nodeB, nodeC)
	requireWriteSurvives(t, c, id)
}

// B and C are a majority of the three members that B has applied, and no majority of the five.
func TestNodeWithUnappliedHandoversDoesNotCampaign(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 3})
	nodeB, nodeC := c.Nodes[1], c.Nodes[2]
	nodeB.HoldStage(stage.Apply)
	addVoter(t, c, c.Nodes[0])
	addVoter(t, c, c.Nodes[0])
	c.RunFor(deliveryWindow)
	c.IsolateNodes(nodeB, nodeC)
	id := commitWrites(c.Nodes[0], 1)

	requireNoLeader(t, c, nodeB, nodeC)
	requireWriteSurvives(t, c, id)
}

func TestLearnerWithANewIncarnationStaysALearner(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 3})
	learner := startLastingLearner(t, c)
	rejoinWithDisk(c, learner, learner.SaveDisk())
	c.IsolateNodes(c.Nodes[2], learner)
	leader := c.Nodes[0]
	term := leader.GetStatus().Term
	commitWrites(leader, 1)
	require.Equal(t, term, leader.GetStatus().Term, "two of three voters did not commit")
}

func TestLearnerReadsNothingStaleFromARestartedSoleVoter(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 1})
	voter := c.Nodes[0]
	learner := startLastingLearner(t, c)
	c.DropMessages(To(learner), OfType(raftpb.MsgApp))
	// The commit index of this write is on no disk.
	commitWrites(voter, 1)

	restartProcess(voter)
	c.RunUntil("the voter leads", voter.IsLeader)
	voter.HoldStage(stage.Log)
	c.RunUntil("the learner follows it", func() bool { return learner.GetStatus().Term == voter.GetStatus().Term })
	_, err := learner.ReadKeys("container").WaitForPage()
	require.Error(t, err)
}

func TestRemovedNodeDoesNotDisturbTheCluster(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 3})
	leader, removed := c.Nodes[0], c.Nodes[2]
	isolation := c.IsolateNodes(removed)
	require.NoError(t, leader.ChangeMembers(removed.GetRemoval()))
	c.RunFor(electionWindow)
	term := leader.GetStatus().Term

	isolation.Remove()
	c.RunUntil("it has learned of its removal", removed.IsRemoved)
	c.RunFor(electionWindow)
	require.Equal(t, term, commitWrites(leader, 1).Term)
}
