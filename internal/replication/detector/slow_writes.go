package detector

import (
	"math"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A node is slow if it keeps delaying the small writes of its clients by much more than the whole latency of its peers' clients.
// It is then not chosen as leader, and transfers if it leads. journal/decisions/490-a-slow-node-by-its-result.md has the figures.
//
// Invariants:
//   - Only a localDelay is evidence against a node. The wait for a link, for the leader or for a costly request would follow a writer to any node.
//   - A node sheds its writers only for its stalls. The entry node's timeout for lookups, and a leader's transfer, avoid a slow disk.
//   - A node is compared with the upper median of its peers, in which a slow peer counts as infinitely slow. So at most a minority
//     stays slow, and neither an overload nor a stall of all nodes makes one slow.
//   - A follower is slow only while some peer that is not slow serves writes. sample_stalls.go has a second comparison for a leader.
//   - A node whose localDelay is at most minExcessLatency, plus its distance to the leader, sends no message, unless it is a busy leader with a late loop.
const (
	// writeSampleDuration is the shortest duration of a sample. A sample is judged when the next one ends, by when the peers have answered.
	writeSampleDuration = time.Second
	// latencyAnswerLifetime bridges answers and queries that wait on a slow link.
	latencyAnswerLifetime = 4 * writeSampleDuration
	// A peer answers with a latency only if its recent samples have minReferenceWriteCount writes.
	minReferenceWriteCount = 5

	// A sample is slow if its localDelay exceeds slowLatencyFactor times the reference, or sheddingLatencyFactor times while the node is slow.
	slowLatencyFactor, sheddingLatencyFactor = 3, 2
	// Its excess over the reference must also reach minExcessLatency plus the standard error of writes that deviate by latencyDeviation.
	minExcessLatency, latencyDeviation = 10 * time.Millisecond, 250 * time.Millisecond

	// A slow sample adds 1 to the score, and any other subtracts 1. So a node is slow only if most of its samples are.
	minSlowScore = 5

	// A node without writers has no samples, so it stays slow for a hold time after its last slow one. That time grows by
	// holdGrowthFactor if the node is slow again within maxSlowHold.
	minSlowHold, maxSlowHold = 10 * time.Second, 10 * time.Minute
	holdGrowthFactor         = 4

	// A leader first tries a transfer, after which its writers may be served well. leaderSheddingDelay lets a sample show that.
	leaderSheddingDelay = 3 * writeSampleDuration
	// A leader that is found slow within minFastLeaderDuration may be slow because it leads, and waits for slowLeaderRetryInterval.
	minFastLeaderDuration = 8 * writeSampleDuration

	// slowPeerLatency is the latency that stands for a slow peer.
	slowPeerLatency = time.Duration(math.MaxInt64)
	// lateLoopBit replaces the lowest bit of the latency in a LatencyAnswer, and is the sender's hasLateLoop.
	lateLoopBit = 1
)

// WriteSample sums the times for which a node has held small writes.
type WriteSample struct {
	Count         int
	TotalDuration time.Duration
}

// getMean returns 0 for an empty sample.
func (s WriteSample) getMean() time.Duration {
	return s.TotalDuration / time.Duration(max(s.Count, 1))
}

// exceedsReference compares a sample with the latency of the peers. distance is the round trip to the leader without queues. It is not
// subtracted from the reference, since a commit offer lets a distant peer answer within about its round trip.
func (s WriteSample) exceedsReference(reference time.Duration, factor int, distance time.Duration) bool {
	margin := minExcessLatency + time.Duration(float64(latencyDeviation)/math.Sqrt(float64(max(s.Count, 1))))
	return s.getMean() > max(time.Duration(factor)*reference, reference+margin)+2*distance
}

// localDelay holds the parts of a sample's latency that the node itself has caused.
type localDelay struct {
	// stalls is the wait for a process that did not run. withReads adds the wait for one read of a leader's store.
	stalls, withReads WriteSample
}

// writeMonitor compares this node's small writes with those of its peers.
type writeMonitor struct {
	// samples holds the open sample, which began at sampleStartAt, and then the two before it.
	samples            [3]WriteSample
	sampleStartAt      time.Time
	sampleStartCPUTime time.Duration
	// stalls and reads belong to the open sample, and lastDelay to the one before it.
	stalls         sampleStalls
	reads          WriteSample
	lastDelay      localDelay
	probesStalls   bool
	leaderBaseline leaderBaseline
	score          int

	// hasLateLoop is set if the loop was late for more than maxHealthyShare of the last sample. Unlike FlagDelayed, it includes delays below the commit latency.
	hasLateLoop bool

	// slowSince is zero unless this node is slow. lastSlowAt and holdDuration outlast that.
	slowSince, lastSlowAt, holdUntil, recoveredAt time.Time
	holdDuration                                  time.Duration
	sheddingAllowedAt                             time.Time
	// isShedding is unset while the node's remaining writers are served well. hasShed lasts until the node has recovered.
	isShedding, hasShed bool
	// slowPeerIDs is replaced, and never modified.
	slowPeerIDs []ledger.NodeID
}

// peerWrites is what a peer has said about its small writes.
type peerWrites struct {
	// latency is 0 if the peer serves too few writes.
	latency                time.Duration
	answeredAt, slowSeenAt time.Time
	hasLateLoop            bool
	// distance is the round trip to the peer without queues. It does not rise in a stalled sample, whose round trips include this node's own stalls.
	distance time.Duration
}

// RecordWrites adds the small writes that this node has answered, or that have timed out, since the last call.
func (d *Detector) RecordWrites(writes WriteSample) {
	open := &d.writes.samples[0]
	open.Count, open.TotalDuration = open.Count+writes.Count, open.TotalDuration+writes.TotalDuration
}

// RecordRead adds the duration of one read that this leader has made for small writes.
func (d *Detector) RecordRead(duration time.Duration) {
	d.writes.reads.Count++
	d.writes.reads.TotalDuration += duration
}

// computeLocalDelay takes the open sample, with its arrival wait, and the CPU usage during it.
func (d *Detector) computeLocalDelay(sample WriteSample, elapsed time.Duration, cores float64) localDelay {
	m := &d.writes
	var stallWait time.Duration
	if m.stalls.isStalled(elapsed) && cores <= maxStalledUsageShare*float64(d.options.ProcessorCount) {
		stallWait = m.stalls.getArrivalWait(elapsed)
	}
	return localDelay{
		stalls:    WriteSample{sample.Count, time.Duration(sample.Count) * stallWait},
		withReads: WriteSample{sample.Count, min(time.Duration(sample.Count)*(stallWait+m.reads.getMean()), sample.TotalDuration)},
	}
}

// AdvanceWriteSamples runs in each round, and reports whether a sample has ended. It needs no timer, since a round follows each heartbeat.
func (d *Detector) AdvanceWriteSamples() (hasEnded bool) {
	m, now := &d.writes, d.round.now
	m.stalls.recordRound(d.round)
	elapsed := now.Sub(m.sampleStartAt)
	if elapsed < writeSampleDuration {
		return false
	}
	ended, judged := m.samples[0], m.samples[1]
	ended.TotalDuration += time.Duration(ended.Count) * m.stalls.getArrivalWait(elapsed)
	for _, member := range d.peers {
		if roundTrip := member.estimate.MinRoundTrip; roundTrip > 0 && (roundTrip < member.writes.distance || !m.stalls.isStalled(elapsed)) {
			member.writes.distance = roundTrip
		}
	}
	cpuTime := d.options.GetCPUTime()
	cores := float64(cpuTime-m.sampleStartCPUTime) / float64(elapsed)
	isStalledLeader, judgedDelay := d.checkLeaderSample(ended, elapsed, cores), m.lastDelay
	m.lastDelay, m.reads, m.sampleStartCPUTime = d.computeLocalDelay(ended, elapsed, cores), WriteSample{}, cpuTime
	m.probesStalls = ended.exceedsReference(0, 1, d.getLeaderDistance()) || judged.exceedsReference(0, 1, d.getLeaderDistance())
	m.hasLateLoop = float64(m.stalls.totalDuration) > maxHealthyShare*float64(elapsed)
	isLateLeader := d.isLeading() && m.hasLateLoop && d.pacer.needsKeepAlives()
	m.samples, m.sampleStartAt, m.stalls = [3]WriteSample{{}, ended, judged}, now, sampleStalls{lastRoundAt: now}
	d.judgeWriteSample(judgedDelay, isStalledLeader)
	if d.HasSlowWrites() || isLateLeader || m.lastDelay.withReads.exceedsReference(0, 1, d.getLeaderDistance()) {
		query := Message{Type: LatencyQuery}
		if d.HasSlowWrites() {
			query.Type = SlowLatencyQuery
		}
		for _, member := range d.peers {
			d.sendMessage(member.id, cluster.ControlStream, query.Encode())
		}
	}
	d.updateSlowPeers()
	return true
}

func (d *Detector) judgeWriteSample(delay localDelay, isStalledLeader bool) {
	m, now, sample := &d.writes, d.round.now, delay.stalls
	reference, hasReference := d.getReferenceLatency()
	factor := slowLatencyFactor
	if d.HasSlowWrites() {
		factor = sheddingLatencyFactor
	}
	isSlowSample := isStalledLeader || hasReference && delay.withReads.exceedsReference(reference, factor, d.getLeaderDistance())
	if isSlowSample {
		m.score = min(m.score+1, minSlowScore)
	} else if sample.Count > 0 || !d.holdsWrites { // A write that outlasts a sample is no sign of health.
		m.score = max(m.score-1, 0)
	}
	if !d.HasSlowWrites() && m.score == minSlowScore {
		if m.slowSince = now; m.recoveredAt.IsZero() || now.Sub(m.recoveredAt) > maxSlowHold {
			m.holdDuration = minSlowHold
		} else {
			m.holdDuration = min(holdGrowthFactor*m.holdDuration, maxSlowHold)
		}
		if d.isLeading() {
			m.sheddingAllowedAt = now.Add(leaderSheddingDelay)
		}
	}
	switch {
	case !d.HasSlowWrites():
	case isSlowSample:
		m.lastSlowAt, m.holdUntil = now, now.Add(m.holdDuration)
		m.isShedding = hasReference && sample.exceedsReference(reference, factor, d.getLeaderDistance()) && !now.Before(m.sheddingAllowedAt)
		m.hasShed = m.hasShed || m.isShedding
	case !hasReference || !now.Before(m.holdUntil) && !d.expectsSlowWrites(sample):
		m.slowSince, m.recoveredAt, m.isShedding, m.hasShed = time.Time{}, now, false, false
	case sample.Count >= minReferenceWriteCount && sample.getMean() <= sheddingLatencyFactor*reference+2*d.getLeaderDistance():
		m.isShedding = false
	}
}

// expectsSlowWrites keeps the writers from returning to a node whose loop still runs late, unlike those of a majority.
func (d *Detector) expectsSlowWrites(sample WriteSample) bool {
	now := d.round.now
	return sample.Count < minReferenceWriteCount && d.stalls.meanShare > maxHealthyShare &&
		d.leader.report.Flags&FlagHealthyMajority != 0 && now.Sub(d.writes.lastSlowAt) < maxSlowHold
}

// getReferenceLatency returns the upper median of the peers that serve writes, unless that is a slow one.
// It is at least the commit latency, since a peer may answer only repeated requests, which need no commit.
func (d *Detector) getReferenceLatency() (reference time.Duration, hasReference bool) {
	latencies := make([]time.Duration, 0, typicalPeerCount)
	for _, member := range d.peers {
		if member.writes.latency > 0 && d.round.now.Sub(member.writes.answeredAt) < latencyAnswerLifetime && d.IsConnected(member.id) {
			latencies = append(latencies, member.writes.latency)
		}
	}
	if slices.Sort(latencies); len(latencies) == 0 || latencies[len(latencies)/2] == slowPeerLatency {
		return 0, false
	}
	return max(latencies[len(latencies)/2], d.commitLatency), true
}

// getLeaderDistance returns the round trip to the leader without queues, plus that to a relay.
func (d *Detector) getLeaderDistance() (distance time.Duration) {
	for _, member := range d.peers {
		if member.id == d.leaderID || member.id == d.router.route.RelayID {
			distance += member.writes.distance
		}
	}
	return distance
}

// handleLatencyQuery answers with the slowest recent sample, so that the answer covers the time of the querying node's sample.
func (d *Detector) handleLatencyQuery(member *peer, isSenderSlow bool) {
	if member.writes.slowSeenAt = (time.Time{}); isSenderSlow {
		member.writes.slowSeenAt = d.round.now
	}
	d.updateSlowPeers()
	var latency time.Duration
	writeCount := 0
	for _, sample := range d.writes.samples {
		latency, writeCount = max(latency, sample.getMean(), time.Microsecond), writeCount+sample.Count
	}
	if d.HasSlowWrites() {
		latency = slowPeerLatency
	} else if writeCount < minReferenceWriteCount {
		latency = 0
	}
	if latency &^= lateLoopBit; d.writes.hasLateLoop {
		latency |= lateLoopBit
	}
	d.sendMessage(member.id, cluster.ControlStream, Message{Type: LatencyAnswer, Term: ledger.Term(latency)}.Encode())
}

func (d *Detector) handleLatencyAnswer(member *peer, nanoseconds uint64) {
	member.writes.latency, member.writes.answeredAt = slowPeerLatency, d.round.now
	if member.writes.hasLateLoop = nanoseconds&lateLoopBit != 0; nanoseconds < uint64(time.Hour) {
		member.writes.latency = time.Duration(nanoseconds &^ lateLoopBit)
	}
}

func (d *Detector) updateSlowPeers() {
	d.writes.slowPeerIDs = nil
	for _, member := range d.peers {
		if d.round.now.Sub(member.writes.slowSeenAt) < latencyAnswerLifetime {
			d.writes.slowPeerIDs = append(d.writes.slowPeerIDs, member.id)
		}
	}
}

// isSlowLeaderSince reports whether a leader that began, or last tried a transfer, at startedAt should transfer because of its writes.
func (d *Detector) isSlowLeaderSince(startedAt time.Time) bool {
	m, now := &d.writes, d.round.now
	isStillSlow := d.HasSlowWrites() && now.Sub(m.lastSlowAt) < latencyAnswerLifetime
	return isStillSlow && (m.slowSince.Sub(startedAt) >= minFastLeaderDuration || now.Sub(startedAt) >= slowLeaderRetryInterval)
}

// HasSlowWrites reports whether this node is slow.
func (d *Detector) HasSlowWrites() bool {
	return !d.writes.slowSince.IsZero()
}

// IsSheddingWriters reports whether some of this node's writers should move during the open sample.
func (d *Detector) IsSheddingWriters() bool {
	return d.writes.isShedding
}

// HasShedWriters reports whether this node is slow and has shed writers, which should not return yet.
func (d *Detector) HasShedWriters() bool {
	return d.writes.hasShed
}

// GetSlowPeerIDs returns the peers that are slow. The caller must not modify the result.
func (d *Detector) GetSlowPeerIDs() []ledger.NodeID {
	return d.writes.slowPeerIDs
}
