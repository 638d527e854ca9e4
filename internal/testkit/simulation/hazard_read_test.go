package simulation

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/ledger"
)

// requireReadValue requires that read, which is of one key, returns expected.
func requireReadValue(t *testing.T, read *Read, expected string) {
	t.Helper()
	page, err := read.WaitForPage()
	require.NoError(t, err)
	require.Len(t, page.Items, 1)
	require.Equal(t, expected, string(page.Items[0].Value))
}

// acceptRequests returns the provisional ID of the last of requests.
func acceptRequests(t *testing.T, leader *Node, requests ...transaction.Request) ledger.TransactionID {
	t.Helper()
	result := leader.SubmitWithOptions(SubmitOptions{WaitAccepted: true}, requests...).WaitForResult()
	require.Equal(t, transaction.Accepted, result.Code)
	return result.ID
}

func TestH19EvictionKeepsLatestWrite(t *testing.T) {
	c := startLedCluster(t, Config{})
	leader := c.Nodes[0]
	applyThrough := func(id ledger.TransactionID) {
		for leader.GetReplica().GetStore().GetPosition().LastID.Version < id.Version {
			leader.RunNextTask(stage.Apply)
		}
		c.RunFor(deliveryWindow)
		require.Equal(t, id, leader.GetStatus().Committed)
	}
	leader.HoldStage(stage.Apply)

	// Each write has committed, and is not in the store, when the next one reads it.
	first := leader.CommitRequests(NewRequest("", 0, IfAbsent("counter"), Put("counter", "1")))
	second := leader.CommitRequests(NewRequest("", 0, IfValue("counter", "1"), Put("counter", "2")))
	deletion := leader.CommitRequests(NewRequest("", 0, IfValue("counter", "2"), Delete("counter")))

	// Evicting an earlier write keeps the later delete, although the store has a value.
	for _, id := range []ledger.TransactionID{first, second} {
		applyThrough(id)
		require.Equal(t, transaction.ConditionFailed, leader.SubmitRequests(NewRequest("", 0, IfExists("counter"), Put("counter", "stale"))).WaitForResult().Code)
	}
	third := leader.CommitRequests(NewRequest("", 0, IfAbsent("counter"), Put("counter", "3")))
	applyThrough(deletion)

	// A prefetch finds no value in the store. The write that it missed is then applied and evicted.
	leader.HoldCompletions(stage.Prefetch)
	fourth := leader.SubmitRequests(NewRequest("", 0, IfValue("counter", "3"), Put("counter", "4")))
	c.RunUntil("the prefetch has read the store", func() bool { return leader.CountPendingCompletions(stage.Prefetch) > 0 })
	applyThrough(third)
	leader.ReleaseCompletions(stage.Prefetch)
	require.Equal(t, transaction.Committed, fourth.WaitForResult().Code)

	scan := leader.ReadWithOptions(ReadOptions{})
	leader.ReleaseStage(stage.Apply)
	requireReadValue(t, scan, "4")
	c.CheckInvariants()
}

func TestH20UncommittedWriteIsInNoReadOrFile(t *testing.T) {
	const marker, markerCount = "uncommitted marker", 30
	c := startLedCluster(t, Config{ChunkSizeBytes: 1 << 10, SnapshotInterval: 10})
	nodeA, nodeB, _, _, _ := getFiveNodes(c)
	committedID := nodeA.CommitRequests(NewRequest("", 0, Put("container", "committed")))
	c.WaitUntilReady()
	requireMarkerOnlyInWAL := func(node *Node) {
		for _, name := range findFiles(t, node, DataDirectory, marker) {
			require.Equal(t, walDirectory, path.Dir(name), "%v has the marker in %s", node, name)
		}
	}

	// The speculative writes pass several chunk boundaries and snapshot points.
	c.IsolateNodes(nodeA)
	var markerID ledger.TransactionID
	for number := range uint64(markerCount) {
		markerID = acceptRequests(t, nodeA, NewRequest("terminal", number+1, Put("container", fmt.Sprint(marker, strings.Repeat(".", 100)))))
	}
	c.RunFor(deliveryWindow)
	require.True(t, nodeA.IsLeader())
	require.Equal(t, transaction.StatusPending, nodeA.GetTransactionStatus(markerID))
	require.NotEmpty(t, findFiles(t, nodeA, walDirectory, marker))

	linearizableRead, markerRead := nodeA.ReadKeys("container"), nodeA.ReadWithOptions(ReadOptions{MinID: markerID})
	requireReadValue(t, nodeA.ReadWithOptions(ReadOptions{MinID: committedID, Keys: []string{"container"}}), "committed")
	requireReadValue(t, nodeA.ReadWithOptions(ReadOptions{MinID: committedID}), "committed")
	require.Equal(t, committedID, nodeA.GetReplica().GetChunks().GetLastID())
	require.Empty(t, nodeA.listSnapshotFiles().Manifests)
	for _, read := range []*Read{linearizableRead, markerRead} {
		_, err := read.WaitForPage()
		require.ErrorIs(t, err, cluster.ErrUnavailable)
	}
	requireMarkerOnlyInWAL(nodeA)

	c.ElectLeader(nodeB)
	commitWrites(nodeB, markerCount)
	c.CheckInvariants()
	for _, node := range c.Nodes {
		require.Equal(t, transaction.StatusInvalid, node.GetTransactionStatus(markerID))
		requireMarkerOnlyInWAL(node)
	}
}

