package detector

import (
	"cmp"
	"math"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// throughputPeriod is the duration of one sample of the leader's throughput.
	throughputPeriod = time.Second
	// A link limits the commits while its data waits for minQueueDelay.
	minQueueDelay = 250 * time.Millisecond
	// Links are slow below minLinkBytesPerSecond, or once they carry slowdownFactor times less than they did for this leader or its predecessor.
	// An overload of links that are as fast as ever would only follow the leadership.
	slowdownFactor     = 4
	throughputHalfLife = time.Minute
	// After a request for an election, all nodes may share the cause. Until its links have been fast, a leader then waits this long instead.
	sharedSaturationTimeout = 5 * time.Minute
)

// SaturationMonitor finds that a leader commits only at the rate of links that are slow, for one leadership.
// The transport acknowledges data before it is synced, so a slow disk saturates no link.
type SaturationMonitor struct {
	detector  *Detector
	sampledAt time.Time
	// peakBytesPerSecond is the highest recent throughput to one follower.
	peakBytesPerSecond float64
	// saturatedSince is the start of consecutive samples in which slow links limited the commits, or zero.
	saturatedSince time.Time
	mayShareCause  bool
	// lastSaturatedAt is the last of those samples. It outlasts a silence of the followers.
	lastSaturatedAt time.Time
}

// leaderThroughput is what the links of the previous leaders have carried.
type leaderThroughput struct {
	peakBytesPerSecond float64
	recordedAt         time.Time
	// isProven is set if the last leader's links were fast until its end.
	isProven bool
}

// RecordLeaderThroughput takes the GetProvenThroughput of the present leader.
func (d *Detector) RecordLeaderThroughput(bytesPerSecond uint64) {
	if d.throughput.isProven = bytesPerSecond > 0; d.throughput.isProven {
		d.throughput.peakBytesPerSecond, d.throughput.recordedAt = float64(bytesPerSecond), d.round.now
	}
}

func (t leaderThroughput) getPeak(now time.Time) float64 {
	return t.peakBytesPerSecond * math.Exp2(-float64(now.Sub(t.recordedAt))/float64(throughputHalfLife))
}

// NewSaturationMonitor returns the monitor of a leadership that starts now. It compares this leader's links with those of
// its predecessor, unless that one has asked for an election because of them, in which case all nodes may share the cause.
func (d *Detector) NewSaturationMonitor() SaturationMonitor {
	now := d.round.now
	for _, member := range d.peers {
		member.sampledBytes = member.estimate.DeliveredBytes
	}
	monitor := SaturationMonitor{detector: d, sampledAt: now, mayShareCause: d.diskBackoff.getTimeout(now) > minStalledDiskTimeout}
	if d.throughput.isProven {
		monitor.AssumeOwnCause()
	}
	return monitor
}

// AssumeOwnCause tells a new monitor that other voters' links are likely to carry what those of the previous leaders did.
func (m *SaturationMonitor) AssumeOwnCause() {
	m.mayShareCause, m.peakBytesPerSecond = false, m.detector.throughput.getPeak(m.sampledAt)
}

// GetProvenThroughput returns the recent peak in bytes per second, or 0 if that is low or if all nodes may have slow links.
func (m *SaturationMonitor) GetProvenThroughput() uint64 {
	if m.mayShareCause || m.peakBytesPerSecond < minLinkBytesPerSecond {
		return 0
	}
	return uint64(m.peakBytesPerSecond)
}

// WasRecentlySaturated runs at the end of a leadership. A queue also delays the heartbeats, so the
// followers often replace a leader with slow links before it asks them to.
func (m *SaturationMonitor) WasRecentlySaturated() bool {
	const recentSampleCount = 3
	return !m.mayShareCause && m.detector.round.now.Sub(m.lastSaturatedAt) < recentSampleCount*throughputPeriod
}

// requestLinkSample measures a follower's link to its leader for one throughputPeriod.
type requestLinkSample struct {
	startAt                       time.Time
	startBytes                    uint64
	observationCount, queuedCount int
	// previousRate is the result of the previous sample.
	previousRate uint64
}

// SampleQueuedRequestRate runs for each response of a follower to a heartbeat. It returns the bytes per second of the link to the leader
// in the last sample if requests waited for that link in most of it, and otherwise 0. The queue drains in bursts, so one instant shows neither.
func (d *Detector) SampleQueuedRequestRate() uint64 {
	sample, leader, now := &d.requestLink, d.findPeer(d.leaderID), d.round.now
	if leader == nil {
		return 0
	}
	link := leader.estimate
	if sample.observationCount++; link.IsSaturated && link.QueueDelay >= minQueueDelay {
		sample.queuedCount++
	}
	if elapsed := now.Sub(sample.startAt); elapsed >= throughputPeriod {
		var rate uint64
		if 2*sample.queuedCount > sample.observationCount && !sample.startAt.IsZero() {
			rate = max(uint64(float64(link.DeliveredBytes-min(sample.startBytes, link.DeliveredBytes))/elapsed.Seconds()), 1)
		}
		*sample = requestLinkSample{startAt: now, startBytes: link.DeliveredBytes, previousRate: rate}
	}
	return sample.previousRate
}

