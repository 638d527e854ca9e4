package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// offerWindow outlasts a write through any node.
const offerWindow = 4 * siteRoundTrip

// startOfferCluster returns an idle cluster that node 1 leads. Node 1 keeps the leadership whatever messages it lacks.
func startOfferCluster(t *testing.T, config Config, nodeCounts ...int) (_ *Cluster, campaigns *Rule) {
	config.Sites = sitenet.NewTopology(nodeCounts, sitenet.Conditions{RoundTrip: siteRoundTrip})
	c := startLedCluster(t, config)
	c.Nodes[0].CommitRequests(NewRequest("", 0, Put("container", "old")))
	c.RunFor(2 * time.Second)
	return c, blockCampaigns(c, c.Nodes...)
}

func TestRemoteWriteTakesOneRoundTripFromClusterVersion3On(t *testing.T) {
	t.Parallel()
	for version, expectedCount := range map[ledger.ClusterVersion]int{ledger.ClusterVersion2: 2, ledger.ClusterVersion3: 1} {
		for _, nodeCounts := range [][]int{{2, 2, 1}, {1, 1, 1}} {
			c, _ := startOfferCluster(t, Config{ClusterVersion: version}, nodeCounts...)
			for _, node := range c.Nodes[nodeCounts[0]:] {
				start := c.GetTime()
				node.CommitRequests(NewRequest("", 0, Put("container", "new")))
				require.EqualValues(t, expectedCount, c.GetTime().Sub(start)/siteRoundTrip, "the round trips through %v in sites %v at cluster version %d", node, nodeCounts, version)
			}
			c.CheckInvariants()
		}
	}
}

func TestOfferWaitsForTheSyncOfEachCountedVoter(t *testing.T) {
	t.Parallel()
	for _, slowID := range []ledger.NodeID{1, 2, 5} {
		c, _ := startOfferCluster(t, Config{}, 2, 2, 1)
		c.DropMessages(To(c.Nodes[2:4]...), WithEntries())
		c.GetNode(slowID).HoldStage(stage.Log)
		submission := c.Nodes[4].SubmitRequests(NewRequest("", 0, Put("container", "new")))
		c.RunFor(offerWindow)
		require.False(t, submission.IsDone(), "a write was answered that two nodes have synced, without node %d", slowID)
		c.GetNode(slowID).ReleaseStage(stage.Log)
		require.Equal(t, transaction.Committed, submission.WaitForResult().Code)
		c.CheckInvariants()
	}
}

func TestLeaderAloneInItsSiteMakesNoOffer(t *testing.T) {
	t.Parallel()
	c, _ := startOfferCluster(t, Config{}, 1, 1, 1, 1, 1)
	c.DropMessages(To(c.Nodes[1:4]...), WithEntries())
	submission := c.Nodes[4].SubmitRequests(NewRequest("", 0, Put("container", "new")))
	c.RunFor(4 * offerWindow)
	require.False(t, submission.IsDone(), "a write was answered that two nodes have synced")
	c.CheckInvariants()
}

func TestSlowDiskOfTheEntryNodeDelaysNoAnswer(t *testing.T) {
	t.Parallel()
	c, _ := startOfferCluster(t, Config{}, 2, 2, 1)
	c.Nodes[4].HoldStage(stage.Log)
	submission := c.Nodes[4].SubmitRequests(NewRequest("", 0, Put("container", "new")))
	require.True(t, c.RunUntilOrTimeout(offerWindow, submission.IsDone))
	require.Equal(t, transaction.Committed, submission.Results[0].Code)
	c.CheckInvariants()
}

func TestReadSeesAWriteThatOnlyItsEntryNodeKnowsToBeCommitted(t *testing.T) {
	t.Parallel()
	for name, losesQueries := range map[string]bool{"read query": false, "Raft's ReadIndex": true} {
		for _, readerID := range []ledger.NodeID{1, 2, 3} {
			c, _ := startOfferCluster(t, Config{}, 2, 2, 1)
			if losesQueries {
				c.DropMessages(OfType(raftpb.MsgReadIndex), func(message *Message) bool { return len(message.Raft.Entries) == 0 })
			}
			c.DropMessages(To(c.Nodes[2:4]...), WithEntries())
			acknowledgements := c.HoldMessages(From(c.Nodes[4]), OfType(raftpb.MsgAppResp))
			c.Nodes[4].CommitRequests(NewRequest("", 0, Put("container", "new")))
			read := c.GetNode(readerID).ReadKeys("container")
			c.RunFor(2 * offerWindow)
			require.False(t, read.IsDone(), "node %d answered by %s before it had the write", readerID, name)

			acknowledgements.Remove()
			c.HealFaults()
			page, err := read.WaitForPage()
			require.NoError(t, err)
			require.Equal(t, "new", string(page.Items[0].Value))
			c.CheckInvariants()
		}
	}
}

