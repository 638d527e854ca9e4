package detector

import "time"

// Every limit of an election and of a leadership is a multiple of the commit latency. Only a commit can measure
// that, so each term without one raises the estimate, until the limits cover the round trips and the syncs.
const (
	failedTermGrowthFactor = 4
	minFailedTermLatency   = 250 * time.Millisecond
	// The estimate is at most the time since the first of those terms over failedDurationDivisor, so a split vote costs little.
	failedDurationDivisor = 4
	// maxCommitLatency gives a campaign 90 s or more, and bounds the wait after terms that failed for another reason.
	maxCommitLatency = 30 * time.Second
)

type latencyHistory struct {
	// uncommittedSince is the start of the first of the terms in which this node has seen no commit, or zero.
	uncommittedSince time.Time
	// isEstimated is set while the commit latency results from those terms.
	isEstimated bool
	lastSample  time.Duration
	// peakRoundTrip is the longest round trip to a majority since this node had a leader.
	peakRoundTrip time.Duration
}

func (d *Detector) startTerm() {
	history, now := &d.latencyHistory, d.round.now
	trackCondition(&history.uncommittedSince, true, now)
	estimate := max(failedTermGrowthFactor*d.commitLatency, minFailedTermLatency)
	if estimate = min(estimate, now.Sub(history.uncommittedSince)/failedDurationDivisor, maxCommitLatency); estimate > d.commitLatency {
		d.commitLatency, history.isEstimated = estimate, true
	}
}

// subtractDrainedQueue lowers the commit latency with a long round trip that has halved. Without a leader, no commit could show that.
func (d *Detector) subtractDrainedQueue(roundTrip time.Duration) {
	peak := &d.latencyHistory.peakRoundTrip
	if d.leaderID != 0 || roundTrip > *peak {
		*peak = roundTrip
	} else if *peak > max(2*roundTrip, maxLatencySample) {
		d.commitLatency = max(d.commitLatency-(*peak-roundTrip), min(d.commitLatency, minFailedTermLatency))
		*peak = roundTrip
	}
}

// adoptCommitLatency takes a report of the current leader.
func (d *Detector) adoptCommitLatency(report Report) {
	if report.Flags&FlagUncommittedTerm == 0 {
		d.commitLatency, d.latencyHistory = report.CommitLatency, latencyHistory{}
	} else if !d.latencyHistory.isEstimated || report.CommitLatency > d.commitLatency {
		d.commitLatency = report.CommitLatency
	}
}

// RecordFirstCommit takes the time from this leader's election to the first commit of its term.
func (d *Detector) RecordFirstCommit(latency time.Duration) {
	if d.latencyHistory.isEstimated {
		d.commitLatency = min(latency, maxCommitLatency)
	}
	d.latencyHistory = latencyHistory{lastSample: latency}
}

// RecordCommitLatency takes the time from a proposal of this leader to its commit. One long sample may be a stall. Two show the latency.
func (d *Detector) RecordCommitLatency(latency time.Duration) {
	if sustained := min(latency, d.latencyHistory.lastSample); sustained > maxLatencySample {
		d.commitLatency = min(sustained, maxCommitLatency)
	} else {
		if max(latency, d.latencyHistory.lastSample) <= maxLatencySample {
			d.commitLatency = min(d.commitLatency, maxLatencySample) // Two short samples end a period of long ones.
		}
		d.commitLatency = SmoothLatency(d.commitLatency, latency)
	}
	d.latencyHistory.lastSample = latency
}

// RaiseCommitLatency takes the latency that is expected of the next leader. A leader's messages report it to the followers.
func (d *Detector) RaiseCommitLatency(latency time.Duration) {
	d.commitLatency = max(d.commitLatency, min(latency, maxLatencySample))
}

// GetCommitLatency returns the mean that the current or last leader measured, or the estimate after terms without a commit.
func (d *Detector) GetCommitLatency() time.Duration {
	return d.commitLatency
}

// getElectionCost estimates the duration of an election. To replace a leader after a shorter silence would lose time.
func getElectionCost(commitLatency time.Duration) time.Duration {
	return 2 * commitLatency
}
