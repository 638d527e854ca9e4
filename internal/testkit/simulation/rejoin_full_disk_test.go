package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
)

func TestRandomFullDisks(t *testing.T) {
	checkSeeds(t, max(*seedCount/4, 1), RunFullDiskSeed)
}

func TestPeersCopyTheLongestLogFromAClosedReplica(t *testing.T) {
	t.Parallel()
	for _, hasReserve := range []bool{true, false} {
		t.Run(fmt.Sprint("reserve ", hasReserve), func(t *testing.T) {
			c := startLedCluster(t, Config{WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
			nodeA, nodeB, nodeC, _, _ := getFiveNodes(c)
			oldDiskB, oldDiskC := nodeB.SaveDisk(), nodeC.SaveDisk()
			// The entries need several messages, and the last is committed although only node A holds it.
			isolation := c.IsolateNodes(c.Nodes[3:]...)
			for range 6 {
				nodeA.CommitRequests(NewRequest("", 0, Put("document", strings.Repeat("v", 400<<10))))
			}
			id := commitWrites(nodeA, 1)
			rebootSite(c)
			isolation.Remove()
			nodeB.RestoreDisk(oldDiskB)
			nodeC.RestoreDisk(oldDiskC)
			nodeA.StartWithFullDisk(hasReserve)
			for _, node := range c.Nodes {
				node.StartProcess()
			}
			require.True(t, c.RunUntilOrTimeout(WaitTimeout, func() bool { return c.GetLeader() != nil }), "no leader is elected")
			commitWrites(c.WaitUntilReady(c.Nodes[1:]...), 1)
			requireWriteSurvives(t, c, id)
		})
	}
}

func TestPeersCopyTheLongestLogFromALearner(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3})
	nodeA, nodeB, nodeC := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	learner := addLearner(t, c, nodeA)
	c.RunFor(time.Second)
	loss := c.DropMessages(To(nodeB, nodeC), func(message *Message) bool {
		return slices.ContainsFunc(message.Raft.GetEntries(), func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal })
	})
	learner.StartProcess()
	c.RunUntil("the learner has logged its promotion", func() bool {
		return slices.Contains(slices.Concat(learner.knownMembership.GetVoterSets()...), learner.ID)
	})
	c.RunFor(deliveryWindow)
	rebootSite(c, nodeB, nodeC, learner)
	loss.Remove()
	requireNoLeader(t, c, nodeB, nodeC, learner)

	require.NoError(t, nodeB.ConfirmDisks())
	require.True(t, c.RunUntilOrTimeout(WaitTimeout, func() bool { return c.GetLeader() != nil }), "no leader is elected")
	requireWriteSurvives(t, c, commitWrites(c.WaitUntilReady(nodeB, nodeC, learner), 1))
}

func TestPeersCopyTheLongestLogFromAPartlyConnectedNode(t *testing.T) {
	t.Parallel()
	for _, isRecovering := range []bool{false, true} {
		t.Run(fmt.Sprint("recovering ", isRecovering), func(t *testing.T) {
			c := startLedCluster(t, Config{})
			nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
			id := commitWrites(nodeA, 1)
			campaigns := blockCampaigns(c, c.Nodes...)
			extendLogAlone(c, nodeA)
			nodeB.CutPower()
			nodeC.CutPower()
			isolation := c.IsolateNodes(nodeA)
			c.RunUntil("node A has stepped down", func() bool { return nodeA.GetStatus().Role != cluster.RoleLeader })
			isolation.Remove()
			if isRecovering {
				nodeA.CutPower()
				nodeA.StartProcess()
			}
			probes := c.DropMessages(From(nodeA), OfKind(cluster.ProbeMessage))
			copies := c.DropMessages(OfKind(cluster.LogRequestMessage))
			nodeB.StartProcess()
			nodeC.StartProcess()
			c.RunUntil("nodes B and C have rejoined", func() bool {
				return nodeB.GetStatus().Rejoin == cluster.RejoinJoined && nodeC.GetStatus().Rejoin == cluster.RejoinJoined
			})
			cut := c.DropMessages(From(nodeA), To(nodeC, nodeD, nodeE))
			for _, rule := range []*Rule{probes, copies, campaigns} {
				rule.Remove()
			}
			require.True(t, c.RunUntilOrTimeout(WaitTimeout, func() bool { return c.GetLeader() != nil }), "no leader is elected")
			cut.Remove()
			requireWriteSurvives(t, c, id)
		})
	}
}

