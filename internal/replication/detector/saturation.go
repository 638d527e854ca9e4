package detector

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

const (
	// A proposal is queued on the links if it has a backlog of minBacklogBytes, and waits after the leader's own sync for
	// minQueueDelay, for queueDelayFactor times the latency without a queue, and for longer than minLinkBytesPerSecond explains.
	minBacklogBytes  = 16 << 10
	minQueueDelay    = time.Second
	queueDelayFactor = 4
	// After a request for an election, all nodes may share the cause. Until its links have been fast, a leader then waits this long instead.
	sharedSaturationTimeout = 5 * time.Minute
)

// SaturationMonitor finds that a leader commits only at the rate of links below minLinkBytesPerSecond, for one leadership.
// Any other cause commits faster than that, delays the leader's own syncs too, or leaves no majority of healthy followers.
type SaturationMonitor struct {
	detector    *Detector
	sample      proposalSample
	commitIndex cluster.LogIndex
	// proposedBytes counts the proposals after that of sample.
	proposedBytes int
	// minLatency is the lowest commit latency of this leadership, or 0 before its first commit.
	minLatency time.Duration
	// saturatedSince is when the first of consecutive samples was found queued, or zero.
	saturatedSince time.Time
	mayShareCause  bool
	// isDelayExplained is set if the last sample that took minQueueDelay or longer was not queued on the links.
	isDelayExplained bool
}

// proposalSample times one proposal. Its index is 0 once that is committed.
type proposalSample struct {
	index cluster.LogIndex
	// backlogBytes is at least the size of this proposal and of the uncommitted ones before it.
	payloadBytes, backlogBytes int
	proposedAt, syncedAt       time.Time
}

// NewSaturationMonitor returns the monitor of a leadership that starts now, with the entry at firstIndex.
func (d *Detector) NewSaturationMonitor(firstIndex cluster.LogIndex) SaturationMonitor {
	now := d.round.now
	return SaturationMonitor{detector: d, sample: proposalSample{index: firstIndex, proposedAt: now}, mayShareCause: d.diskBackoff.getTimeout(now) > minStalledDiskTimeout}
}

// RecordProposal takes each proposal of the leader.
func (m *SaturationMonitor) RecordProposal(index cluster.LogIndex, payloadBytes int) {
	if m.proposedBytes += payloadBytes; m.sample.index == 0 {
		m.sample = proposalSample{index: index, payloadBytes: payloadBytes, backlogBytes: m.proposedBytes, proposedAt: m.detector.round.now}
		m.proposedBytes = 0
	}
}

// NeedsProposals reports whether the leader must keep proposing on congested links, because it may yet be replaced for them.
// Holding proposals drains the queue that its SaturationMonitor times.
func (d *Detector) NeedsProposals() bool {
	return d.maySaturateLinks && d.hasHealthyFollowerMajority(d.round.now)
}

// CheckProgress runs in each round of the leader. After SaturatedLinks, the leader's messages ask its followers for an election.
func (m *SaturationMonitor) CheckProgress(progress Progress) Slowness {
	d, sample, now := m.detector, &m.sample, m.detector.round.now
	d.maySaturateLinks = !m.mayShareCause && !m.isDelayExplained
	if sample.index == 0 {
		return NotSlow
	}
	trackCondition(&sample.syncedAt, progress.SyncedIndex >= sample.index, now)
	// A StallMonitor covers the time without a commit.
	if progress.CommitIndex == m.commitIndex {
		return NotSlow
	}
	m.commitIndex = progress.CommitIndex
	isQueued := m.isSampleQueued() && progress.CommitIndex < progress.LastIndex
	if isQueued || progress.CommitIndex >= sample.index {
		trackCondition(&m.saturatedSince, isQueued, now)
	}
	if progress.CommitIndex >= sample.index {
		m.completeSample()
	}
	if progress.CommitIndex == progress.LastIndex {
		m.proposedBytes = 0
	}
	timeout := stallTimeoutFactor*d.diskBackoff.getTimeout(now) + progress.TransmissionTime
	if m.mayShareCause {
		timeout = sharedSaturationTimeout
	}
	if !isQueued || now.Sub(m.saturatedSince) < timeout {
		return NotSlow
	}
	m.saturatedSince, m.mayShareCause = time.Time{}, true
	d.resignAfterStall()
	// The election does not wait in this leader's queues, but it does wait for the syncs of the healthy followers.
	latency := max(m.minLatency, maxFastLogLatency)
	d.commitLatency, d.latencyHistory.lastSample = latency, latency
	return SaturatedLinks
}

func (m *SaturationMonitor) completeSample() {
	latency := m.detector.round.now.Sub(m.sample.proposedAt)
	if m.minLatency == 0 || latency < m.minLatency {
		m.minLatency = latency
	}
	if m.sample.payloadBytes > 0 && exceedsMinLinkRate(m.sample.payloadBytes, latency) {
		m.mayShareCause = false
	}
	if latency >= minQueueDelay {
		m.isDelayExplained = !m.isSampleQueued()
	}
	m.sample = proposalSample{}
}

func (m *SaturationMonitor) isSampleQueued() bool {
	sample := &m.sample
	if sample.syncedAt.IsZero() || sample.backlogBytes < minBacklogBytes || !m.detector.hasHealthyFollowerMajority(sample.proposedAt) {
		return false
	}
	delay, baseLatency := m.detector.round.now.Sub(sample.syncedAt), max(m.minLatency, sample.syncedAt.Sub(sample.proposedAt))
	return delay >= max(minQueueDelay, queueDelayFactor*baseLatency) && !exceedsMinLinkRate(sample.backlogBytes, delay)
}

func exceedsMinLinkRate(sizeBytes int, duration time.Duration) bool {
	return float64(sizeBytes) >= minLinkBytesPerSecond*duration.Seconds()
}
