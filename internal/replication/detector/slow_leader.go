package detector

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A sync is late if it ends maxSyncLag, plus the cost of an election, after a majority has committed its
	// entries. A leader's disk is slow after slowDiskDuration of late syncs that are at most maxLateSyncGap apart.
	maxLateSyncGap   = 100 * time.Millisecond
	maxSyncLag       = 20 * time.Millisecond
	slowDiskDuration = 500 * time.Millisecond
	// A leader's disk has stalled if it applies nothing for a timeout within these bounds.
	minStalledDiskTimeout, maxStalledDiskTimeout = time.Second, 16 * time.Second
	// An overload stalls any leader, and a new one has cold caches. So each transfer multiplies
	// the timeout of all nodes by stalledDiskBackoffFactor, and it halves per stalledDiskHalfLife.
	stalledDiskBackoffFactor = 4
	stalledDiskHalfLife      = time.Minute

	// Slowness that begins with a leadership may be its result, and would follow it to the next node. So a
	// slow leader must have led for minHealthyDuration without being slow, or else for slowLeaderRetryInterval.
	minHealthyDuration      = time.Second
	slowLeaderRetryInterval = time.Minute
)

// Slowness is the reason for which a leader should transfer its leadership.
type Slowness string

// The values of Slowness.
const (
	NotSlow     Slowness = ""
	StarvedCPU  Slowness = "starved of CPU time"
	SlowDisk    Slowness = "slow disk"
	StalledDisk Slowness = "stalled disk"
	// StalledCommits and StalledRead are the results of a StallMonitor.
	StalledCommits Slowness = "requests wait and nothing commits"
	StalledRead    Slowness = "stalled read"
	// SaturatedLinks is the result of a SaturationMonitor.
	SaturatedLinks Slowness = "saturated links"
	// SlowWrites means that the leader's own clients wait much longer than those of its followers.
	SlowWrites Slowness = "slow writes"
)

// Progress is the state of a leader's own log.
type Progress struct {
	LastIndex, CommitIndex, SyncedIndex, AppliedIndex cluster.LogIndex
	// TransmissionTime is at least the GetTransmissionTime of the largest uncommitted proposal.
	TransmissionTime time.Duration
	// ReplicatedAt is the last time at which each voter of some majority either held the whole log or gained entries.
	ReplicatedAt time.Time
}

// stalledDiskBackoff follows the transfers for StalledDisk of all leaders.
type stalledDiskBackoff struct {
	// term is the last one in which such a transfer started.
	term    ledger.Term
	timeout decayingMax
}

func (b *stalledDiskBackoff) getTimeout(now time.Time) time.Duration {
	return max(b.timeout.getValue(now), minStalledDiskTimeout)
}

func (d *Detector) getStalledDiskTimeout() time.Duration {
	return max(d.diskBackoff.getTimeout(d.round.now), getElectionCost(d.GetMajorityLatency()))
}

// RecordStalledDiskTransfer notes that the current leader has started a transfer because of a stall.
func (d *Detector) RecordStalledDiskTransfer() {
	if backoff, now := &d.diskBackoff, d.round.now; backoff.term != d.term {
		backoff.term = d.term
		backoff.timeout.addSample(min(stalledDiskBackoffFactor*backoff.getTimeout(now), maxStalledDiskTimeout), stalledDiskHalfLife, now)
	}
}

// SlownessMonitor compares a leader with its majority, for one leadership.
type SlownessMonitor struct {
	detector *Detector

	appliedIndex cluster.LogIndex
	applyTimeout Timeout

	// timedIndex was committed at timedAt, before this node had synced it.
	timedIndex cluster.LogIndex
	timedAt    time.Time
	// laggingSince and lateSyncAt are the ends of the first and the last of a run of late syncs.
	laggingSince, lateSyncAt time.Time

	startedAt, healthySince, transferAllowedAt time.Time
}

// NewSlownessMonitor returns the monitor of a leadership that starts now, or whose transfer starts now.
func (d *Detector) NewSlownessMonitor() SlownessMonitor {
	now := d.round.now
	return SlownessMonitor{detector: d, startedAt: now, applyTimeout: NewTimeout(now, d.getStalledDiskTimeout()), transferAllowedAt: now.Add(slowLeaderRetryInterval)}
}

// CheckProgress runs in each round of the leader.
func (m *SlownessMonitor) CheckProgress(progress Progress) Slowness {
	d, now := m.detector, m.detector.round.now
	if progress.AppliedIndex > m.appliedIndex || progress.AppliedIndex >= progress.CommitIndex {
		m.appliedIndex, m.applyTimeout = progress.AppliedIndex, NewTimeout(now, d.getStalledDiskTimeout())
	}
	m.timeSyncLag(progress, now)
	trackCondition(&m.healthySince, m.laggingSince.IsZero() && !d.IsStarved(), now)
	if !m.healthySince.IsZero() && now.Sub(m.healthySince) >= minHealthyDuration {
		m.transferAllowedAt = now
	}
	switch {
	case m.applyTimeout.checkExpiry(d.round):
		return StalledDisk
	case d.isSlowLeaderSince(m.startedAt):
		return SlowWrites
	case now.Before(m.transferAllowedAt):
	case d.IsStarved():
		d.resignedUntil = now.Add(LeaderlessTimeout)
		return StarvedCPU
	case !m.laggingSince.IsZero() && m.lateSyncAt.Sub(m.laggingSince) >= slowDiskDuration:
		return SlowDisk
	}
	return NotSlow
}

func (m *SlownessMonitor) timeSyncLag(progress Progress, now time.Time) {
	if progress.SyncedIndex < m.timedIndex {
		return
	}
	if m.timedIndex != 0 && now.Sub(m.timedAt) > maxSyncLag+getElectionCost(m.detector.commitLatency) {
		m.lateSyncAt = now
	}
	trackCondition(&m.laggingSince, now.Sub(m.lateSyncAt) <= maxLateSyncGap, now)
	if m.timedIndex = 0; progress.CommitIndex > progress.SyncedIndex {
		m.timedIndex, m.timedAt = progress.CommitIndex, now
	}
}