func TestCopyThatReplacesEntriesEndsTheTerm(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3})
	nodeA, nodeB, nodeC := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	// Node A appends alone in its term, and node B in the next.
	loss := c.DropMessages(OfType(raftpb.MsgApp))
	extendLogAlone(c, nodeA)
	nodeA.KillProcess()
	c.ElectLeader(nodeB)
	c.RunFor(deliveryWindow)
	term := nodeB.GetStatus().Term
	rebootSite(c)
	loss.Remove()
	c.DropMessages(To(nodeC), OfKind(cluster.LogEntriesMessage))
	campaigns := blockCampaigns(c, nodeA)
	nodeB.StartWithFullDisk(true)
	nodeA.StartProcess()
	nodeC.StartProcess()
	c.RunUntil("node A has replaced its entries", func() bool { return nodeA.GetReplica().DescribeRejoin().LogEnd.Term == term })
	require.Greater(t, nodeA.GetStatus().Term, term, "the term after the copy")
	campaigns.Remove()
	commitWrites(c.WaitUntilReady(nodeA, nodeC), 1)
	c.CheckInvariants()
}

func TestNodeThatStoresNoRegistrationCountsAsLostAndQueriesItsPeers(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3})
	nodeA, nodeB, nodeC := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	id := commitWrites(nodeA, 1)
	nodeC.KillProcess()
	nodeC.StartWithFullDisk(false)
	nodeB.CutPower()
	nodeB.StartProcess()
	commitWrites(c.WaitUntilReady(nodeA, nodeB), 1)

	nodeB.WipeDisk()
	nodeB.StartProcess()
	c.RunFor(time.Second)
	requireRecovering(t, nodeB, "2 of 3 nodes have an empty")
	nodeC.CutPower()
	nodeC.StartProcess()
	require.Equal(t, cluster.RejoinWaiting, nodeC.GetStatus().Rejoin, "the state after the answers")
	requireWriteSurvives(t, c, id)
}

func TestReadOnlyNodeKeepsARegistrationInItsSyncMarker(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	id := commitWrites(nodeA, 1)
	var registered, reported rejoin.Incarnation
	c.WatchMessages(From(nodeC), OfKind(cluster.ReportMessage), func(message *Message) bool {
		report, err := rejoin.DecodeReport(message.payload[1:])
		require.NoError(t, err)
		reported = report.Incarnations[nodeE.ID]
		return true
	})
	c.WatchMessages(From(nodeE), To(nodeC), OfKind(cluster.ProbeMessage), func(message *Message) bool {
		probe, err := rejoin.DecodeProbe(message.payload[1:])
		require.NoError(t, err)
		registered = max(registered, probe.Incarnation)
		return true
	})
	nodeC.KillProcess()
	nodeC.StartWithFullDisk(false)
	nodeE.CutPower()
	nodeE.StartProcess()
	c.WaitUntilReady(nodeA, nodeB, nodeD, nodeE)
	c.RunFor(deliveryWindow)
	require.Greater(t, registered, rejoin.Incarnation(1))

	// Node C can learn the incarnation from no peer.
	nodeD.KillProcess()
	nodeE.CutPower()
	isolation := c.IsolateNodes(nodeA, nodeB)
	for range 2 {
		restartProcess(nodeC)
		c.RunFor(time.Second)
		require.Equal(t, cluster.RejoinJoined, nodeC.GetStatus().Rejoin, "the state after a restart")
	}
	reported = 0
	nodeE.StartProcess()
	c.RunFor(time.Second)
	require.Equal(t, registered, reported, "the incarnation of node E")
	isolation.Remove()
	commitWrites(c.WaitUntilReady(nodeA, nodeB, nodeC), 1)
	requireWriteSurvives(t, c, id)
}

func TestReadOnlyAnswerWithoutRegistrationKeepsTheSyncMarker(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	id := commitWrites(nodeA, 1)
	nodeC.KillProcess()
	nodeC.StartWithFullDisk(false)
	nodeD.KillProcess()
	nodeE.CutPower()
	nodeE.StartProcess()
	c.RunFor(time.Second)
	requireRecovering(t, nodeE, "waiting for nodes")
	restartProcess(nodeC)
	commitWrites(c.WaitUntilReady(nodeA, nodeB, nodeC), 1)
	requireWriteSurvives(t, c, id)
}
