package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

// A siteLoad writes siteValueBytes every siteWriteInterval. One copy of its log takes about siteLogMbit.
const (
	siteWriteInterval = 5 * time.Millisecond
	siteValueBytes    = 4000
	siteLogMbit       = 7.4
	siteRoundTrip     = 10 * time.Millisecond
)

// siteLoad is a steady load on five nodes in sites of 2, 2 and 1, of which node 1 leads at first.
type siteLoad struct {
	*Cluster
	// entryNodes take the writes in turn.
	entryNodes []*Node
	writeCount int
}

type loadResult struct {
	// waits is sorted, and omits the writes that did not commit in time.
	waits      []time.Duration
	longestGap time.Duration
}

func (r loadResult) getP99() time.Duration {
	return r.waits[len(r.waits)*99/100]
}

// skipSiteLoadIfShort spares the race detector, which needs gigabytes for such a load and can find nothing on its one goroutine.
func skipSiteLoadIfShort(reporter Reporter) {
	if t, isTest := reporter.(*testing.T); isTest && testing.Short() {
		t.Skip("a load across sites is too slow for -short")
	}
}

// startSiteLoad gives each link the bandwidth of copyCount copies of the log, and runs the load until the round trips are known.
func startSiteLoad(reporter Reporter, config Config, copyCount float64) *siteLoad {
	skipSiteLoadIfShort(reporter)
	config.Sites = sitenet.NewTopology([]int{2, 2, 1}, sitenet.Conditions{RoundTrip: siteRoundTrip, Jitter: time.Millisecond, Mbit: copyCount * siteLogMbit})
	config.WALSegmentBytes, config.ChunkSizeBytes = cmp.Or(config.WALSegmentBytes, 4<<20), 4<<20
	c := NewCluster(reporter, config)
	c.ElectLeader(c.Nodes[0])
	c.WaitUntilReady()
	load := &siteLoad{Cluster: c, entryNodes: c.Nodes[:2]}
	load.runLoad(time.Second)
	return load
}

func (l *siteLoad) runLoad(duration time.Duration) (result loadResult) {
	var waits []time.Duration
	committedAt := l.GetTime()
	for range duration / siteWriteInterval {
		l.writeCount++
		submittedAt := l.GetTime()
		l.entryNodes[l.writeCount%len(l.entryNodes)].SubmitWithOptions(SubmitOptions{OnDone: func(submission *Submission) {
			if submission.Results[0].Code == transaction.Committed {
				committedAt, waits = l.GetTime(), append(waits, l.GetTime().Sub(submittedAt))
			}
		}}, NewRequest(fmt.Sprint("terminal-", l.writeCount), 1, Put("container", strings.Repeat("v", siteValueBytes))))
		l.RunFor(siteWriteInterval)
		result.longestGap = max(result.longestGap, l.GetTime().Sub(committedAt))
	}
	result.waits = slices.Sorted(slices.Values(waits))
	return result
}

// runLoadUntil returns the duration of the load, which is at least timeout unless condition holds.
func (l *siteLoad) runLoadUntil(timeout time.Duration, condition func() bool) (elapsed time.Duration) {
	const step = 10 * siteWriteInterval
	for ; elapsed < timeout && !condition(); elapsed += step {
		l.runLoad(step)
	}
	return elapsed
}

// getSentBytes counts the traffic from the site of one node to that of another.
func (l *siteLoad) getSentBytes(from, to *Node) float64 {
	sites := l.network.sites
	return float64(sites.GetPath(sites.Topology.GetSite(from.ID), sites.Topology.GetSite(to.ID)).GetSentBytes())
}

// findRelay returns the node of the second site that relays, and the other.
func (l *siteLoad) findRelay() (relay, recipient *Node) {
	l.reporter.Helper()
	for _, follower := range l.GetLeader().GetStatus().Replication.Followers {
		if follower.RelayID != 0 {
			return l.GetNode(follower.RelayID), l.GetNode(follower.ID)
		}
	}
	l.reporter.Fatalf("no follower has a relay")
	return nil, nil
}
