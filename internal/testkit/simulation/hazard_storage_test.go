package simulation

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/ledger"
)

const walDirectory = DataDirectory + "/" + datadir.WALDirectoryName

// trimmingConfig flushes every ten versions, and trims the WAL even past a node that lags.
var trimmingConfig = Config{ChunkSizeBytes: 1 << 10, SnapshotInterval: 10, WALSegmentBytes: 16 << 10, WALRetentionBytes: 1}

// findFiles returns the paths of the files under directory that contain text.
func findFiles(t *testing.T, node *Node, directory, text string) (paths []string) {
	t.Helper()
	names, err := node.GetDisk().List(directory)
	require.NoError(t, err)
	for _, name := range names {
		filePath := path.Join(directory, name)
		if bytes.Contains(readFile(t, node, filePath), []byte(text)) {
			paths = append(paths, filePath)
		}
		paths = append(paths, findFiles(t, node, filePath, text)...)
	}
	return paths
}

func readFile(t *testing.T, node *Node, filePath string) []byte {
	t.Helper()
	content, err := node.GetDisk().ReadFile(filePath)
	require.NoError(t, err)
	return content
}

func rebootAllNodes(c *Cluster) {
	for _, node := range c.Nodes {
		node.CutPower()
	}
	for _, node := range c.Nodes {
		node.StartProcess()
	}
}

// CheckInvariants compares every chunk and manifest with a recomputation from the records.
func TestH17BoundariesIgnoreBatchingRestartsAndLocalOptions(t *testing.T) {
	const roundCount, writesPerRound = 6, 9
	c := startLedCluster(t, Config{ChunkSizeBytes: 1 << 10, SnapshotInterval: 13})
	_, _, _, restarting, lagging := getFiveNodes(c)
	// One node applies the whole log at once. One restarts with other WAL options. Three lead in turn.
	isolation, startID := c.IsolateNodes(lagging), lagging.GetStatus().Committed
	for round := range roundCount {
		leader := c.Nodes[round%3]
		c.ElectLeader(leader)
		commitWrites(leader, writesPerRound)
		leader.CommitRequests(newHandoff(c), newHandoff(c), newHandoff(c))
		c.WaitUntilReady(c.GetOtherNodes(lagging)...)
		c.config.WALCacheBytes, c.config.WALSegmentBytes = 1<<(4*round), 8<<(10+round)
		restartProcess(restarting)
	}
	require.Equal(t, startID, lagging.GetStatus().Committed)
	isolation.Remove()

	c.CheckInvariants()
	require.Greater(t, c.Coverage["sealed chunk"], roundCount)
	require.GreaterOrEqual(t, c.Coverage["snapshot point"], roundCount-1)
}

// The cluster has one node, so that no peer can hide a loss.
func TestH24CrashAtEveryDiskOperationLosesAndRepeatsNothing(t *testing.T) {
	const writeCount = 12
	for name, crash := range map[string]func(*Node){"kill": (*Node).KillProcess, "power_loss": (*Node).CutPower} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := trimmingConfig
			config.NodeCount, config.SnapshotInterval, config.UnsyncedSurvivalProbability = 1, 8, 0.5
			threeVersionCount := 0
			for config.Seed = 1; ; config.Seed++ {
				c := startLedCluster(t, config)
				node := c.Nodes[0]
				node.CrashAtOperation(int(config.Seed), "/", func() { crash(node) })
				for range writeCount {
					node.SubmitRequests(newHandoff(c))
					c.RunFor(deliveryWindow / 4)
				}
				if c.RunFor(deliveryWindow); node.IsRunning() {
					break
				}

				node.StartProcess()
				storeVersion, ledgerVersion := node.GetStatus().Committed.Version, node.GetReplica().GetChunks().GetLastID().Version
				if walVersion := c.WaitUntilReady().GetStatus().Committed.Version; storeVersion < ledgerVersion && ledgerVersion < walVersion {
					threeVersionCount++
				}
				c.CheckInvariants()
				c.closeProcesses()
			}
			require.Positive(t, threeVersionCount, "crashes that left the store, the ledger and the WAL at three versions")
		})
	}
}

