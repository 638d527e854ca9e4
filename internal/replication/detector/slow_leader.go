package detector

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

const (
	// A sync is late if it ends maxSyncLag, plus the cost of an election, after a majority has committed its
	// entries. A leader's disk is slow after slowDiskDuration of late syncs that are at most maxLateSyncGap apart.
	maxLateSyncGap   = 100 * time.Millisecond
	maxSyncLag       = 20 * time.Millisecond
	slowDiskDuration = 500 * time.Millisecond
	// A leader's disk has stalled if it applies nothing for stalledDiskTimeout.
	stalledDiskTimeout = time.Second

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
)

// Progress is the state of a leader's own log.
type Progress struct {
	CommitIndex, SyncedIndex, AppliedIndex cluster.LogIndex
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

	healthySince, transferAllowedAt time.Time
}

// NewSlownessMonitor returns the monitor of a leadership that starts now, or whose transfer starts now.
func (d *Detector) NewSlownessMonitor() SlownessMonitor {
	now := d.round.now
	return SlownessMonitor{detector: d, applyTimeout: NewTimeout(now, stalledDiskTimeout), transferAllowedAt: now.Add(slowLeaderRetryInterval)}
}

// CheckProgress runs in each round of the leader.
func (m *SlownessMonitor) CheckProgress(progress Progress) Slowness {
	d, now := m.detector, m.detector.round.now
	if progress.AppliedIndex > m.appliedIndex || progress.AppliedIndex >= progress.CommitIndex {
		m.appliedIndex, m.applyTimeout = progress.AppliedIndex, NewTimeout(now, stalledDiskTimeout)
	}
	m.timeSyncLag(progress, now)
	trackCondition(&m.healthySince, m.laggingSince.IsZero() && !d.IsStarved(), now)
	if !m.healthySince.IsZero() && now.Sub(m.healthySince) >= minHealthyDuration {
		m.transferAllowedAt = now
	}
	switch {
	case m.applyTimeout.checkExpiry(d.round):
		return StalledDisk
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
