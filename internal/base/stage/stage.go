// Package stage separates a replica's single-threaded loop from its blocking work.
//
// The loop owns all protocol state and never blocks. It hands each piece of
// disk work to a Stage as a Task, and the Task's result returns to the loop as
// an Event. Runner executes stages on goroutines; the simulator executes the
// same tasks in a seeded order.
package stage

// Stage names a place of execution outside the loop. The tasks of one stage
// run one at a time and in order, except those of Prefetch.
type Stage uint8

// The stages.
const (
	// Log appends to the WAL.
	Log Stage = iota
	// Apply moves committed entries into the store and the ledger.
	Apply
	// Flush makes the ledger and the store durable.
	Flush
	// Maintenance trims the WAL, prepares segments and starts writeback.
	Maintenance
	// Backlog reads the WAL for a lagging follower. The WAL grows while one lags,
	// so on Maintenance each read would wait for a new segment.
	Backlog
	// Prefetch reads the committed store for the sequencer or for an entry node's requests, in parallel.
	Prefetch
	// Count is the number of stages.
	Count
)

// Event runs on the loop. An error stops the replica.
type Event func() error

// Task runs on a stage and returns its completion, or nil. It must not touch
// state that the loop owns.
type Task func() Event

// Scheduler queues tasks. Schedule never blocks; callers bound what they queue.
type Scheduler interface {
	Schedule(stage Stage, task Task)
}

// FinishLogWrite states that the running task of the Log stage will not block again. A Runner
// then sends the task's messages on the same thread, where it would otherwise wake another.
func FinishLogWrite(scheduler Scheduler) {
	if runner, isRunner := scheduler.(*Runner); isRunner {
		runner.logCoroutine.Attach()
	}
}

// StartLongApply states that the running task of the Apply stage will run for long. A Runner
// then leaves the other tasks of its thread to another, as it does for the stages that block.
func StartLongApply(scheduler Scheduler) {
	if runner, isRunner := scheduler.(*Runner); isRunner {
		runner.applyCoroutine.Detach()
	}
}

// StartLongEvaluation states that the loop will compute for a while. A Runner then
// sends the round's earlier messages on another thread, where they would wait for its end.
func StartLongEvaluation(scheduler Scheduler) {
	if runner, isRunner := scheduler.(*Runner); isRunner {
		runner.loop.Detach()
	}
}

// ReportError returns an event that stops the replica with err, or nil if err is nil.
func ReportError(err error) Event {
	if err == nil {
		return nil
	}
	return func() error { return err }
}

// NewEvent returns an event that runs action and cannot fail.
func NewEvent(action func()) Event {
	return func() error {
		action()
		return nil
	}
}
