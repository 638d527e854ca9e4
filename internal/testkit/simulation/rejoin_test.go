package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/ledger"
)

func TestTwoOldDisksAtOnceElectNoLeader(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	oldDiskB, oldDiskC := nodeB.SaveDisk(), nodeC.SaveDisk()
	id, isolation := commitOnMajority(c, "on A, B and C")

	c.IsolateNodes(nodeA)
	rebootWithDisk(nodeB, oldDiskB)
	rebootWithDisk(nodeC, oldDiskC)
	isolation.Remove()

	requireNoLeader(t, c, nodeB, nodeC, nodeD, nodeE)
	requireRecovering(t, nodeB, "waiting for nodes [1]")
	requireRecovering(t, nodeC, "waiting for nodes [1]")
	requireWriteSurvives(t, c, id)
}

func TestTwoOldDisksInTurnElectNoLeader(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	oldDiskB, oldDiskC := nodeB.SaveDisk(), nodeC.SaveDisk()
	id, isolation := commitOnMajority(c, "on A, B and C")
	c.IsolateNodes(nodeA)
	campaigns := blockCampaigns(c, c.Nodes...)
	isolation.Remove()

	// B learns its minimum vote position from C's log. C can learn it only from B's minimum vote position.
	rejoinWithDisk(c, nodeB, oldDiskB)
	rejoinWithDisk(c, nodeC, oldDiskC)
	campaigns.Remove()

	requireNoLeader(t, c, nodeB, nodeC, nodeD, nodeE)
	requireRecovering(t, nodeB, "must reach")
	requireRecovering(t, nodeC, "must reach")
	requireWriteSurvives(t, c, id)
}

// The holders of the write answer probes and log requests, but take no part in Raft.
func TestNodeBelowMinVotePositionLeadsOnceItHasCopiedTheLog(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, _, _ := getFiveNodes(c)
	oldDisk := nodeC.SaveDisk()
	id, isolation := commitOnMajority(c, "on A, B and C")
	c.DropMessages(Across(nodeA, nodeB), OfKind(cluster.RaftMessage))
	isolation.Remove()

	rejoinWithDisk(c, nodeC, oldDisk)

	c.RunUntil("node C leads", nodeC.IsLeader)
	requireWriteSurvives(t, c, id)
}

// The holders of the write answer probes, but send no entries and take no part in Raft.
func TestNodeBelowMinVotePositionNeitherVotesNorCampaigns(t *testing.T) {
	for name, candidateID := range map[string]ledger.NodeID{"campaign": 3, "vote": 4} {
		t.Run(name, func(t *testing.T) {
			c := startLedCluster(t, Config{})
			nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
			oldDisk := nodeC.SaveDisk()
			id, isolation := commitOnMajority(c, "on A, B and C")
			c.DropMessages(Across(nodeA, nodeB), OfKind(cluster.RaftMessage, cluster.LogEntriesMessage))
			blockCampaigns(c, c.GetOtherNodes(c.GetNode(candidateID))...)
			isolation.Remove()

			rejoinWithDisk(c, nodeC, oldDisk)

			requireNoLeader(t, c, nodeC, nodeD, nodeE)
			requireRecovering(t, nodeC, "must reach")
			requireWriteSurvives(t, c, id)
		})
	}
}

func TestNodeBelowMinVotePositionRecoversOnlyOnceTheMinVotePositionIsSynced(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, _, nodeC, _, _ := getFiveNodes(c)
	oldDisk := nodeC.SaveDisk()
	id := commitWrites(nodeA, 1)
	c.RunFor(deliveryWindow)
	appends := c.DropMessages(To(nodeC), OfType(raftpb.MsgApp))
	rejoinWithDisk(c, nodeC, oldDisk)
	appends.Remove()
	c.RunUntil("node C has the minimum vote position in memory", func() bool { return nodeC.GetStatus().CommitIndex == nodeA.GetStatus().CommitIndex })
	nodeC.HoldStage(stage.Log)
	c.RunFor(deliveryWindow)

	requireRecovering(t, nodeC, "must reach")
	nodeC.ReleaseStage(stage.Log)
	c.WaitUntilReady(c.Nodes...)
	requireWriteSurvives(t, c, id)
}

func TestWritesResumeWhenOneOfThreeKilledNodesRestarts(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, _ := getFiveNodes(c)
	id, isolation := commitOnMajority(c, "on A, B and C")
	for _, node := range []*Node{nodeA, nodeB, nodeC} {
		node.KillProcess()
	}
	isolation.Remove()
	require.NotEqual(t, transaction.Committed, nodeD.SubmitRequests(NewRequest("", 0, Put("minority", "value"))).WaitForResult().Code)

	nodeC.StartProcess()

	require.Equal(t, nodeC, c.WaitUntilReady(c.GetOtherNodes(nodeA, nodeB)...))
	nodeD.CommitRequests(NewRequest("", 0, IfID("container", id), Put("container", "on C, D and E")))
	requireWriteSurvives(t, c, id)
}

func TestWritesResumeWhenThreeOfFiveKilledNodesRestart(t *testing.T) {
	c := startLedCluster(t, Config{})
	id, isolation := commitOnMajority(c, "on A, B and C")
	for _, node := range c.Nodes {
		node.KillProcess()
	}
	isolation.Remove()

	restarted := c.Nodes[2:]
	for _, node := range restarted {
		node.StartProcess()
	}

	c.WaitUntilReady(restarted...).CommitRequests(NewRequest("", 0, IfID("container", id), Put("container", "on C, D and E")))
	requireWriteSurvives(t, c, id)
}

