package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
)

// submitWritesUntil submits a write through node every deliveryWindow until isMet.
func submitWritesUntil(node *Node, description string, isMet func() bool) (submissions []*Submission) {
	c := node.cluster
	c.reporter.Helper()
	var submitAt time.Time
	c.RunUntil(description, func() bool {
		if !c.GetTime().Before(submitAt) {
			submitAt = c.GetTime().Add(deliveryWindow)
			submissions = append(submissions, node.SubmitRequests(newHandoff(c)))
		}
		return isMet()
	})
	return submissions
}

func TestH18LateCompletionDoesNotActOnNextEpoch(t *testing.T) {
	for delayed := range stage.Count {
		t.Run(stageNames[delayed], func(t *testing.T) {
			config := Config{SnapshotInterval: 10}
			if delayed == stage.Backlog {
				config.WALCacheBytes = 1
			}
			c := startLedCluster(t, config)
			nodeA, nodeB, _, _, nodeE := getFiveNodes(c)
			if delayed == stage.Backlog {
				nodeE.KillProcess()
				commitWrites(nodeA, 3)
				nodeE.StartProcess()
			}
			before := nodeA.GetStatus()
			nodeA.HoldCompletions(delayed)
			submissions := submitWritesUntil(nodeA, "a completion is held", func() bool { return nodeA.CountPendingCompletions(delayed) > 0 })

			// A loses a speculative write to B's term, and then leads again.
			isolation := c.IsolateNodes(nodeA)
			submissions = append(submissions, nodeA.SubmitRequests(NewRequest("", 0, Put("container", "speculative"))))
			c.ElectLeader(nodeB)
			commitWrites(nodeB, 1)
			isolation.Remove()
			c.RunUntil("A follows B", func() bool { return nodeA.GetStatus().CommitIndex == nodeB.GetStatus().CommitIndex })
			c.RunFor(deliveryWindow)
			c.ElectLeader(nodeA)
			require.GreaterOrEqual(t, nodeA.GetStatus().RollbackEpoch, before.RollbackEpoch+2)
			submissions = append(submissions, nodeA.SubmitRequests(newHandoff(c)))
			c.RunFor(deliveryWindow)

			nodeA.ReleaseCompletions(delayed)

			for _, submission := range submissions {
				require.Equal(t, transaction.Committed, submission.WaitForResult().Code)
			}
			c.CheckInvariants()
		})
	}
}

func TestH29OneNodeLeadsOneTermOnce(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA := c.Nodes[0]
	term := nodeA.GetStatus().Term + 1
	blockCampaigns(c, c.GetOtherNodes(nodeA)...)
	// An entry of the new term on a peer would make it refuse the second campaign.
	entries := c.DropMessages(OfType(raftpb.MsgApp))
	voteRequests := c.WatchMessages(OfType(raftpb.MsgVote))

	restartProcess(nodeA)
	nodeA.HoldStage(stage.Log)
	c.RunUntil("A campaigns in a term that is not on its disk", func() bool { return nodeA.GetStatus().Term == term })
	c.RunFor(deliveryWindow)
	require.Positive(t, nodeA.CountPendingTasks(stage.Log))
	earlyRequestCount := len(voteRequests.Matched)

	restartProcess(nodeA)
	require.Equal(t, term-1, nodeA.GetStatus().Term)
	c.ElectLeader(nodeA)

	require.Equal(t, term, nodeA.GetStatus().Term)
	require.Zero(t, earlyRequestCount)
	entries.Remove()
	c.CheckInvariants()
}

