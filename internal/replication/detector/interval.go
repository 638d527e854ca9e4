package detector

import (
	"cmp"
	"time"
)

// The contact interval is the longest time between two messages on a link between the leader and a follower.
// It is the duration of loadPerInterval small transactions, so these messages cost a fixed share of the work,
// and a silent leader delays a fixed number of requests. journal/decisions/34-fleet.md has the figures.
const (
	minInterval  = 2 * time.Millisecond
	idleInterval = 500 * time.Millisecond
	// MinHeartbeatInterval applies to Raft's heartbeats. Keep-alives provide a shorter contact interval.
	MinHeartbeatInterval = 10 * time.Millisecond

	loadPerInterval = 8
	// Paced batches need no keep-alives between them. One holds at most maxPacingFactor times loadPerInterval transactions.
	maxPacingFactor = 8
	// On a crowded host, minPacedInterval corresponds to about 20,000 transactions a second.
	minPacedInterval = 3 * time.Millisecond
	// A proposal is one unit of load, and one more per loadUnitBytes.
	loadUnitBytes = 512
	// A sample ends after loadPerSample units, or after slowdownDelay.
	loadPerSample = 64
	// The interval at most doubles per slowdownDelay.
	slowdownDelay = 2 * time.Second
	// The interval shrinks to MinHeartbeatInterval at once. Below that it at most halves per
	// speedupDelay, so that the jitter of a new load is known before the timeouts become short.
	speedupDelay = time.Second
)

// intervalPacer derives the contact interval from the leader's load. A follower copies the leader's interval.
type intervalPacer struct {
	interval, maxInterval time.Duration
	slowdownAt, speedupAt time.Time
	sampleStartAt         time.Time
	sampleLoad            int
	pacingInterval        time.Duration
}

func newIntervalPacer(maxInterval time.Duration) intervalPacer {
	maxInterval = cmp.Or(maxInterval, idleInterval)
	return intervalPacer{interval: min(MinHeartbeatInterval, maxInterval), maxInterval: maxInterval}
}

// restartSample keeps the previous leader's interval, because a new leader does not know the load.
func (p *intervalPacer) restartSample(now time.Time) {
	p.sampleStartAt, p.sampleLoad = now, 0
	p.slowdownAt, p.speedupAt = now.Add(slowdownDelay), now.Add(speedupDelay)
}

func (p *intervalPacer) adaptInterval(now time.Time) {
	elapsed := now.Sub(p.sampleStartAt)
	if p.sampleLoad < loadPerSample && elapsed < slowdownDelay {
		return
	}
	target := elapsed * loadPerInterval / time.Duration(max(p.sampleLoad, 1))
	target = min(max(target, min(p.pacingInterval, maxPacingFactor*target), minInterval), p.maxInterval)
	p.sampleStartAt, p.sampleLoad = now, 0
	switch {
	case target > p.interval && now.Before(p.slowdownAt):
		return
	case target >= MinHeartbeatInterval, p.interval > MinHeartbeatInterval:
		p.interval, p.speedupAt = min(max(target, MinHeartbeatInterval), 2*p.interval), now.Add(speedupDelay)
	case !now.Before(p.speedupAt):
		p.interval, p.speedupAt = min(max(target, p.interval/2), 2*p.interval), now.Add(speedupDelay)
	}
	p.slowdownAt = now.Add(slowdownDelay)
}

// SetPacingInterval takes the time by which this node spaces its batches on a crowded host, or 0.
func (d *Detector) SetPacingInterval(interval time.Duration) {
	d.pacer.pacingInterval = interval
}

// GetPacingInterval returns the argument of the last SetPacingInterval, or 0 under a load that fills batches by itself.
func (d *Detector) GetPacingInterval() time.Duration {
	if d.pacer.interval < minPacedInterval {
		return 0
	}
	return d.pacer.pacingInterval
}

func (p *intervalPacer) needsKeepAlives() bool {
	return p.interval < MinHeartbeatInterval
}

// RecordProposal adds a proposal to the leader's load.
func (d *Detector) RecordProposal(payloadBytes int) {
	d.pacer.sampleLoad += 1 + payloadBytes/loadUnitBytes
	if payloadBytes >= minBulkProposalBytes {
		d.bulkProposedAt = d.round.now
	}
}

// GetHeartbeatInterval returns the time between two of Raft's heartbeats.
func (d *Detector) GetHeartbeatInterval() time.Duration {
	return max(d.pacer.interval, MinHeartbeatInterval)
}