func TestPowerLossOnAllFiveLosesNoAcknowledgedWrite(t *testing.T) {
	for seed, survivalProbability := range []float64{0, 0.3, 0.6, 0.9} {
		t.Run(fmt.Sprintf("survival_probability=%v", survivalProbability), func(t *testing.T) {
			c := startLedCluster(t, Config{Seed: uint64(seed), SnapshotInterval: 20, UnsyncedSurvivalProbability: survivalProbability})
			id := commitWrites(c.Nodes[0], 30)
			inFlight := c.Nodes[1].SubmitRequests(NewRequest("", 0, Put("container", "in flight")))
			c.RunUntil("the next write is being replicated", c.WatchMessages(WithEntries()).HasMatched)
			require.False(t, inFlight.IsDone())

			for _, node := range c.Nodes {
				node.CutPower()
			}
			// No node can verify that its disk is current, so each needs the reports of all others.
			for _, node := range c.Nodes[:4] {
				node.StartProcess()
			}

			requireNoLeader(t, c, c.Nodes...)
			requireRecovering(t, c.Nodes[0], "waiting for nodes [5]")
			requireWriteSurvives(t, c, id)
		})
	}
}

// The replacement disk has had fewer writes, so the WAL sequence of the first disk is higher.
func TestSyncMarkerExposesReplacedDisk(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	commitWrites(nodeA, 50)
	firstDisk := nodeC.SaveDisk()
	rejoinWithDisk(c, nodeC, memdisk.New())
	c.WaitUntilReady()
	id, isolation := commitOnMajority(c, "on A, B and C")

	c.IsolateNodes(nodeA, nodeB)
	nodeC.RestoreDisk(firstDisk)
	nodeC.StartProcess()
	require.Equal(t, cluster.RoleRecovering, nodeC.GetStatus().Role, "role on the replaced disk")
	isolation.Remove()

	requireNoLeader(t, c, nodeC, nodeD, nodeE)
	requireWriteSurvives(t, c, id)
}

// Without a write at each start, two copies of a disk would hold different writes under one WAL sequence.
func TestSyncMarkerExposesDiskOfAbandonedHistory(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	currentDisk := nodeC.SaveDisk()
	// C syncs one entry, and crashes before it updates the sync marker.
	nodeC.CrashAtOperation(1, syncMarkerPath, nodeC.KillProcess)
	commitWrites(nodeA, 1)
	c.WaitUntilReady(nodeA, nodeB, nodeD, nodeE)
	require.False(t, nodeC.IsRunning())
	abandonedDisk := nodeC.SaveDisk()

	// C promised nothing after currentDisk, so it rightly restarts without a recovery query.
	// It then receives that entry and the next in one write.
	isolation := c.IsolateNodes(nodeD, nodeE)
	submission := nodeA.SubmitRequests(NewRequest("", 0, Put("container", "on A, B and C")))
	c.RunFor(deliveryWindow)
	nodeC.RestoreDisk(currentDisk)
	nodeC.StartProcess()
	require.Equal(t, cluster.RoleFollower, nodeC.GetStatus().Role)
	result := submission.WaitForResult()
	require.Equal(t, transaction.Committed, result.Code)

	nodeC.RestoreDisk(abandonedDisk)
	c.IsolateNodes(nodeA, nodeB)
	isolation.Remove()
	nodeC.StartProcess()

	requireNoLeader(t, c, nodeC, nodeD, nodeE)
	requireRecovering(t, nodeC, "waiting for nodes [1 2]")
	requireWriteSurvives(t, c, result.ID)
}

func TestCrashDuringStartKeepsDiskCurrent(t *testing.T) {
	c := startLedCluster(t, Config{})
	node := c.Nodes[2]
	node.KillProcess()
	for operationNumber := 1; !node.IsRunning(); operationNumber++ {
		node.CrashAtOperation(operationNumber, "/", node.KillProcess)
		node.StartProcess()
	}
	require.Positive(t, c.Coverage["crash before a write"])
	require.Equal(t, cluster.RoleFollower, node.GetStatus().Role, "role after the interrupted starts")
	c.CheckInvariants()
}

func TestFirstStartNeedsEveryMember(t *testing.T) {
	c := NewCluster(t, Config{})
	c.Nodes[4].KillProcess()

	requireNoLeader(t, c, c.Nodes...)
	requireRecovering(t, c.Nodes[0], "waiting for nodes [5]")
	c.CheckInvariants()
}

func TestMajorityOfEmptyDisksElectsNoLeader(t *testing.T) {
	for _, emptyCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("empty_count=%d", emptyCount), func(t *testing.T) {
			c := startLedCluster(t, Config{})
			id, isolation := commitOnMajority(c, "on A, B and C")
			unmounted := make([]*memdisk.Disk, emptyCount)
			for index, node := range c.Nodes[:emptyCount] {
				unmounted[index] = node.SaveDisk()
				rebootWithDisk(node, memdisk.New())
			}
			isolation.Remove()

			requireNoLeader(t, c, c.Nodes...)
			requireRecovering(t, c.Nodes[0], fmt.Sprintf("%d of 5 nodes have an empty, outdated or damaged disk", emptyCount))
			for index, disk := range unmounted {
				rebootWithDisk(c.Nodes[index], disk)
			}
			requireWriteSurvives(t, c, id)
		})
	}
}

func TestForceRejoinEndsWaitForMissingPeers(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	id := commitWrites(nodeA, 1)
	c.WaitUntilReady()
	nodeA.KillProcess()
	nodeB.KillProcess()
	rebootWithDisk(nodeC, nodeC.SaveDisk())
	requireNoLeader(t, c, nodeC, nodeD, nodeE)
	requireRecovering(t, nodeC, "waiting for nodes [1 2]")

	nodeC.ForceRejoin()

	commitWrites(c.WaitUntilReady(nodeC, nodeD, nodeE), 1)
	requireWriteSurvives(t, c, id)
}
