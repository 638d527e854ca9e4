package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

// A steadyLoad writes 400 kB a second.
const steadyWriteInterval, steadyValueBytes = 10 * time.Millisecond, 4000

// steadyLoad sends writes to entryNodes in turn.
type steadyLoad struct {
	*Cluster
	entryNodes []*Node
	writeCount int
}

func startSteadyLoad(t *testing.T, config Config) *steadyLoad {
	skipSiteLoadIfShort(t)
	config.WALSegmentBytes, config.ChunkSizeBytes = 4<<20, 4<<20
	c := NewCluster(t, config)
	c.ElectLeader(c.Nodes[0])
	c.WaitUntilReady()
	load := &steadyLoad{Cluster: c, entryNodes: c.Nodes}
	load.runLoad(2 * time.Second)
	return load
}

// runLoad returns the share of its writes that have committed by its end.
func (l *steadyLoad) runLoad(duration time.Duration) float64 {
	committedCount, count := 0, int(duration/steadyWriteInterval)
	for range count {
		l.writeCount++
		l.entryNodes[l.writeCount%len(l.entryNodes)].SubmitWithOptions(SubmitOptions{Timeout: 3 * time.Second, OnDone: func(submission *Submission) {
			if submission.Results[0].Code == transaction.Committed {
				committedCount++
			}
		}}, NewRequest(fmt.Sprint("terminal-", l.writeCount), 1, Put("container", strings.Repeat("v", steadyValueBytes))))
		l.RunFor(steadyWriteInterval)
	}
	return float64(committedCount) / float64(count)
}

func (l *steadyLoad) narrowUplink(node *Node, bytesPerSecond float64) {
	sites := l.network.sites
	for from, to := range sites.Topology.ListPaths() {
		if site := sites.Topology.GetSite(node.ID); from != to && from == site {
			narrowed := sites.Topology.Links[from][to]
			narrowed.Mbit = bytesPerSecond * 8 / 1e6
			sites.GetPath(from, to).SetConditions(narrowed)
		}
	}
}

// Each seed slows the uplink of the leader's site, and leaves a fast majority.
func TestFastMajorityLeadsAndServesTheFullRate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			nodeCounts := [][]int{{2, 2, 1}, {1, 1, 1}, {2, 3}}[seed%3]
			config := Config{Seed: seed, LabelsSites: random.IntN(2) == 0, Sites: sitenet.NewTopology(nodeCounts, sitenet.Conditions{RoundTrip: siteRoundTrip, Mbit: 100})}
			for _, count := range nodeCounts {
				config.NodeCount += count
			}
			if seed%2 == 1 || len(nodeCounts) == 2 {
				config.PreferredLeaderID = 1
			}
			load := startSteadyLoad(t, config)
			require.True(t, load.Nodes[0].IsLeader(), "node 1 leads before the fault")
			load.entryNodes = load.Nodes[nodeCounts[0]:]
			load.narrowUplink(load.Nodes[0], float64(30_000+random.IntN(60_000)))
			load.runLoad(15 * time.Second)
			require.Greater(t, load.runLoad(10*time.Second), 0.95, "the share of committed writes")
			require.Contains(t, load.entryNodes, load.GetLeader())
		})
	}
}

func TestSlowPreferredLeaderReturnsOnlyAfterItsExclusion(t *testing.T) {
	t.Parallel()
	load := startSteadyLoad(t, Config{NodeCount: 3, PreferredLeaderID: 1})
	preferred := load.Nodes[0]
	load.entryNodes = load.Nodes[1:]
	// Each exclusion lasts twice as long as the previous one, and each new leadership finds the slow links as soon as the first.
	for _, duration := range []time.Duration{2 * time.Minute, 4 * time.Minute} {
		load.LimitLinkRate(40_000, preferred)
		for elapsed := time.Duration(0); load.GetLeader() == nil || load.GetLeader() == preferred; elapsed += time.Second {
			require.Less(t, elapsed, 15*time.Second, "the time until another node leads")
			load.runLoad(time.Second)
		}
		load.LimitLinkRate(0)
		require.False(t, load.RunUntilOrTimeout(duration-10*time.Second, preferred.IsLeader), "node 1 leads during its exclusion")
		require.True(t, load.RunUntilOrTimeout(20*time.Second, preferred.IsLeader), "node 1 leads after its exclusion")
	}
	load.CheckInvariants()
}

func TestExcludedVoterIsElectedIfNoOtherCanBe(t *testing.T) {
	t.Parallel()
	load := startSteadyLoad(t, Config{NodeCount: 3})
	excluded, faultStartAt := load.Nodes[0], load.GetTime()
	load.LimitLinkRate(40_000, excluded)
	load.runLoad(15 * time.Second)
	load.LimitLinkRate(0)
	load.RunFor(time.Minute) // The queued messages arrive.
	leader := load.WaitUntilReady()
	require.NotSame(t, excluded, leader)
	lagging := load.GetOtherNodes(excluded, leader)[0]
	isolation := load.DropMessages(To(lagging), WithEntries())
	id := commitWrites(leader, 3)
	load.RunFor(10 * time.Millisecond) // An append that arrived after the closed connection would restart the leader timeout.
	leader.KillProcess()
	isolation.Remove()
	require.True(t, load.RunUntilOrTimeout(time.Second, excluded.IsLeader), "the only voter with the committed writes leads")
	require.Less(t, load.GetTime().Sub(faultStartAt), 2*time.Minute, "the time since the fault, which must be within the first exclusion")
	requireWriteSurvives(t, load.Cluster, id)
}

func TestPlacementOmitsAPreferredVoterWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{PreferredLeaderID: 1})
	preferred, neighbor := c.Nodes[0], c.Nodes[1]
	isolation := c.IsolateNodes(preferred)
	c.ElectLeader(neighbor)
	cuts := []*Rule{c.DropMessages(From(preferred), To(c.Nodes[2:]...)), c.DropMessages(From(c.Nodes[2:]...), To(preferred))}
	isolation.Remove()
	transfers := c.WatchMessages(OfType(raftpb.MsgTimeoutNow))
	c.RunFor(30 * time.Second)
	require.Empty(t, transfers.Matched, "the transfers")
	for _, cut := range cuts {
		cut.Remove()
	}
	require.True(t, c.RunUntilOrTimeout(placementTimeout, preferred.IsLeader), "node 1 leads after the end of the cut")
	c.CheckInvariants()
}

// The target deposes each leader with its term, so no transfer times out, and the next leader is often another node.
func TestFailedPlacementsBackOffAcrossLeaders(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, Config{PreferredLeaderID: 3})
	c.ElectLeader(c.Nodes[0])
	c.DropMessages(To(c.Nodes[2]), OfType(raftpb.MsgVoteResp, raftpb.MsgPreVoteResp))
	transfers := c.WatchMessages(OfType(raftpb.MsgTimeoutNow))
	// The exclusions last for 5, 10, 20 and 40 s.
	c.RunFor(80 * time.Second)
	require.Len(t, transfers.Matched, 4, "the transfers")
	c.CheckInvariants()
}
