package detector

import (
	"cmp"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// A leader that does not run delays the writes of all nodes alike, so its peers are no reference. It is compared with the earlier samples of its
// own leadership instead. An overload raises its CPU usage, and a successor has no such samples, so no cause moves the leadership twice.
const (
	// A sample is stalled if the loop was late for minSampleStallShare of it.
	minSampleStallShare = 0.25
	// A leader's stalled sample is slow if the mean has risen by leaderLatencyFactor, without a rise of the CPU usage by maxLeaderUsageFactor.
	leaderLatencyFactor  = 2
	maxLeaderUsageFactor = 1.1
	// baselineSampleCount is the inverse of the weight of one sample in a leaderBaseline.
	baselineSampleCount = 4

	// The stalls of a process that uses more than maxStalledUsageShare of its processors result from its own load.
	maxStalledUsageShare = 0.6
	// stallProbeInterval is the longest time between two rounds of a node whose writes take long.
	stallProbeInterval = 20 * time.Millisecond
)

// sampleStalls sums the delays of the loop within one WriteSample.
type sampleStalls struct {
	lastRoundAt   time.Time
	totalDuration time.Duration
	// squareSum is in seconds squared.
	squareSum float64
}

// recordRound may be repeated within a round.
func (s *sampleStalls) recordRound(current round) {
	if current.delay >= minStallDuration && current.now.After(s.lastRoundAt) {
		s.totalDuration, s.squareSum = s.totalDuration+current.delay, s.squareSum+current.delay.Seconds()*current.delay.Seconds()
	}
	s.lastRoundAt = current.now
}

func (s *sampleStalls) isStalled(elapsed time.Duration) bool {
	return float64(s.totalDuration) >= minSampleStallShare*float64(elapsed)
}

// getArrivalWait estimates the mean time for which a request waits in a socket, or outside a virtual machine, where no timer of the node sees it.
// It arrives during a stall in proportion to that stall's length, and waits for the rest of it and then behind the earlier arrivals.
func (s *sampleStalls) getArrivalWait(elapsed time.Duration) time.Duration {
	return time.Duration(min(s.squareSum/elapsed.Seconds(), elapsed.Seconds()) * float64(time.Second))
}

// GetStallProbeTime returns when the next round is due at the latest, or the zero time. The other timers of a lightly loaded node are too sparse to show its stalls.
func (d *Detector) GetStallProbeTime() time.Time {
	if !d.writes.probesStalls {
		return time.Time{}
	}
	return d.round.now.Add(stallProbeInterval)
}

// leaderBaseline describes the samples of the leadership in term in which the loop was punctual. latency is 0 before the first.
type leaderBaseline struct {
	term    ledger.Term
	latency time.Duration
	cores   float64
}

// checkLeaderSample reports whether this node leads, and its stalls have slowed the sample that ends now while a majority has had none.
func (d *Detector) checkLeaderSample(sample WriteSample, elapsed time.Duration, cores float64) bool {
	baseline := &d.writes.leaderBaseline
	if !d.isLeading() {
		return false
	}
	if baseline.term != d.term {
		*baseline = leaderBaseline{term: d.term}
		return false
	}
	if sample.Count < minReferenceWriteCount {
		return false
	}
	if !d.writes.stalls.isStalled(elapsed) {
		baseline.latency, baseline.cores = cmp.Or(baseline.latency, sample.getMean()), cmp.Or(baseline.cores, cores)
		baseline.latency += (sample.getMean() - baseline.latency) / baselineSampleCount
		baseline.cores += (cores - baseline.cores) / baselineSampleCount
		return false
	}
	// Only under a load with keep-alives do the followers sample their delays.
	isUndelayed := func(member *peer) bool {
		return d.pacer.needsKeepAlives() && member.flags&FlagDelayed == 0 && !member.writes.hasLateLoop && d.IsConnected(member.id)
	}
	return baseline.latency > 0 && cores <= maxLeaderUsageFactor*baseline.cores && d.isMajority(false, isUndelayed) &&
		sample.getMean() > leaderLatencyFactor*baseline.latency
}