func TestReadOutlastsTheLossOfAnOfferedEntry(t *testing.T) {
	t.Parallel()
	c, campaigns := startOfferCluster(t, Config{}, 2, 2, 1)
	leader, reader := c.Nodes[0], c.Nodes[2]
	c.DropMessages(From(leader), To(c.Nodes[2:]...), WithEntries())
	offers := c.WatchMessages(OfKind(cluster.CommitOfferMessage))
	// The next leader's log ends before the last of these entries.
	for range 2 {
		leader.SubmitRequests(NewRequest("", 0, Put("container", "lost")))
		c.RunFor(siteRoundTrip / 2)
	}
	require.True(t, offers.HasMatched())
	read := reader.ReadKeys("container")
	c.RunFor(2 * siteRoundTrip)
	require.False(t, read.IsDone())

	leader.CutPower()
	c.Nodes[1].CutPower()
	campaigns.Remove()
	page, err := read.WaitForPage()
	require.NoError(t, err, "the read that waited for a lost entry")
	require.Equal(t, "old", string(page.Items[0].Value))
	c.CheckInvariants()
}

func TestOfferCountsNoForgottenAcknowledgement(t *testing.T) {
	t.Parallel()
	c, campaigns := startOfferCluster(t, Config{}, 2, 2, 1)
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	oldDisk := nodeB.SaveDisk()
	c.DropMessages(From(nodeA), To(nodeC, nodeD))
	entryToE := c.HoldMessages(From(nodeA), To(nodeE), WithEntries())
	offers := c.WatchMessages(To(nodeE), OfKind(cluster.CommitOfferMessage))
	submission := nodeE.SubmitRequests(NewRequest("", 0, Put("container", "on A and E")))
	c.RunUntil("A has offered the write", offers.HasMatched)
	c.RunFor(siteRoundTrip)

	// The recovery query of B does not reach A, so its minimum vote position is below the write.
	c.DropMessages(From(nodeA, nodeB), To(nodeA, nodeB))
	rejoinWithDisk(c, nodeB, oldDisk)
	entryToE.Remove()
	c.RunFor(offerWindow)
	require.Equal(t, nodeA.ID, nodeE.GetStatus().LeaderID)
	require.False(t, submission.IsDone(), "a forgotten acknowledgement completed a majority")

	c.IsolateNodes(nodeA, nodeE)
	campaigns.Remove()
	c.ElectLeader(nodeC)
	commitWrites(nodeD, 1)
	c.CheckInvariants()
}

func TestOfferOfAnEarlierTermCommitsNothing(t *testing.T) {
	t.Parallel()
	c, campaigns := startOfferCluster(t, Config{}, 2, 2, 1)
	nodeA, nodeB, nodeC, _, nodeE := getFiveNodes(c)
	c.DropMessages(From(nodeA), To(c.Nodes[2:]...), WithEntries())
	offers := c.WatchMessages(To(nodeE), OfKind(cluster.CommitOfferMessage))
	request := NewRequest("terminal", 1, Put("container", "offered"))
	submission := nodeE.SubmitRequests(request)
	c.RunUntil("A has offered the write", offers.HasMatched)
	c.RunFor(siteRoundTrip)

	// The next leader puts another entry at the offered index.
	resubmissions := c.HoldMessages(From(nodeE), OfKind(cluster.RequestsMessage, cluster.RelayMessage))
	c.IsolateNodes(nodeA, nodeB)
	campaigns.Remove()
	c.ElectLeader(nodeC)
	commitWrites(nodeC, 2)
	require.False(t, submission.IsDone(), "the reply of a lost entry was released")
	resubmissions.Remove()
	require.Equal(t, nodeC.GetStatus().Term, submission.WaitForResult().ID.Term)
	c.CheckInvariants()
}

func TestHandoverIsNotOffered(t *testing.T) {
	t.Parallel()
	c, _ := startOfferCluster(t, Config{}, 1, 1)
	leader, removed := c.Nodes[0], c.Nodes[1]
	handovers := c.WatchMessages(WithEntries(), func(message *Message) bool { return message.Raft.Entries[0].GetType() == raftpb.EntryConfChange })
	change := leader.SubmitChange(removed.GetRemoval())
	c.RunUntil("the leader has sent the handover", handovers.HasMatched)
	acknowledgements := c.HoldMessages(From(removed), OfType(raftpb.MsgAppResp))
	c.RunFor(offerWindow)
	require.Less(t, uint64(removed.GetStatus().CommitIndex), handovers.Matched[0].Raft.Entries[0].GetIndex(), "the follower's commit index")
	acknowledgements.Remove()
	c.RunUntil("the removal is complete", change.IsDone)
	require.NoError(t, change.Err)
	c.CheckInvariants()
}