func TestH25PowerLossAfterTrimLosesNothing(t *testing.T) {
	const marker = "first write"
	for name, isFlushHeld := range map[string]bool{"flush_durable": false, "flush_pending": true} {
		t.Run(name, func(t *testing.T) {
			// Sealing a chunk would sync the ledger too.
			config := trimmingConfig
			config.NodeCount, config.ChunkSizeBytes = 3, 1<<20
			c := startLedCluster(t, config)
			leader := c.Nodes[0]
			if isFlushHeld {
				for _, node := range c.Nodes {
					node.HoldStage(stage.Flush)
				}
			}
			leader.CommitRequests(NewRequest("", 0, Put("first", marker)))
			// Two flushes follow. The marker leaves the WAL when its trimmed segment is reused.
			id := commitWrites(leader, 24)
			c.RunFor(deliveryWindow)
			for _, node := range c.Nodes {
				require.Equal(t, isFlushHeld, node.CountPendingTasks(stage.Flush) > 0)
				require.True(t, isFlushHeld || len(findFiles(t, node, walDirectory, marker)) == 0, "%v has not trimmed its WAL", node)
			}

			rebootAllNodes(c)

			require.Zero(t, c.Coverage["replica behind the WAL"], "the WAL was trimmed past the durable ledger or store")
			requireWriteSurvives(t, c, id)
		})
	}
}

func TestLaggingFollowerIsServedOutsideLoop(t *testing.T) {
	c := startLedCluster(t, Config{NodeCount: 3, WALCacheBytes: 1})
	leader, follower := c.Nodes[0], c.Nodes[2]
	follower.KillProcess()
	missedID := commitWrites(leader, 10)
	hasCaughtUp := func() bool { return follower.GetReplica().GetStatus().Committed.Version >= missedID.Version }

	// Maintenance stays held, as by a slow disk on which the growing WAL needs new segments.
	leader.HoldStage(stage.Maintenance)
	leader.HoldStage(stage.Backlog)
	follower.StartProcess()
	require.False(t, c.RunUntilOrTimeout(10*deliveryWindow, hasCaughtUp), "the leader read its WAL on the loop")
	require.Equal(t, missedID.Term, commitWrites(leader, 1).Term)

	leader.ReleaseStage(stage.Backlog)
	c.RunUntil("the follower has caught up", hasCaughtUp)
	leader.ReleaseStage(stage.Maintenance)
	requireWriteSurvives(t, c, missedID)
}

func TestWriteIsAcknowledgedOnlyAfterMajoritySync(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, _, nodeC, nodeD, nodeE := getFiveNodes(c)
	for _, node := range []*Node{nodeC, nodeD, nodeE} {
		node.HoldStage(stage.Log)
	}
	submission := nodeA.SubmitRequests(newHandoff(c))
	require.False(t, c.RunUntilOrTimeout(10*deliveryWindow, submission.IsDone), "a write was answered after two syncs of five")
	require.Positive(t, nodeC.CountPendingTasks(stage.Log))

	nodeC.ReleaseStage(stage.Log)
	result := submission.WaitForResult()
	require.Equal(t, transaction.Committed, result.Code)
	rebootAllNodes(c)
	requireWriteSurvives(t, c, result.ID)
}

// Package catchup crashes a transfer at every operation. This test samples them with a replica around it.
func TestH26InterruptedCatchUpDuringApplyBacklogConverges(t *testing.T) {
	const operationStride = 13
	config := trimmingConfig
	config.NodeCount, config.UnsyncedSurvivalProbability = 3, 0.5
	crashCount := 0
	for config.Seed = 1; ; config.Seed += operationStride {
		c := startLedCluster(t, config)
		leader, follower := c.Nodes[0], c.Nodes[2]
		// The follower has committed entries to apply, and a client whose reply is lost.
		follower.HoldStage(stage.Apply)
		replies := c.DropMessages(To(follower), OfKind(cluster.RepliesMessage))
		request := NewRequest("terminal", 1, IfAbsent("waiter"), Put("waiter", "value"))
		waiter := follower.SubmitRequests(request)
		c.RunUntil("an apply is queued", func() bool { return replies.HasMatched() && follower.CountPendingTasks(stage.Apply) > 0 })
		isolation := c.IsolateNodes(follower)
		commitWrites(leader, 25)
		isolation.Remove()

		c.RunUntil("the follower is behind the WAL", func() bool { return c.Coverage["replica behind the WAL"] > 0 })
		follower.CrashAtOperation(int(config.Seed), DataDirectory, follower.CutPower)
		c.RunUntil("the catch-up has ended", func() bool { return !follower.IsRunning() || follower.GetReplica() != nil })
		isInterrupted := !follower.IsRunning()
		require.Equal(t, transaction.QuorumLost, waiter.WaitForResult().Code)

		c.HealFaults()
		c.WaitUntilReady()
		require.Equal(t, c.Checker.GetEntry([]byte("waiter")).ID, follower.CommitRequests(request))
		c.CheckInvariants()
		c.closeProcesses()
		if !isInterrupted {
			break
		}
		crashCount++
	}
	require.Greater(t, crashCount, 2)
}

