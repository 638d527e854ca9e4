package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestOnlyALeaderWithSaturatedLinksIsReplaced(t *testing.T) {
	t.Parallel()
	const writeInterval = 100 * time.Millisecond
	for name, test := range map[string]struct {
		// The first node leads.
		firstSlowIndex, slowNodeCount, bytesPerSecond int
		duration                                      time.Duration
		expectedElectionCount                         int
	}{
		"leader":                  {0, 1, 20_000, 20 * time.Second, 1},
		"follower":                {1, 1, 20_000, 20 * time.Second, 0},
		"all nodes":               {0, 5, 20_000, 90 * time.Second, 1},
		"overload of a fast link": {0, 5, 100_000, 30 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLedCluster(t, Config{WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
			c.RunFor(time.Second)
			leader, electionCount := c.Nodes[0], 0
			c.LimitLinkRate(test.bytesPerSecond, c.Nodes[test.firstSlowIndex:][:test.slowNodeCount]...)
			// The load is 1.2 times the rate of a slow link.
			value := strings.Repeat("v", test.bytesPerSecond*12/100)
			for index := range int(test.duration / writeInterval) {
				if current := c.GetLeader(); current != nil && current != leader {
					leader, electionCount = current, electionCount+1
				}
				leader.SubmitWithOptions(SubmitOptions{Timeout: 3 * time.Second}, NewRequest(fmt.Sprint("terminal-", index), 1, Put("document", value)))
				c.RunFor(writeInterval)
			}
			require.Equal(t, test.expectedElectionCount, electionCount, "the number of elections")
			c.LimitLinkRate(0)
			c.RunFor(test.duration) // The queued messages arrive.
			commitWrites(c.WaitUntilReady(c.Nodes...), 1)
			c.CheckInvariants()
		})
	}
}

func TestSlowFollowerDisksDoNotCountAsSaturatedLinks(t *testing.T) {
	t.Parallel()
	// Each sync of a follower takes 1.5 s.
	const writeInterval, writesPerSync, syncCount = 100 * time.Millisecond, 15, 20
	for name, test := range map[string]struct{ nodeCount, stoppedCount int }{
		"one stopped and one slow": {3, 1},
		"two slow":                 {3, 0},
		"four slow":                {5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLedCluster(t, Config{NodeCount: test.nodeCount, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
			c.RunFor(time.Second)
			leader, followers := c.Nodes[0], c.Nodes[1+test.stoppedCount:]
			for _, node := range c.Nodes[1:][:test.stoppedCount] {
				node.KillProcess()
			}
			for _, node := range followers {
				node.HoldStage(stage.Log)
			}
			for index := range syncCount * writesPerSync {
				leader.SubmitRequests(NewRequest(fmt.Sprint("terminal-", index), 1, Put("document", strings.Repeat("v", 2000))))
				if index%writesPerSync == writesPerSync-1 {
					for _, node := range followers {
						node.RunNextTask(stage.Log)
					}
				}
				c.RunFor(writeInterval)
				require.Zero(t, c.Coverage["log: asking the followers for an election"], "the number of requests for an election")
			}
			for _, node := range followers {
				node.ReleaseStage(stage.Log)
			}
			commitWrites(leader, 1)
			c.CheckInvariants()
		})
	}
}

func TestProbesDoNotRepeatTheBacklogOnASlowLink(t *testing.T) {
	t.Parallel()
	const writeCount = 30
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20, MaxContactInterval: 50 * time.Millisecond})
	leader, follower := c.Nodes[0], c.Nodes[1]
	c.Nodes[2].KillProcess()
	c.LimitLinkRate(50_000, follower)
	// The follower rejects the append after the lost ones, so the leader probes it.
	loss := c.DropMessages(To(follower), OfType(raftpb.MsgApp))
	for index := range writeCount {
		leader.SubmitRequests(NewRequest(fmt.Sprint("terminal-", index), 1, Put("document", strings.Repeat("v", 4000))))
		c.RunFor(10 * time.Millisecond)
	}
	loss.Remove()
	appends := c.WatchMessages(To(follower), WithEntries())
	c.RunFor(5 * time.Second)
	copyCounts := map[uint64]int{}
	for _, message := range appends.Matched {
		for _, entry := range message.Raft.Entries {
			copyCounts[entry.GetIndex()]++
		}
	}
	require.GreaterOrEqual(t, len(copyCounts), writeCount)
	require.Equal(t, 1, slices.Max(slices.Collect(maps.Values(copyCounts))), "the most copies of an entry")
	commitWrites(leader, 1)
	c.CheckInvariants()
}

func TestForwardedRequestsDoNotAccumulateOnCongestedLinks(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
	c.RunFor(time.Second)
	leader, entryNode := c.Nodes[0], c.Nodes[1]
	c.LimitLinkRate(100_000, leader)
	// The load is three times the rate of a link. The third node may relay it.
	for index := range 300 {
		entryNode.SubmitWithOptions(SubmitOptions{Timeout: 1500 * time.Millisecond}, NewRequest(fmt.Sprint("terminal-", index), 1, Put("document", strings.Repeat("v", 15_000))))
		c.RunFor(50 * time.Millisecond)
		for _, node := range c.Nodes[1:] {
			queueDelay := c.network.deliveryAt[streamKey{node.ID, leader.ID, cluster.RequestStream}] - c.timeline.now
			require.Less(t, queueDelay, 10*time.Second, "the queue from %s to the leader", node)
		}
	}
	c.LimitLinkRate(0)
	c.RunFor(10 * time.Second) // The queued messages arrive.
	commitWrites(c.WaitUntilReady(c.Nodes...), 1)
	c.CheckInvariants()
}