func TestH30NodeWithLostDiskElectsNoLeader(t *testing.T) {
	for name, loseDisk := range map[string]func(node *Node, oldDisk *memdisk.Disk){
		"empty_disk":              func(node *Node, _ *memdisk.Disk) { node.WipeDisk() },
		"empty_disk_after_reboot": func(node *Node, _ *memdisk.Disk) { rebootWithDisk(node, memdisk.New()) },
		"old_disk":                (*Node).RestoreDisk,
		"old_disk_after_reboot":   rebootWithDisk,
	} {
		t.Run(name, func(t *testing.T) {
			c := startLedCluster(t, Config{})
			nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
			oldDisk := nodeC.SaveDisk()
			id, isolation := commitOnMajority(c, "on A, B and C")

			c.IsolateNodes(nodeA, nodeB)
			loseDisk(nodeC, oldDisk)
			nodeC.StartProcess()
			isolation.Remove()

			requireNoLeader(t, c, nodeC, nodeD, nodeE)
			for _, node := range []*Node{nodeC, nodeD, nodeE} {
				require.Equal(t, transaction.StatusUnknown, node.GetTransactionStatus(id))
			}
			requireRecovering(t, nodeC, "waiting for nodes [1 2]")
			requireWriteSurvives(t, c, id)
		})
	}
}

// An accepted write leaves the forwarder, so only the sequencer's limit bounds the speculative state.
func TestH32IsolatedLeaderHoldsBoundedMemoryAndStepsDown(t *testing.T) {
	t.Run("small", func(t *testing.T) { checkIsolatedLeaderMemory(t, 15<<10, 2560, 80*time.Microsecond) })
	t.Run("bulk", func(t *testing.T) { checkIsolatedLeaderMemory(t, 256<<10, 512, 400*time.Microsecond) })
}

func checkIsolatedLeaderMemory(t *testing.T, valueBytes, offeredCount int, interval time.Duration) {
	// The sequencer's 32 MiB and one batch. Package admission bounds the held requests.
	maxAcceptedCount := 33 << 20 / valueBytes
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 1 << 20})
	nodeA, nodeB := c.Nodes[0], c.Nodes[1]
	// A's peers still answer its route queries. Otherwise it would refuse requests before it reaches the limit.
	c.DropMessages(Across(nodeA), OfKind(cluster.RaftMessage, cluster.RelayMessage))

	request := NewRequest("terminal", 0, Put("container", strings.Repeat("v", valueBytes)))
	counts := map[transaction.ResultCode]int{}
	countResult := func(submission *Submission) { counts[submission.Results[0].Code]++ }
	for range offeredCount {
		request.Number++
		nodeA.SubmitWithOptions(SubmitOptions{WaitAccepted: true, OnDone: countResult}, request)
		c.RunFor(interval)
	}
	c.RunFor(deliveryWindow)

	require.True(t, nodeA.IsLeader())
	require.LessOrEqual(t, counts[transaction.Accepted], maxAcceptedCount, "speculative writes")
	require.Equal(t, offeredCount, counts[transaction.Accepted]+nodeA.GetStatus().HeldRequests)

	c.RunUntil("A has stepped down and answered every request", func() bool { return !nodeA.IsLeader() && nodeA.GetStatus().HeldRequests == 0 })
	c.ElectLeader(nodeB)
	commitWrites(nodeB, 1)
	c.CheckInvariants()
	require.Zero(t, counts[transaction.Committed])
}

func TestH32LeaderWithStalledDiskStepsDown(t *testing.T) {
	for _, stalled := range []stage.Stage{stage.Log, stage.Apply, stage.Flush} {
		t.Run(stageNames[stalled], func(t *testing.T) {
			c := startLedCluster(t, Config{SnapshotInterval: 10})
			nodeA, nodeB, _, _, _ := getFiveNodes(c)

			nodeA.HoldStage(stalled)
			submissions := submitWritesUntil(nodeB, "another node leads", func() bool { return !slices.Contains([]*Node{nil, nodeA}, c.GetLeader()) })

			require.Positive(t, nodeA.CountPendingTasks(stalled))
			require.Zero(t, c.Coverage["log: leader is silent"], "the heartbeats of A stopped")
			for index, submission := range submissions {
				require.Equal(t, transaction.Committed, submission.WaitForResult().Code, "submission %d", index)
			}
			require.False(t, nodeA.IsLeader())
			c.CheckInvariants()
		})
	}
}