func TestH27CatchUpToSnapshotInsideChunkGivesIdenticalFiles(t *testing.T) {
	offsets := map[ledger.Version]bool{}
	for _, writeCount := range []int{20, 31, 42, 53} {
		config := trimmingConfig
		config.NodeCount, config.ChunkSizeBytes = 3, 2<<10
		c := startLedCluster(t, config)
		leader, receiver := c.Nodes[0], c.Nodes[2]
		commitWrites(leader, writeCount)

		rebootWithDisk(receiver, memdisk.New())
		c.RunUntil("the receiver has caught up", func() bool { return c.Coverage["catch-up"] > 0 })
		sealed := receiver.GetReplica().GetChunks().ListSealedChunks()
		require.NotEmpty(t, sealed)
		offsets[receiver.GetStatus().Committed.Version-sealed[len(sealed)-1].LastVersion] = true

		// The receiver computes the next boundaries and roots from the state that it copied.
		commitWrites(leader, 20)
		c.CheckInvariants()
	}
	delete(offsets, 0)
	require.Greater(t, len(offsets), 1, "distinct offsets of the snapshot in its chunk")
}

func TestH28SnapshotHoldsExactlyItsVersion(t *testing.T) {
	const snapshotInterval = 10
	c := startLedCluster(t, Config{SnapshotInterval: snapshotInterval})
	leader := c.Nodes[0]
	// One group spans two snapshot points, and the store is past both before either is written.
	leader.HoldStage(stage.Flush)
	var requests []transaction.Request
	for index := range 2*snapshotInterval + 3 {
		requests = append(requests, NewRequest("", 0, Put("container", fmt.Sprint(index)), Put(fmt.Sprint("event/", index), "value"), Delete(fmt.Sprint("event/", index-2))))
	}
	id := leader.CommitRequests(requests...)
	c.RunUntil("the leader has applied the group", func() bool { return leader.GetStatus().Committed.Version >= id.Version })
	require.Empty(t, leader.listSnapshotFiles().Manifests)

	leader.ReleaseStage(stage.Flush)
	expected := []ledger.Version{snapshotInterval, 2 * snapshotInterval}
	c.RunUntil("both snapshots exist", func() bool { return slices.Equal(leader.listSnapshotFiles().Manifests, expected) })

	for _, version := range expected {
		require.NoError(t, leader.checkRestoredSnapshot(version))
	}
	c.CheckInvariants()
}

func TestH31CorruptAcknowledgedRecordIsNotATornTail(t *testing.T) {
	const marker, damageEvent = "acknowledged marker", "log: disk is empty, outdated or damaged; rejoining through peers"
	for name, testCase := range map[string]struct {
		laterWriteCount     int
		stop                func(*Node)
		expectedDamageCount int
	}{
		"middle_record":              {1, (*Node).KillProcess, 1},
		"middle_record_after_reboot": {1, (*Node).CutPower, 1},
		"last_record":                {0, (*Node).KillProcess, 1},
		// Only the sync marker tells this from a torn write. Without one, the node recovery queries in any case.
		"last_record_after_reboot": {0, (*Node).CutPower, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLedCluster(t, Config{})
			nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
			id, isolation := commitOnMajority(c, marker)
			commitWrites(nodeA, testCase.laterWriteCount)
			testCase.stop(nodeC)
			segments := findFiles(t, nodeC, walDirectory, marker)
			require.Len(t, segments, 1)
			require.NoError(t, nodeC.GetDisk().CorruptByte(segments[0], bytes.Index(readFile(t, nodeC, segments[0]), []byte(marker))))

			c.IsolateNodes(nodeA, nodeB)
			isolation.Remove()
			nodeC.StartProcess()

			requireNoLeader(t, c, nodeC, nodeD, nodeE)
			require.Equal(t, transaction.StatusUnknown, nodeC.GetTransactionStatus(id))
			require.Equal(t, testCase.expectedDamageCount, c.Coverage[damageEvent], "reports of damage")
			requireWriteSurvives(t, c, id)
		})
	}
}
