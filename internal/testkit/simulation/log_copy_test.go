package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
)

func TestNodeAppliesTheMembershipChangesOfACopiedLog(t *testing.T) {
	t.Parallel()
	for _, changeKind := range []string{"additions", "removals", "replacements"} {
		for _, sourceKind := range []string{"open", "closed", "read-only"} {
			for _, restartsReceiver := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/restart=%t", changeKind, sourceKind, restartsReceiver), func(t *testing.T) {
					t.Parallel()
					checkCopyOfMembershipChanges(t, changeKind, sourceKind, restartsReceiver)
				})
			}
		}
	}
}

func checkCopyOfMembershipChanges(t *testing.T, changeKind, sourceKind string, restartsReceiver bool) {
	config := Config{NodeCount: 5, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20}
	switch changeKind {
	case "additions":
		config.NodeCount = 3
	case "removals":
		config.NodeCount = 7
	}
	c := startLedCluster(t, config)
	leader, source, receiver := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	receiver.CutPower()
	for range 2 {
		oldNode := c.GetNode(c.Checker.GetMembership().Nodes[min(3, config.NodeCount-1)].ID)
		switch changeKind {
		case "additions":
			addVoter(t, c, leader)
		case "removals":
			require.NoError(t, leader.ChangeMembers(oldNode.GetRemoval()))
		default:
			newNode := c.CreateNode()
			require.NoError(t, leader.ChangeMembers(newNode.GetAddition(oldNode.ID)))
			newNode.StartProcess()
			c.RunUntil("the replaced node has left", oldNode.IsRemoved)
		}
		c.RunFor(time.Second)
	}
	expected := c.Checker.GetMembership()
	require.Len(t, expected.GetVoterIDs(), 5)

	// Only the copy gives the receiver entries or a commit index.
	c.DropMessages(To(receiver), OfKind(cluster.KnownMembershipMessage))
	loss := c.DropMessages(To(receiver), OfKind(cluster.RaftMessage))
	rejoinWithDisk(c, receiver, receiver.SaveDisk())
	c.IsolateNodes(source, receiver)
	c.RunFor(deliveryWindow)
	loss.Remove()
	logEnd := source.GetReplica().DescribeRejoin().LogEnd
	if restartsReceiver {
		receiver.HoldStage(stage.Apply)
	}
	if sourceKind != "open" {
		source.KillProcess()
		source.StartWithFullDisk(sourceKind == "closed")
	}
	id := commitWrites(leader, 1)
	c.RunUntil("the receiver has copied the log", func() bool { return receiver.GetReplica().DescribeRejoin().LogEnd == logEnd })
	if restartsReceiver {
		c.RunFor(deliveryWindow)
		restartProcess(receiver)
		receiver.ReleaseStage(stage.Apply)
	}
	requireNoLeader(t, c, source, receiver)
	require.Equal(t, expected.GetVoterIDs(), receiver.GetStatus().Membership.GetVoterIDs(), "the voters after the copy")
	requireWriteSurvives(t, c, id)
}

func TestLogCopyOnASlowLinkRepeatsOnlyItsFirstPart(t *testing.T) {
	t.Parallel()
	// Two writes fill one part.
	const writeCount, valueBytes = 16, 400 << 10
	for _, bytesPerSecond := range []int{1_250_000, 250_000} {
		t.Run(fmt.Sprint("bytes_per_second=", bytesPerSecond), func(t *testing.T) {
			t.Parallel()
			c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 16 << 20, ChunkSizeBytes: 16 << 20})
			leader, source, receiver := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			receiver.CutPower()
			for range writeCount {
				leader.CommitRequests(NewRequest("", 0, Put("document", strings.Repeat("v", valueBytes))))
			}
			id := commitWrites(leader, 1)
			c.RunFor(time.Second)
			loss := c.DropMessages(To(receiver), OfKind(cluster.RaftMessage))
			rejoinWithDisk(c, receiver, receiver.SaveDisk())
			logEnd := source.GetReplica().DescribeRejoin().LogEnd
			c.IsolateNodes(leader)
			source.KillProcess()
			source.StartWithFullDisk(true)
			c.LimitLinkRate(bytesPerSecond, receiver)
			requests := c.WatchMessages(From(receiver), To(source), OfKind(cluster.LogRequestMessage))
			require.True(t, c.RunUntilOrTimeout(2*time.Minute, func() bool { return receiver.GetReplica().DescribeRejoin().LogEnd == logEnd }), "the copy is incomplete")

			var afterIndexes []cluster.LogIndex
			for _, message := range requests.Matched {
				request, err := consensus.DecodeLogRequest(message.payload[1:])
				require.NoError(t, err)
				if len(afterIndexes) != 1 || request.AfterIndex != afterIndexes[0] {
					afterIndexes = append(afterIndexes, request.AfterIndex)
				}
			}
			require.GreaterOrEqual(t, len(afterIndexes), writeCount/2)
			require.IsIncreasing(t, afterIndexes, "the requested indexes")
			c.LimitLinkRate(0)
			loss.Remove()
			requireWriteSurvives(t, c, id)
		})
	}
}

func TestLogCopyResumesAfterEachReconnection(t *testing.T) {
	t.Parallel()
	// Two writes fill one part, and one part arrives between two resets.
	const writeCount, valueBytes, bytesPerSecond, resetInterval = 16, 400 << 10, 800_000, 2 * time.Second
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 16 << 20, ChunkSizeBytes: 16 << 20})
	leader, source, receiver := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	receiver.CutPower()
	for range writeCount {
		leader.CommitRequests(NewRequest("", 0, Put("document", strings.Repeat("v", valueBytes))))
	}
	id := commitWrites(leader, 1)
	c.RunFor(time.Second)
	loss := c.DropMessages(To(receiver), OfKind(cluster.RaftMessage))
	rejoinWithDisk(c, receiver, receiver.SaveDisk())
	logEnd := source.GetReplica().DescribeRejoin().LogEnd
	c.IsolateNodes(leader)
	source.KillProcess()
	source.StartWithFullDisk(true)
	c.LimitLinkRate(bytesPerSecond, receiver)
	for resetCount := 0; !c.RunUntilOrTimeout(resetInterval, func() bool { return receiver.GetReplica().DescribeRejoin().LogEnd == logEnd }); resetCount++ {
		require.Less(t, resetCount, writeCount, "the copy is incomplete")
		source.process.resetDataStream(receiver.ID)
	}
	c.LimitLinkRate(0)
	loss.Remove()
	requireWriteSurvives(t, c, id)
}