// RecordQueuedRequestRate takes a follower's SampleQueuedRequestRate.
func (d *Detector) RecordQueuedRequestRate(peerID ledger.NodeID, bytesPerSecond uint64) {
	if member := d.findPeer(peerID); member != nil {
		member.requestBytesPerSecond = bytesPerSecond
	}
}

// sumQueuedRequestRates also reports whether every majority has a follower whose requests wait for its link. Those links
// starve the log without any queue on the leader. A minority's queues more likely result from its own uplink.
func (d *Detector) sumQueuedRequestRates() (bytesPerSecond float64, areRequestsLimited bool) {
	isQueued := func(member *peer) bool { return member.requestBytesPerSecond > 0 && d.IsResponsive(member.id) }
	for _, member := range d.peers {
		if isQueued(member) {
			bytesPerSecond += float64(member.requestBytesPerSecond)
		}
	}
	return bytesPerSecond, !d.isMajority(true, func(member *peer) bool { return !isQueued(member) })
}

// HasLongQueue reports whether the data for a follower, or its requests, wait long enough to limit the commits.
func (d *Detector) HasLongQueue(peerID ledger.NodeID) bool {
	member := d.findPeer(peerID)
	return member != nil && (member.estimate.QueueDelay >= minQueueDelay || member.requestBytesPerSecond > 0)
}

// CheckProgress runs in each round of the leader. After SaturatedLinks, the leader's messages ask its followers for an election.
// getFirstHopID returns a follower's relay, or else that follower.
func (m *SaturationMonitor) CheckProgress(progress Progress, getFirstHopID func(ledger.NodeID) ledger.NodeID) Slowness {
	d, now := m.detector, m.detector.round.now
	isResponsive := func(member *peer) bool { return d.IsResponsive(member.id) && member.flags&FlagDelayed == 0 }
	// A follower that pauses between two samples also fills its link's queue, and a new leader would not help.
	if !m.saturatedSince.IsZero() && !d.isMajority(false, isResponsive) {
		m.saturatedSince = time.Time{}
	}
	elapsed := now.Sub(m.sampledAt)
	if elapsed < throughputPeriod {
		return NotSlow
	}
	// queuedRate is the highest throughput of a link with a queue.
	var highestRate, queuedRate float64
	for _, member := range d.peers {
		rate := float64(member.estimate.DeliveredBytes-min(member.sampledBytes, member.estimate.DeliveredBytes)) / elapsed.Seconds()
		if member.sampledBytes, highestRate = member.estimate.DeliveredBytes, max(highestRate, rate); member.estimate.QueueDelay >= minQueueDelay {
			queuedRate = max(queuedRate, rate)
		}
	}
	isLimited := progress.CommitIndex < progress.LastIndex && !d.isMajority(true, func(member *peer) bool {
		return isResponsive(member) && cmp.Or(d.findPeer(getFirstHopID(member.id)), member).estimate.QueueDelay < minQueueDelay
	})
	if requestRate, areRequestsLimited := d.sumQueuedRequestRates(); areRequestsLimited && !isLimited {
		// The leader's own clients may still be served well, which the rate of its log shows.
		isLimited, queuedRate = true, max(requestRate, highestRate)
	}
	if !isLimited {
		m.peakBytesPerSecond *= math.Exp2(-float64(elapsed) / float64(throughputHalfLife))
		m.mayShareCause = m.mayShareCause && highestRate < minLinkBytesPerSecond
	}
	m.sampledAt, m.peakBytesPerSecond = now, max(m.peakBytesPerSecond, highestRate)
	d.RecordLeaderThroughput(m.GetProvenThroughput())
	isSlow := queuedRate < max(minLinkBytesPerSecond, m.peakBytesPerSecond/slowdownFactor)
	// Only a majority without this leader can replace it, since a transfer would wait in its queues.
	trackCondition(&m.saturatedSince, isLimited && isSlow && d.isMajority(false, isResponsive), now)
	if !m.saturatedSince.IsZero() {
		m.lastSaturatedAt = now
	}

	timeout := stallTimeoutFactor*d.diskBackoff.getTimeout(now) + progress.TransmissionTime
	if m.mayShareCause {
		timeout = sharedSaturationTimeout
	}
	if m.saturatedSince.IsZero() || now.Sub(m.saturatedSince) < timeout {
		return NotSlow
	}
	m.saturatedSince, m.mayShareCause = time.Time{}, true
	d.RecordLeaderThroughput(0)
	d.resignAfterStall()
	// The election does not wait in this leader's queues, but it does wait for the followers' syncs.
	d.commitLatency, d.latencyHistory.lastSample = maxLatencySample, maxLatencySample
	return SaturatedLinks
}