func TestProposalsDoNotAccumulateOnCongestedLinks(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
	c.RunFor(time.Second)
	leader := c.Nodes[0]
	c.Nodes[3].KillProcess()
	c.Nodes[4].KillProcess()
	c.LimitLinkRate(100_000, c.Nodes[1])
	// The load is three times the rate of the link.
	for index := range 200 {
		leader.SubmitWithOptions(SubmitOptions{Timeout: time.Second}, NewRequest(fmt.Sprint("terminal-", index), 1, Put("document", strings.Repeat("v", 15_000))))
		c.RunFor(50 * time.Millisecond)
	}
	queueDelay := c.network.deliveryAt[streamKey{leader.ID, c.Nodes[1].ID, cluster.DataStream}] - c.timeline.now
	require.Less(t, queueDelay, 10*time.Second, "the queue from the leader")
	c.RunFor(queueDelay)
	commitWrites(leader, 1)
	c.CheckInvariants()
}

func TestFormerLeaderDoesNotForwardBehindItsOldEntries(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
	c.RunFor(time.Second)
	slowNode := c.Nodes[0]
	c.LimitLinkRate(40_000, slowNode)
	// The link's rate is still unknown, so the leader proposes all of this burst.
	for index := range 100 {
		slowNode.SubmitRequests(NewRequest(fmt.Sprint("burst-", index), 1, Put("document", strings.Repeat("v", 20_000))))
	}
	// The load is ten times the rate of a link, until another node leads.
	for index := 0; index < 1200 && (c.GetLeader() == nil || c.GetLeader() == slowNode); index++ {
		slowNode.SubmitWithOptions(SubmitOptions{Timeout: time.Second}, NewRequest(fmt.Sprint("terminal-", index), 1, Put("document", strings.Repeat("v", 20_000))))
		c.RunFor(50 * time.Millisecond)
	}
	leader := c.GetLeader()
	require.NotEqual(t, slowNode.ID, leader.ID, "the leader's ID")
	c.RunFor(2 * time.Second)
	queueDelay := c.network.deliveryAt[streamKey{slowNode.ID, leader.ID, cluster.DataStream}] - c.timeline.now
	require.Less(t, queueDelay, 10*time.Second, "the queue from the former leader")
	c.LimitLinkRate(0)
	c.RunFor(time.Minute) // The queued messages arrive.
	commitWrites(slowNode, 1)
	c.CheckInvariants()
}

func TestHeldProposalsDoNotHideSaturatedLinks(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
	c.RunFor(time.Second)
	slowNode := c.Nodes[0]
	c.LimitLinkRate(40_000, slowNode)
	// For up to 20 s, the load is 2.5 times the rate of a link.
	for index := 0; index < 1000 && c.GetLeader() == slowNode; index++ {
		c.Nodes[index%3].SubmitWithOptions(SubmitOptions{Timeout: time.Second}, NewRequest(fmt.Sprint("terminal-", index), 1, Put("document", strings.Repeat("v", 2000))))
		c.RunFor(20 * time.Millisecond)
	}
	c.LimitLinkRate(0)
	c.RunFor(30 * time.Second) // The queued messages arrive.
	require.NotEqual(t, slowNode.ID, c.WaitUntilReady(c.Nodes...).ID, "the leader's ID")
	c.CheckInvariants()
}

func TestBusyLinkDoesNotCountAsLostMajority(t *testing.T) {
	t.Parallel()
	const refusalEvent = "log: refusing requests"
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
	entryNode := c.Nodes[2]
	c.Nodes[1].KillProcess()
	c.RunFor(2 * time.Second)
	c.LimitLinkRate(100_000, entryNode)
	refusalCount, value := c.Coverage[refusalEvent], strings.Repeat("v", 100_000)
	entryNode.SubmitRequests(NewRequest("terminal", 1, Put("document", value)))
	c.RunFor(3 * time.Second)
	require.Equal(t, refusalCount, c.Coverage[refusalEvent], "the number of refusals")

	commitWrites(entryNode, 100) // This lowers the estimate of the commit latency.
	c.RunFor(time.Second)
	entryNode.SubmitRequests(NewRequest("terminal", 2, Put("document", value)))
	c.RunFor(500 * time.Millisecond)
	c.DropMessages(From(entryNode))
	c.RunFor(250 * time.Millisecond)
	require.Equal(t, refusalCount+1, c.Coverage[refusalEvent], "a cut during the transmission must cause a refusal")
}

// The cluster has no relay, and its leader cannot be replaced, so only the forwarder can limit the queue.
func TestForwarderHoldsRequestsWhileItsStreamIsCongested(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
	leader, entryNode := c.Nodes[0], c.Nodes[1]
	c.Nodes[2].KillProcess()
	c.RunFor(2 * time.Second)
	c.LimitLinkRate(100_000, entryNode)
	entryNode.SubmitRequests(NewRequest("terminal-1", 1, Put("document", strings.Repeat("v", 200_000))))
	c.RunUntil("the stream is congested", func() bool { return entryNode.process.isCongested(leader.ID) })

	requests := c.WatchMessages(From(entryNode), OfKind(cluster.RequestsMessage))
	submission := entryNode.SubmitRequests(NewRequest("terminal-2", 1, Put("key", "value")))
	c.RunFor(500 * time.Millisecond)
	require.True(t, entryNode.process.isCongested(leader.ID), "the congestion lasts")
	require.Zero(t, len(requests.Matched), "the number of request messages on the congested stream")
	require.Equal(t, transaction.Committed, submission.WaitForResult().Code, "the result of the held write")
	c.CheckInvariants()
}

func (p *process) isCongested(peerID ledger.NodeID) bool {
	return p.GetLinkEstimate(peerID, p.cluster.GetTime()).GetBudgetBytes() == 0
}
