package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/ledger"
)

// Raft would send a returning follower maxInflightBytes at once, and every commit
// would wait behind them on the leader's link. So a busy leader sends it as many
// old bytes as it proposes new ones, plus backlogStepBytes per commit latency. If
// the link still queues, that latency grows and the rate falls. See
// journal/46-latency-between-machines.md.
const (
	backlogStepBytes  = 256 << 10
	backlogBurstBytes = 2 * backlogStepBytes
	// These bound the gain on a follower's lag to between 26 and 262 MB/s.
	minBacklogStepInterval = time.Millisecond
	maxBacklogStepInterval = 10 * time.Millisecond
	// A proposal that is this late shows that the current followers cannot commit.
	// One with a stalled disk still answers heartbeats and holds every applied entry.
	maxPacedCommitDelay = 200 * time.Millisecond
)

// backlogPacer is a token bucket for the applied entries that Raft sends. Its zero value limits nothing.
type backlogPacer struct {
	isLimiting bool
	// laggingCount is the number of responsive followers whose next entry is applied.
	laggingCount int
	// creditBytes is negative after an entry that exceeded it.
	creditBytes int
	refilledAt  time.Time
	// grantBytes is the credit for the last proposal, which does not count towards backlogBurstBytes.
	grantBytes int
}

func (p *backlogPacer) refillCredit(now time.Time, commitLatency time.Duration) {
	interval := min(max(commitLatency, minBacklogStepInterval), maxBacklogStepInterval)
	p.addCredit(int(backlogStepBytes * min(now.Sub(p.refilledAt), time.Second) / interval))
	p.refilledAt = now
}

func (p *backlogPacer) recordProposal(payloadBytes int) {
	p.grantBytes = p.laggingCount * payloadBytes
	p.addCredit(p.grantBytes)
}

func (p *backlogPacer) addCredit(earnedBytes int) {
	p.creditBytes = min(p.creditBytes+earnedBytes, max(p.creditBytes, backlogBurstBytes+p.grantBytes))
}

// limitRead returns how many of maxBytes may be sent now.
func (p *backlogPacer) limitRead(maxBytes uint64) uint64 {
	if !p.isLimiting {
		return maxBytes
	}
	return min(maxBytes, uint64(max(p.creditBytes, 0)))
}

func (p *backlogPacer) recordRead(entries []*raftpb.Entry) {
	if p.isLimiting {
		for _, entry := range entries {
			p.creditBytes -= len(entry.Data)
		}
	}
}

// updateBacklogPacer sets no limit while commits wait for a lagging follower, or
// under light load, where Raft would ask for entries again only at a distant heartbeat.
func (l *leadership) updateBacklogPacer() {
	n := l.node
	pacer := &l.backlogPacer
	pacer.laggingCount = 0
	voterCount, currentCount := 0, 0
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isResponsive := n.detector.IsResponsive(ledger.NodeID(id))
		if isResponsive && cluster.LogIndex(progress.Next) <= n.applied.index {
			pacer.laggingCount++
		}
		if progress.IsLearner || id == placeholderVoterID {
			return
		}
		voterCount++
		if isResponsive && cluster.LogIndex(progress.Match) >= n.applied.index {
			currentCount++
		}
	})
	isStalled := l.timedIndex != 0 && n.now.Sub(l.timedAt) > maxPacedCommitDelay+2*n.detector.GetCommitLatency()
	pacer.isLimiting = n.detector.GetHeartbeatInterval() == detector.MinHeartbeatInterval && currentCount >= cluster.GetMajority(voterCount) && !isStalled
}
