package stage

import "time"

// Step is a part of a commit whose duration a node reports.
type Step uint8

// The steps. Each is measured once per message, batch or sync, and never per request.
const (
	// StepLookup reads the committed state for some requests, on the entry node.
	StepLookup Step = iota
	// StepForward is the wait of a message's oldest request on the entry node, while a leader is known.
	StepForward
	// StepPrefetch reads the committed state for one message.
	StepPrefetch
	// StepBatching is the wait of a prefetched message until it is evaluated.
	StepBatching
	// StepEvaluation builds and proposes one batch.
	StepEvaluation
	// StepWALSync appends and syncs one group. It runs on every node, within StepReplication.
	StepWALSync
	// StepReplication runs from the proposal of a batch until its commit.
	StepReplication
	// StepRoundTrip runs from sending a message to the leader until the answer to its last submission.
	StepRoundTrip
	// StepApply runs from the commit of entries until the store has them. A write's answer does not wait for it.
	StepApply
	// StepCount is the number of steps.
	StepCount
)

var stepNames = [StepCount]string{"lookup", "forward", "prefetch", "batching", "evaluation", "wal_sync", "replication", "round_trip", "apply"}

func (s Step) String() string {
	return stepNames[s]
}

// Timer receives durations from any goroutine. They never affect a replica's behaviour.
// A nil Timer, as in the simulator, reads no clock.
type Timer func(Step, time.Duration)

// StartStep returns the argument of FinishStep.
func (t Timer) StartStep() time.Time {
	if t == nil {
		return time.Time{}
	}
	return time.Now()
}

// FinishStep does nothing if startedAt is zero.
func (t Timer) FinishStep(step Step, startedAt time.Time) {
	if !startedAt.IsZero() {
		t(step, time.Since(startedAt))
	}
}