func TestH21ReadWaitsForLaggingOrReplayingNode(t *testing.T) {
	c := startLedCluster(t, Config{})
	nodeA, nodeB, nodeC, _, _ := getFiveNodes(c)
	nodeA.CommitRequests(NewRequest("", 0, Put("container", "old")))
	c.WaitUntilReady()

	// B lacks the new write. C has served it, and must replay it after a restart.
	entriesToB := c.HoldMessages(To(nodeB), WithEntries())
	id := nodeA.CommitRequests(NewRequest("", 0, Put("container", "new")))
	requireReadValue(t, nodeC.ReadWithOptions(ReadOptions{MinID: id}), "new")
	restartProcess(nodeC)
	nodeC.HoldStage(stage.Apply)

	var reads []*Read
	for _, node := range []*Node{nodeB, nodeC} {
		reads = append(reads, node.ReadWithOptions(ReadOptions{MinID: id}), node.ReadKeys("container"))
	}
	c.RunFor(10 * deliveryWindow)
	for _, read := range reads {
		require.Less(t, read.node.GetStatus().Committed.Version, id.Version)
		require.False(t, read.IsDone(), "read on %v", read.node)
	}

	entriesToB.Remove()
	nodeC.ReleaseStage(stage.Apply)
	for _, read := range reads {
		requireReadValue(t, read, "new")
	}
	c.CheckInvariants()
}

func TestH22DelayedConfirmationAnswersNoLaterRead(t *testing.T) {
	for name, testCase := range map[string]struct {
		readerID     ledger.NodeID
		confirmation raftpb.MessageType
	}{
		"leader":   {1, raftpb.MsgHeartbeatResp},
		"follower": {3, raftpb.MsgReadIndexResp},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLedCluster(t, Config{})
			nodeA, nodeB, reader := c.Nodes[0], c.Nodes[1], c.GetNode(testCase.readerID)
			nodeA.CommitRequests(NewRequest("", 0, Put("container", "old")))
			c.WaitUntilReady()
			confirmations := c.HoldMessages(To(reader), OfType(testCase.confirmation, raftpb.MsgReadIndexResp))
			earlierRead := reader.ReadKeys("container")
			c.RunFor(deliveryWindow)
			require.True(t, confirmations.HasMatched())
			confirmations.StopMatching()

			reader.PauseProcess()
			isolation := c.IsolateNodes(reader)
			c.ElectLeader(nodeB)
			nodeB.CommitRequests(NewRequest("", 0, Put("container", "new")))

			laterRead := reader.ReadKeys("container")
			reader.ResumeProcess()
			c.RunFor(deliveryWindow)
			require.Equal(t, nodeA.ID, reader.GetStatus().LeaderID)
			confirmations.Remove()

			// The confirmations are valid for the read that preceded them, and for no other.
			requireReadValue(t, earlierRead, "old")
			require.False(t, c.RunUntilOrTimeout(deliveryWindow, laterRead.IsDone))
			isolation.Remove()
			requireReadValue(t, laterRead, "new")
			c.CheckInvariants()
		})
	}
}

func TestH23StatusStaysFinal(t *testing.T) {
	c := startLedCluster(t, trimmingConfig)
	// Without signatures, an idle term has no checkpoint record.
	c.DropMessages(OfKind(cluster.SignatureMessage))
	nodeA, nodeB, nodeC, nodeD, nodeE := getFiveNodes(c)
	committedID := commitWrites(nodeA, 1)
	isolation := c.IsolateNodes(nodeA)
	discardedID := acceptRequests(t, nodeA, NewRequest("terminal", 1, Put("container", "discarded")))
	expected := map[ledger.TransactionID]transaction.Status{committedID: transaction.StatusCommitted, discardedID: transaction.StatusInvalid}
	requireStatuses := func(after string) {
		c.WaitUntilReady()
		for id, status := range expected {
			for _, node := range c.Nodes {
				require.Equal(t, status, node.GetTransactionStatus(id), "status of %v on %v after %s", id, node, after)
			}
		}
	}

	// No record takes the discarded version, so only the terms can decide these IDs.
	c.ElectLeader(nodeB)
	isolation.Remove()
	c.WaitUntilReady()
	expected[ledger.TransactionID{Term: nodeB.GetStatus().Term, Version: discardedID.Version}] = transaction.StatusInvalid
	c.ElectLeader(nodeC)
	requireStatuses("two elections")
	require.Equal(t, committedID, nodeC.GetStatus().Committed)

	expected[commitWrites(nodeC, 40)] = transaction.StatusCommitted
	requireStatuses("trimming")
	restartProcess(nodeD)
	requireStatuses("a restart")
	rebootWithDisk(nodeE, memdisk.New())
	requireStatuses("a catch-up")
	require.Positive(t, c.Coverage["catch-up"])
	c.CheckInvariants()
}
