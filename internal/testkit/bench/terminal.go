package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/ledger"
)

// errWorkloadDone ends a terminal's loop without a failure.
var errWorkloadDone = errors.New("workload is done")

// phase is the clock and the measurements that concurrent terminals share.
type phase struct {
	startTime time.Time
	// endTime is when arrivals cease, relative to startTime.
	endTime time.Duration
	// earlyEndTime, once set, replaces endTime.
	earlyEndTime  atomic.Int64
	writes, reads *Recorder
	// schedulingLag is how late idle terminals woke for their arrivals.
	schedulingLag histogram
	// connectedWaits covers the writes of the terminals that FaultReconnectHalf leaves connected.
	connectedWaits histogram
	waitPhases     waitPhaseRecorder
}

func (p *phase) getElapsed() time.Duration {
	return time.Since(p.startTime)
}

func (p *phase) getEndTime() time.Duration {
	return cmp.Or(time.Duration(p.earlyEndTime.Load()), p.endTime)
}

// terminal is one client: a connection, a schedule and a history.
type terminal struct {
	keys       *keyspace
	session    *session
	connection Connection
	workload   workload
	random     *rand.Rand
	arrivals   arrivalProcess
	phase      *phase
	// site is nil unless the terminal belongs to one.
	site *siteTerminal
	// isReader selects the recorder that counts this terminal's unsent operations.
	isReader bool
	// streamer is nil unless the terminal pipelines its transactions.
	streamer Streamer

	// highestVersion is the highest committed version that any terminal has seen.
	highestVersion *atomic.Int64
	// sessionID is the highest ID that this terminal has seen.
	sessionID ledger.TransactionID

	// requests is a ring whose length is the pipeline depth. The requests after
	// the last one in session, through sentCount, have no outcome yet.
	requests  []request
	sentCount uint64

	timer             *time.Timer
	reconnectRequests chan struct{}
	scratch           []byte
}

func (t *terminal) staysConnected() bool {
	return t.session.index%2 == 1
}

func (t *terminal) getRequest(requestNumber uint64) *request {
	return &t.requests[requestNumber%uint64(len(t.requests))]
}

// getOldestUnanswered returns nil if every request has an outcome.
func (t *terminal) getOldestUnanswered() *request {
	if answeredCount := t.session.answeredCount; answeredCount < t.sentCount {
		return t.getRequest(answeredCount + 1)
	}
	return nil
}

// runPhase sends operations until the phase's arrivals cease. If ctx ends
// first, the remaining operations are recorded as unknown or unsent.
func (t *terminal) runPhase(ctx context.Context) (err error) {
	// A private context keeps terminals from contending on one Done channel.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if t.streamer != nil {
		err = t.runPipelined(ctx)
	} else {
		err = t.runSequential(ctx)
	}
	if err == nil || errors.Is(err, errWorkloadDone) {
		return nil
	}
	if ctx.Err() == nil || errors.Is(err, ErrCheckFailed) {
		return fmt.Errorf("terminal %d: %w", t.session.index, err)
	}
	t.recordAbandonedOperations()
	return nil
}

func (t *terminal) runSequential(ctx context.Context) error {
	for {
		next, err := t.planNextRequest(ctx)
		if err == nil {
			err = t.executeRequest(ctx, next)
		}
		if err != nil {
			return err
		}
	}
}

func (t *terminal) executeRequest(ctx context.Context, next *request) error {
	sendTime := t.phase.getElapsed()
	outcome, err := t.connection.Execute(ctx, &next.Transaction)
	if err != nil {
		return fmt.Errorf("execute request %d: %w", next.RequestNumber, err)
	}
	if t.phase.writes.findInterval(next.scheduledTime) != nil {
		t.phase.waitPhases.recordWait(sendTime-next.scheduledTime, t.phase.getElapsed()-sendTime)
	}
	return t.finishRequest(outcome)
}

func (t *terminal) runPipelined(ctx context.Context) error {
	transactions := make(chan *Transaction, len(t.requests))
	usedSlots := make(chan struct{}, len(t.requests))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return t.streamer.StreamTransactions(ctx, t.session.index, transactions, func(outcome Outcome) error {
			defer func() { <-usedSlots }()
			return t.finishRequest(outcome)
		})
	})
	group.Go(func() error {
		defer close(transactions)
		for {
			select {
			case usedSlots <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
			next, err := t.planNextRequest(ctx)
			if errors.Is(err, errWorkloadDone) {
				return nil
			} else if err != nil {
				return err
			}
			transactions <- &next.Transaction
		}
	})
	return group.Wait()
}

