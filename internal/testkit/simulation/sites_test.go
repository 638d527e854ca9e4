package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

func TestRandomSites(t *testing.T) {
	checkSeeds(t, max(*seedCount/4, 1), RunSiteSeed)
}

func TestSiteSeedIsReproducible(t *testing.T) {
	t.Parallel()
	expected, err := RunSiteSeed(1, nil)
	require.NoError(t, err)
	actual, err := RunSiteSeed(1, nil)
	require.NoError(t, err)
	require.Equal(t, expected.TraceHash, actual.TraceHash)
}

func TestCommitWaitsForTheNearestMajorityOfSites(t *testing.T) {
	t.Parallel()
	topology, err := sitenet.ParseTopology("2+2+1", []string{"rtt=40ms", "a-c:rtt=10ms"})
	require.NoError(t, err)
	c := NewCluster(t, Config{Sites: topology})
	c.ElectLeader(c.Nodes[0])
	c.WaitUntilReady()
	// Site a has two votes. The third is that of the entry node, or else that of node 5, which is nearest.
	for index, floorMilliseconds := range []int{10, 10, 40, 40, 10} {
		node, floor, start := c.Nodes[index], time.Duration(floorMilliseconds)*time.Millisecond, c.GetTime()
		c.commitOnNodes([]*Node{node})
		require.InDelta(t, floor+4*time.Millisecond, c.GetTime().Sub(start), float64(4*time.Millisecond), "the wait through %v", node)
	}
	c.CheckInvariants()
}

func TestStreamsBetweenTwoSitesShareTheBandwidth(t *testing.T) {
	t.Parallel()
	const valueBytes, bytesPerSecond = 100_000, 1_000_000
	topology := sitenet.NewTopology([]int{2, 2, 1}, sitenet.Conditions{Mbit: bytesPerSecond * 8 / 1e6})
	c := NewCluster(t, Config{Sites: topology, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
	c.ElectLeader(c.Nodes[0])
	leader := c.WaitUntilReady()
	c.RunFor(5 * time.Second) // The entries that follow an election commit.
	start, index := c.GetTime(), leader.GetStatus().Applied
	leader.SubmitWithOptions(SubmitOptions{}, NewRequest("terminal", 1, Put("document", strings.Repeat("v", valueBytes))))
	// Node 5 has its link to itself, and nodes 3 and 4 share theirs. Without a round trip or labels, neither relays.
	for copyCount, nodes := range [][]*Node{c.Nodes[4:], c.Nodes[2:4]} {
		for _, node := range nodes {
			c.RunUntil("the node has applied the write", func() bool { return node.GetStatus().Applied > index })
		}
		expected := time.Duration(copyCount+1) * valueBytes * time.Second / bytesPerSecond
		require.InDelta(t, expected*12/10, c.GetTime().Sub(start), float64(expected*2/10), "the wait of %v", nodes)
	}
	c.CheckInvariants()
}

func TestUnsentMessagesEndWithTheirSender(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, Config{Sites: sitenet.NewTopology([]int{1, 1, 1}, sitenet.Conditions{Mbit: 8})})
	c.WaitUntilReady()
	var deliveredSizes []int
	for _, sizeBytes := range []int{1000, 100_000} {
		c.network.sendInOrder(streamKey{1, 2, cluster.DataStream}, sizeBytes, func() { deliveredSizes = append(deliveredSizes, sizeBytes) })
	}
	c.Nodes[0].CutPower()
	c.RunFor(time.Second)
	require.Equal(t, []int{1000}, deliveredSizes)
}

// TestSiteLiveness requires the targets of docs/performance.md#across-sites, at a lower rate and bandwidth.
func TestSiteLiveness(t *testing.T) {
	skipSiteLoadIfShort(t)
	checkSeeds(t, *seedCount, func(seed uint64, trace io.Writer) (SeedResult, error) {
		return recoverSeedFailure(seed, func(reporter Reporter) SeedResult { return runSiteLivenessSeed(reporter, seed, trace) })
	})
}

// runSiteLivenessSeed gives a steady load one fault, on links that carry at least one copy of the log.
func runSiteLivenessSeed(reporter Reporter, seed uint64, trace io.Writer) SeedResult {
	const writeInterval, valueBytes, logMbit, phaseDuration = 5 * time.Millisecond, 2000, 3.8, 3 * time.Second
	random := rand.New(rand.NewPCG(seed, 5))
	copyCount := drawElement(random, 1.4, 2.4, 5)
	conditions := sitenet.Conditions{RoundTrip: drawMultiple(random, time.Millisecond, 10, 10, 40), Jitter: time.Millisecond, Mbit: copyCount * logMbit}
	c := NewCluster(reporter, Config{Seed: seed, Trace: trace, Sites: sitenet.NewTopology([]int{2, 2, 1}, conditions), WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
	c.ElectLeader(c.Nodes[0])
	c.WaitUntilReady()

	var longestGap time.Duration
	refusalCount, writeCount, committedAt := 0, 0, c.GetTime()
	runLoad := func() {
		for range phaseDuration / writeInterval {
			writeCount++
			drawElement(random, c.selectNodes((*Node).IsRunning)...).SubmitWithOptions(SubmitOptions{Timeout: phaseDuration, OnDone: func(submission *Submission) {
				if submission.Results[0].Code == transaction.Committed {
					committedAt = c.GetTime()
				} else {
					refusalCount++
				}
			}}, NewRequest(fmt.Sprint("terminal-", writeCount), 1, Put("container", strings.Repeat("v", valueBytes))))
			c.RunFor(writeInterval)
			longestGap = max(longestGap, c.GetTime().Sub(committedAt))
		}
	}
	runLoad()
	longestGap, refusalCount = 0, 0
	electionCount := c.Coverage["election"]
	target := drawElement(random, c.Nodes...)
	lostNodes := drawElement(random, nil, []*Node{target}, c.GetSiteNodes(target))
	for _, node := range lostNodes {
		node.CutPower()
	}
	if len(lostNodes) == 0 {
		c.StallSites(100 * time.Millisecond)
	}
	runLoad()
	electionCount = c.Coverage["election"] - electionCount

	var missedTarget error
	// The target of 100 ms is ten round trips.
	if len(lostNodes) > 0 && (longestGap > 10*conditions.RoundTrip || electionCount > 1) || len(lostNodes) == 0 && refusalCount+electionCount > 0 {
		missedTarget = fmt.Errorf("liveness: lost_nodes=%v round_trip=%v log_copies=%v gave longest_gap=%v elections=%d refusals=%d",
			lostNodes, conditions.RoundTrip, copyCount, longestGap, electionCount, refusalCount)
	}
	c.CheckInvariants()
	c.check(missedTarget)
	c.reportFailure()
	return SeedResult{TraceHash: c.GetTraceHash(), Coverage: c.Coverage}
}
