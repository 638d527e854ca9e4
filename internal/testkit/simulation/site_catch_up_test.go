package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

// shortLogConfig trims the WAL after a few writes.
var shortLogConfig = Config{NodeCount: 3, SnapshotInterval: 10, WALSegmentBytes: 8 << 10, WALRetentionBytes: 8 << 10}

func TestRecentLogOutlastsItsRetentionWhileTheDiskHasSpace(t *testing.T) {
	for name, scenario := range map[string]struct {
		outage       time.Duration
		lacksSpace   bool
		expectsFiles bool
	}{
		"short outage": {outage: 10 * time.Second},
		"long outage":  {outage: 30 * time.Second, expectsFiles: true},
		"low disk":     {outage: 10 * time.Second, lacksSpace: true, expectsFiles: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := shortLogConfig
			config.WALRetentionDuration, config.LacksSpaceForWAL = 20*time.Second, scenario.lacksSpace
			c := startLedCluster(t, config)
			c.Nodes[2].KillProcess()
			commitWrites(c.Nodes[0], 60)
			c.RunFor(scenario.outage)
			commitWrites(c.Nodes[0], 60)
			c.Nodes[2].StartProcess()
			c.WaitUntilReady()
			require.Equal(t, scenario.expectsFiles, c.Coverage["catch-up"] > 0, "whether the node copied files")
			c.CheckInvariants()
		})
	}
}

// Node 3 takes no entries, as during a copy of files.
func TestHoldKeepsTheLogUntilItEnds(t *testing.T) {
	sendHold := func(holder *Node, index cluster.LogIndex) {
		replica.SendLogHold(holder.process, holder.process.getPeerBuild, []ledger.NodeID{1, 2}, index)
	}
	for name, endHold := range map[string]func(holder *Node){
		"release":    func(holder *Node) { sendHold(holder, 0) },
		"disconnect": (*Node).KillProcess,
		"expiry":     func(holder *Node) { holder.cluster.RunFor(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLedCluster(t, shortLogConfig)
			leader, holder := c.Nodes[0], c.Nodes[2]
			c.RunFor(time.Second)
			heldIndex := holder.GetStatus().Applied
			c.DropMessages(To(holder), OfKind(cluster.RaftMessage))
			sendHold(holder, heldIndex)
			commitWrites(leader, 60)
			require.LessOrEqual(t, leader.GetReplica().GetLogStartIndex(), heldIndex, "the start of the held log")
			endHold(holder)
			commitWrites(leader, 60)
			require.Greater(t, leader.GetReplica().GetLogStartIndex(), heldIndex, "the start of the log after the hold")
			c.CheckInvariants()
		})
	}
}

// The link carries 1.15 copies of the log, so the follower needs over ten seconds.
func TestFollowerThatGainsRenewsItsHold(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	load := startSiteLoad(t, Config{LabelsSites: true}, 1.15)
	follower := load.Nodes[4]
	follower.KillProcess()
	load.runLoad(4 * time.Second)
	holds := load.WatchMessages(From(follower), To(load.Nodes[0]), OfKind(cluster.LogHoldMessage))
	follower.StartProcess()
	load.runLoadUntil(15*time.Second, holds.HasMatched)
	require.False(t, follower.IsReady(), "the follower was current before its first hold")
	load.WaitUntilReady()
	require.Len(t, holds.Matched, 2, "one hold and its release")
}
