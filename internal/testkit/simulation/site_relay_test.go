package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/tier"
)

func TestEachEntryCrossesALinkOnce(t *testing.T) {
	t.Parallel()
	for _, hasLabels := range []bool{false, true} {
		load := startSiteLoad(t, Config{LabelsSites: hasLabels}, 5)
		leader, twoNodeSite, oneNodeSite := load.Nodes[0], load.Nodes[2], load.Nodes[4]
		twoNodeBytes, oneNodeBytes := load.getSentBytes(leader, twoNodeSite), load.getSentBytes(leader, oneNodeSite)
		load.runLoad(time.Second)
		ratio := (load.getSentBytes(leader, twoNodeSite) - twoNodeBytes) / (load.getSentBytes(leader, oneNodeSite) - oneNodeBytes)
		require.Less(t, ratio, 1.2, "the copies of the log into the site of two nodes; has_labels=%t", hasLabels)
		load.CheckInvariants()
	}
}

// Two copies of the log exceed the link, so its queue hides the new minimum round trip.
func TestNodesWithoutLabelsNoticeThatTheirLinksHaveBecomeDistant(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{}, 1.4)
	load.network.sites.RemoveConditions()
	load.runLoad(3 * time.Second)
	load.network.sites.ApplyConditions()
	load.runLoad(5 * time.Second)
	leader, relay := load.Nodes[0], load.Nodes[2]
	for _, follower := range leader.GetStatus().Replication.Followers {
		require.Equal(t, follower.ID > 2, follower.IsRemote, "whether node %d is remote", follower.ID)
	}
	require.Less(t, int(leader.GetStatus().Committed.Version)-int(relay.GetStatus().Committed.Version), int(10*siteRoundTrip/siteWriteInterval), "the lag of the second site")
	load.CheckInvariants()
}

// Nodes 2 and 5 are down or the relay is, so each commit needs the follower behind the relay.
func TestLeaderFallsBackWhenARelayFails(t *testing.T) {
	for name, injectFault := range map[string]func(c *Cluster, relay, recipient *Node){
		"power loss": func(_ *Cluster, relay, _ *Node) { relay.CutPower() },
		"cut off":    func(c *Cluster, relay, _ *Node) { c.IsolateNodes(relay) },
		"link in site": func(c *Cluster, relay, recipient *Node) {
			c.Nodes[1].KillProcess()
			c.DropMessages(From(relay), To(recipient))
		},
	} {
		for _, isIdle := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s is_idle=%t", name, isIdle), func(t *testing.T) {
				t.Parallel()
				load := startSiteLoad(t, Config{LabelsSites: true}, 1.4)
				leader, term := load.Nodes[0], load.Nodes[0].GetStatus().Term
				load.Nodes[4].KillProcess()
				load.entryNodes = load.Nodes[:1]
				load.runLoad(500 * time.Millisecond)
				if isIdle {
					load.RunFor(20 * time.Second)
				}
				relay, recipient := load.findRelay()
				injectFault(load.Cluster, relay, recipient)
				require.Less(t, load.runLoad(time.Second).longestGap, 10*siteRoundTrip, "the longest time without a commit")
				require.Equal(t, term, leader.GetStatus().Term)
				load.CheckInvariants()
			})
		}
	}
}

func TestStallOfTheLinksIsNoFailureOfTheRelay(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{LabelsSites: true}, 2.4)
	for range 5 {
		load.StallSites(30 * time.Millisecond)
		load.runLoad(300 * time.Millisecond)
	}
	require.Zero(t, load.Coverage["log: relay passes no entries on; sending them directly"])
	load.findRelay()
}

func TestRelayAcknowledgesNothingForItsSitePeer(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{LabelsSites: true}, 5)
	load.RunFor(100 * time.Millisecond)
	_, recipient := load.findRelay()
	load.Nodes[1].KillProcess()
	load.Nodes[4].KillProcess()
	entries := load.DropMessages(To(recipient), WithEntries())
	submission := load.Nodes[0].SubmitRequests(newHandoff(load.Cluster))
	require.False(t, load.RunUntilOrTimeout(time.Second, submission.IsDone), "the write has an answer while two of five nodes hold it")
	require.Equal(t, cluster.RelayedAppendMessage, entries.Matched[0].Kind)
	entries.Remove()
	require.Equal(t, transaction.Committed, submission.WaitForResult().Code)
	load.CheckInvariants()
}

func TestRelayedAppendDoesNotReachALaterIncarnation(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{LabelsSites: true}, 5)
	_, recipient := load.findRelay()
	delayed := load.HoldMessages(To(recipient), OfKind(cluster.RelayedAppendMessage))
	load.runLoad(50 * time.Millisecond)
	delayed.StopMatching()
	require.True(t, delayed.HasMatched())
	recipient.CutPower()
	recipient.StartProcess()
	load.WaitUntilReady()
	load.RunFor(time.Second)
	responses := load.WatchMessages(From(recipient), OfType(raftpb.MsgAppResp))
	delayed.Remove()
	load.RunFor(5 * siteRoundTrip)
	require.Empty(t, responses.Matched, "the responses to appends for the earlier incarnation")
	load.CheckInvariants()
}