// planNextRequest runs operations as they arrive until one needs a transaction.
func (t *terminal) planNextRequest(ctx context.Context) (*request, error) {
	next := t.getRequest(t.sentCount + 1)
	for {
		scheduledTime, err := t.waitForArrival(ctx)
		if err != nil {
			return nil, err
		}
		next.resetContent(newWriterID(t.session.index, t.sentCount+1))
		next.scheduledTime = scheduledTime
		if err := t.workload.planOperation(ctx, t, next); err != nil {
			return nil, err
		}
		if len(next.Writes) > 0 {
			next.precedingVersion = ledger.Version(t.highestVersion.Load())
			t.sentCount++
			return next, nil
		}
	}
}

// waitForArrival returns the scheduled time of the next operation, which is
// in the past if the terminal was busy then.
func (t *terminal) waitForArrival(ctx context.Context) (time.Duration, error) {
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	select {
	case <-t.reconnectRequests:
		t.connection.Reconnect(ctx)
	default:
	}
	now := t.phase.getElapsed()
	scheduledTime := now
	if t.arrivals.meanInterval > 0 {
		scheduledTime = t.arrivals.drawArrivalTime()
	}
	if scheduledTime >= t.phase.getEndTime() {
		return 0, errWorkloadDone
	}
	for now < scheduledTime {
		t.timer.Reset(scheduledTime - now)
		select {
		case <-t.timer.C:
			if t.phase.writes.findInterval(scheduledTime) != nil {
				t.phase.schedulingLag.recordDuration(t.phase.getElapsed() - scheduledTime)
			}
			return scheduledTime, nil
		case <-t.reconnectRequests:
			t.connection.Reconnect(ctx)
			now = t.phase.getElapsed()
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return scheduledTime, nil
}

// finishRequest checks and records the outcome of the oldest unanswered request.
func (t *terminal) finishRequest(outcome Outcome) error {
	finished := t.getRequest(t.session.answeredCount + 1)
	isCommitted := !outcome.ID.IsZero()
	answer := AnswerRefused
	switch {
	case isCommitted && finished.expectation == expectRefusal:
		return newCheckError("%s committed as %s, although its condition on %s is stale", finished.writer, outcome.ID, finished.Writes[0].Key)
	case !isCommitted && finished.expectation == expectCommit:
		return newCheckError("%s, which writes %s, was refused although its conditions hold", finished.writer, finished.Writes[0].Key)
	case isCommitted && outcome.ID.Version <= finished.precedingVersion:
		return newCheckError("%s committed as %s, although version %d was committed before it was sent",
			finished.writer, outcome.ID, finished.precedingVersion)
	case isCommitted:
		answer = AnswerSuccess
		t.noteCommittedID(outcome.ID)
	}
	t.recordWrite(finished.scheduledTime, t.phase.getElapsed(), answer, outcome.RetryCount)
	if t.staysConnected() && t.phase.writes.findInterval(finished.scheduledTime) != nil {
		t.phase.connectedWaits.recordDuration(t.phase.getElapsed() - finished.scheduledTime)
	}
	if finished.Writes[0].Delta != 0 {
		t.session.recordSum(outcome.Sum)
	}
	t.session.recordOutcome(outcome.ID, finished.mutations)
	t.workload.noteOutcome(finished, isCommitted)
	return nil
}

func (t *terminal) recordWrite(scheduledTime, endTime time.Duration, answer Answer, retryCount int) {
	t.phase.writes.RecordOperation(scheduledTime, endTime, answer, retryCount)
	if t.site != nil {
		t.site.recordWrite(scheduledTime, endTime, answer)
	}
}

func (t *terminal) noteCommittedID(id ledger.TransactionID) {
	raiseMaximum(t.highestVersion, int64(id.Version))
	if id.Version > t.sessionID.Version {
		t.sessionID = id
	}
}

// recordAbandonedOperations gives each operation without an answer the time
// until now, a lower bound of its latency.
func (t *terminal) recordAbandonedOperations() {
	now := t.phase.getElapsed()
	for number := t.session.answeredCount + 1; number <= t.sentCount; number++ {
		t.recordWrite(t.getRequest(number).scheduledTime, now, AnswerUnknown, 0)
	}
	recordOperation := t.recordWrite
	if t.isReader {
		recordOperation = t.phase.reads.RecordOperation
	}
	for t.arrivals.meanInterval > 0 {
		scheduledTime := t.arrivals.drawArrivalTime()
		if scheduledTime >= min(t.phase.getEndTime(), now) {
			return
		}
		recordOperation(scheduledTime, now, AnswerUnsent, 0)
	}
}

// resolveUnknownOutcomes resends each unanswered request under its request ID.
func (t *terminal) resolveUnknownOutcomes(ctx context.Context) error {
	for next := t.getOldestUnanswered(); next != nil; next = t.getOldestUnanswered() {
		if err := t.executeRequest(ctx, next); err != nil {
			return fmt.Errorf("resolve an unknown outcome of terminal %d: %w", t.session.index, err)
		}
	}
	return nil
}
