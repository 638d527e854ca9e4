package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// The leader sends about one heartbeat per loadPerHeartbeat small transactions,
// so heartbeats cost a fixed share of its work, and a silent leader delays a
// fixed number of requests. It announces the interval, and followers derive
// their timeout from it. journal/34-fleet.md has the figures.
const (
	busyHeartbeatInterval = 10 * time.Millisecond
	idleHeartbeatInterval = 500 * time.Millisecond

	loadPerHeartbeat = 8
	// A proposal is one unit of load, and one more per loadUnitBytes.
	loadUnitBytes = 512
	// A sample ends after loadPerSample units, or after slowdownDelay.
	loadPerSample = 64
	// The interval shrinks at once, but at most doubles per slowdownDelay.
	slowdownDelay = 2 * time.Second

	// A peer is silent after missedHeartbeatCount heartbeats, or once one is maxHeartbeatDelay late.
	missedHeartbeatCount = 5
	maxHeartbeatDelay    = 750 * time.Millisecond
)

func getSilenceTimeout(heartbeatInterval time.Duration) time.Duration {
	return min(missedHeartbeatCount*heartbeatInterval, heartbeatInterval+maxHeartbeatDelay)
}

// loadSample is the load since startAt.
type loadSample struct {
	startAt time.Time
	load    int
}

func (l *leadership) recordLoad(payloadBytes int, now time.Time) {
	l.sample.load += 1 + payloadBytes/loadUnitBytes
	l.adaptHeartbeatInterval(now)
}

func (l *leadership) adaptHeartbeatInterval(now time.Time) {
	elapsed := now.Sub(l.sample.startAt)
	if l.sample.load < loadPerSample && elapsed < slowdownDelay {
		return
	}
	target := elapsed * loadPerHeartbeat / time.Duration(max(l.sample.load, 1))
	target = min(max(target, busyHeartbeatInterval), idleHeartbeatInterval)
	l.sample = loadSample{startAt: now}
	if target > l.heartbeatInterval && now.Before(l.slowdownAt) {
		return
	}
	if target < l.heartbeatInterval {
		l.heartbeatAt = now
	}
	l.heartbeatInterval, l.slowdownAt = min(target, 2*l.heartbeatInterval), now.Add(slowdownDelay)
}

// isResponsive reports whether id is this leader or a follower that is not silent.
func (n *Node) isResponsive(id ledger.NodeID) bool {
	timeout := getSilenceTimeout(n.leadership.heartbeatInterval) + 2*n.election.commitLatency
	return id == n.options.NodeID || n.now.Sub(n.leadership.followers[id].at) < timeout
}

// sendHeartbeat ticks Raft, which counts its quorum check in ticks. While the
// majority is silent the ticks are frequent, so a cut-off leader steps down soon.
func (n *Node) sendHeartbeat() {
	state := &n.leadership
	state.adaptHeartbeatInterval(n.now)
	voterCount, responsiveCount := 0, 0
	n.replicatedIndex = n.lastPosition.Index
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		n.replicatedIndex = min(n.replicatedIndex, cluster.LogIndex(progress.Match))
		if progress.IsLearner || id == placeholderVoterID {
			return
		}
		voterCount++
		if n.isResponsive(ledger.NodeID(id)) {
			responsiveCount++
		}
	})
	state.heartbeatAt = n.now.Add(state.heartbeatInterval)
	if responsiveCount < cluster.GetMajority(voterCount) {
		state.heartbeatAt = n.now.Add(busyHeartbeatInterval)
	}
	n.raft.Tick()
	n.refreshState()
}