// The outage exceeds the cache of the WAL, so the leader and the relay both read their disks.
func TestReturningSiteTakesTheSpareBandwidth(t *testing.T) {
	t.Parallel()
	const copyCount = 1.5
	outage := tier.Select(2*time.Second, 5*time.Second)
	load := startSiteLoad(t, Config{LabelsSites: true, WALCacheBytes: 256 << 10}, copyCount)
	// The sites share the leader's uplink, so a queue of old entries would delay the commits through node 5.
	load.network.sites.Topology.UplinkMbit = (1 + copyCount) * siteLogMbit
	load.network.sites.ApplyConditions()
	returning := load.Nodes[2:4]
	sentBytes := load.getSentBytes(load.Nodes[0], returning[0])
	load.runLoad(time.Second)
	spareMbit := copyCount*siteLogMbit - (load.getSentBytes(load.Nodes[0], returning[0])-sentBytes)*8/1e6
	for _, node := range returning {
		node.KillProcess()
	}
	faultFree := load.runLoad(outage)
	for _, node := range returning {
		node.StartProcess()
	}
	load.runLoad(time.Second / 2)
	require.Less(t, load.runLoad(outage).getP99(), faultFree.getP99()*3/2, "the p99 wait during the catch-up")
	shortest := time.Duration(float64(outage) * siteLogMbit / spareMbit)
	elapsed := time.Second/2 + outage + load.runLoadUntil(2*shortest, func() bool { return returning[0].IsReady() && returning[1].IsReady() })
	require.Less(t, elapsed, shortest*10/8, "the duration of the catch-up")
	load.CheckInvariants()
}

// The two nodes of the second site fail in random ways and at random times, and return under load. Neither may keep the other from catching up.
func TestRandomReturnsOfASite(t *testing.T) {
	checkSeeds(t, max(*seedCount/12, 1), func(seed uint64, trace io.Writer) (SeedResult, error) {
		return recoverSeedFailure(seed, func(reporter Reporter) SeedResult {
			random := rand.New(rand.NewPCG(seed, 6))
			load := startSiteLoad(reporter, Config{Seed: seed, Trace: trace, LabelsSites: seed%2 == 0, WALCacheBytes: drawElement(random, 64<<10, 0)}, 1.8)
			site := load.Nodes[2:4]
			for _, node := range site {
				start, duration := drawMultiple(random, time.Millisecond, 0, 0, 5, 200), drawMultiple(random, time.Millisecond, 20, 500, 500, 800)
				fault := random.IntN(4)
				load.timeline.scheduleStep(start, func() {
					switch fault {
					case 0:
						load.timeline.scheduleStep(duration, load.IsolateNodes(node).Remove)
					case 1:
						load.timeline.scheduleStep(duration, load.HoldMessages(Across(node)).Remove)
					default:
						drawElement(random, node.KillProcess, node.CutPower)()
						load.timeline.scheduleStep(duration, node.StartProcess)
					}
				})
			}
			load.runLoad(time.Second)
			// The spare bandwidth clears the longest lag in about 1.5 s.
			const timeout = 4 * time.Second
			isCurrent := func(node *Node) bool { return node.GetStatus().Applied+20 > load.Nodes[0].GetStatus().Applied }
			if load.runLoadUntil(timeout, func() bool { return isCurrent(site[0]) && isCurrent(site[1]) }) >= timeout {
				load.check(fmt.Errorf("the site has not caught up after timeout=%v", timeout))
			}
			load.CheckInvariants()
			return SeedResult{TraceHash: load.GetTraceHash(), Coverage: load.Coverage}
		})
	})
}

func TestLeaderReportsTheStallAfterTheNextFailure(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{LabelsSites: true}, 1.3)
	leader := load.Nodes[0]
	status := leader.GetStatus().Replication
	require.True(t, status.HasSpareVoter)
	require.Zero(t, status.FailoverStallSeconds)

	load.Nodes[2].KillProcess()
	load.Nodes[3].KillProcess()
	load.runLoad(3 * time.Second)
	require.False(t, leader.GetStatus().Replication.HasSpareVoter)
	load.Nodes[2].StartProcess()
	load.runLoad(2 * time.Second)
	status = leader.GetStatus().Replication
	require.True(t, status.HasSpareVoter)

	load.Nodes[4].KillProcess()
	actual := load.runLoad(3 * time.Second).longestGap.Seconds()
	require.Greater(t, actual, 1.0)
	require.InEpsilon(t, actual, status.FailoverStallSeconds, 0.3)
	load.CheckInvariants()
}

// Node 5 has a fast link, and the second site one that carries the small writes but not the bulk ones too.
func TestBulkWritesYieldWhileTheSpareVoterFallsBehind(t *testing.T) {
	t.Parallel()
	load := startSiteLoad(t, Config{LabelsSites: true}, 100)
	leader, path := load.Nodes[0], load.network.sites.GetPath(0, 1)
	narrowed := path.GetConditions()
	narrowed.Mbit = 1.5 * siteLogMbit
	path.SetConditions(narrowed)
	bulkCount := 0
	var submitBulk func(*Submission)
	submitBulk = func(*Submission) {
		bulkCount++
		leader.SubmitWithOptions(SubmitOptions{OnDone: submitBulk}, NewRequest("importer", uint64(bulkCount), Put("document", strings.Repeat("d", 24<<10))))
	}
	submitBulk(nil)
	load.runLoad(time.Second)
	unlimitedCount := bulkCount
	load.runLoadUntil(5*time.Second, func() bool { return leader.GetStatus().Replication.FailoverStallSeconds > 1 })
	previousCount := bulkCount
	small := load.runLoad(2 * time.Second)
	require.Less(t, bulkCount-previousCount, 2*unlimitedCount*3/4, "the bulk writes in 2 s")
	require.Positive(t, bulkCount-previousCount)
	require.Less(t, small.getP99(), 3*siteRoundTrip)
}
