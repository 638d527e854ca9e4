// Package cosign has the voters hash the state at one flush point. A majority's
// signatures then authenticate an exported snapshot, and a replica whose own hash
// differs from a majority's learns that its store was altered.
//
// Invariants:
//  1. A node signs only a hash that it computed from its own committed rows.
//  2. Nothing is replicated, and only the position of each hash is stored. A commit never waits for a hash.
//  3. At most maxRunningJobs states are read at a time, each at a limited rate
//     and only while some node keeps asking for it.
package cosign

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxRunningJobs = 4
	// jobIdleTimeout without a request ends a job and discards its result.
	jobIdleTimeout = 30 * time.Second
	// answerTimeout is how long a request waits for a running job.
	answerTimeout = time.Second
	// A request fails, and is not pending, while its job has read no row for jobStallTimeout.
	jobStallTimeout = 30 * time.Second
	// rebuildStallTimeout replaces jobStallTimeout at PriorityRebuild, where all writes may wait for the node that asks.
	rebuildStallTimeout = 5 * time.Second
)

// Priority selects the rate at which a state is read. A job has the highest that was requested.
type Priority int32

// The priorities.
const (
	// PriorityNone asks for the result of a job, and neither starts nor prolongs one.
	PriorityNone Priority = iota
	// PriorityScrub also accepts the result of the node's last scrub, and starts a job only on an idle node.
	PriorityScrub
	// PriorityExport is for a backup or an archived snapshot.
	PriorityExport
	// PriorityRebuild is for a node that does not serve until it has the answer.
	PriorityRebuild
)

// Request names a flush point.
type Request struct {
	Index    cluster.LogIndex
	Priority Priority
	// IsDelta asks for the hash of the changes since the previous flush point, without a signature.
	IsDelta bool
}

// Answer is one node's result.
type Answer struct {
	// IsPending is set, and nothing else, while the node reads the state.
	IsPending bool
	Statement ledger.StateStatement
	Signature []byte
}

// AskFunc sends a request to the Service of a node.
type AskFunc func(ctx context.Context, id ledger.NodeID, request Request) (Answer, error)

// Options configure a Service. All are required.
type Options struct {
	Store  *store.Store
	Signer *ledger.Signer
	// GetVerifier returns the newest membership.
	GetVerifier func() (*ledger.Verifier, error)
	AskPeer     AskFunc
	// NewThrottle returns the Throttle of one job.
	NewThrottle func(context.Context, Priority) pacing.Throttle
	// OnFailure receives the error of each job, and an ErrOutvoted.
	OnFailure func(error)
	// OnAgreement is called when a majority has this node's hash.
	OnAgreement func()
}

// Service computes and signs the state hashes of one open replica. It is safe for concurrent use.
type Service struct {
	options Options
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	// mutex guards jobs, and orders workers.Go before Close.
	mutex sync.Mutex
	jobs  map[cluster.LogIndex]*job
}

// job is the reading of one state.
type job struct {
	priority  atomic.Int32
	idleTimer *time.Timer
	cancel    context.CancelFunc
	// done is closed once answer or err is set.
	done   chan struct{}
	answer Answer
	err    error
	// mismatch is set with answer if the rows differ from the state digest. Only a majority's equal hashes excuse that.
	mismatch *store.DigestMismatchError

	reader      *store.StateReader
	isThrottled atomic.Bool
	// progressMutex guards advancedAt.
	progressMutex sync.Mutex
	advancedAt    time.Time
}

// waitForThrottle excludes the delay of throttle from measureStall.
func (j *job) waitForThrottle(throttle pacing.Throttle, bytes int) error {
	j.isThrottled.Store(true)
	err := throttle(bytes)
	j.progressMutex.Lock()
	defer j.progressMutex.Unlock()
	j.advancedAt = time.Now()
	j.isThrottled.Store(false)
	return err
}

// measureStall returns a lower bound of the time for which the job has neither read a row nor waited for its Throttle.
func (j *job) measureStall() time.Duration {
	j.progressMutex.Lock()
	defer j.progressMutex.Unlock()
	if j.reader.PollProgress() || j.isThrottled.Load() {
		j.advancedAt = time.Now()
	}
	return time.Since(j.advancedAt)
}

func (j *job) isDone() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

// NewService returns a Service that the caller closes before options.Store.
func NewService(options Options) *Service {
	s := &Service{options: options, jobs: map[cluster.LogIndex]*job{}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.workers.Go(s.removeAbandonedStates)
	return s
}

// removeAbandonedStates frees the states of an earlier process for which no node asks any more.
func (s *Service) removeAbandonedStates() {
	for len(s.options.Store.ListResumableStates()) > 0 && timing.SleepContext(s.ctx, pollTimeout) {
		s.mutex.Lock()
		for index, advancedAt := range s.options.Store.ListResumableStates() {
			if s.jobs[index] == nil && time.Since(advancedAt).Abs() > jobIdleTimeout {
				_ = s.options.Store.RemoveResumableState(index) // The next round repeats a failed removal.
			}
		}
		s.mutex.Unlock()
	}
}

// Close ends the jobs and waits for them.
func (s *Service) Close() {
	s.mutex.Lock()
	s.stop()
	s.mutex.Unlock()
	s.workers.Wait()
}

// CancelJobs frees the files of every job. A later request starts its job again, if the store still retains that state.
func (s *Service) CancelJobs() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, found := range s.jobs {
		found.cancel()
	}
}

// AnswerRequest returns this node's result. It blocks for about answerTimeout at most.
func (s *Service) AnswerRequest(ctx context.Context, request Request) (Answer, error) {
	if request.IsDelta {
		// This is no ErrNotRetained, so the receiver waits for the flush as for an absent voter.
		if durableIndex := s.options.Store.GetDurableIndex(); durableIndex < request.Index {
			return Answer{}, fmt.Errorf("the last flush point is at log index %d, expected at least %d", durableIndex, request.Index)
		}
		statement, err := s.options.Store.HashRetainedDelta(request.Index)
		return Answer{Statement: statement}, err
	}
	if scrubbed := s.options.Store.GetScrubbedState(); request.Priority == PriorityScrub && scrubbed != nil && scrubbed.Index == request.Index {
		return s.signStatement(scrubbed.Statement), nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	// The node that asks may have been the first to write that flush.
	for s.options.Store.GetDurableIndex() < request.Index && timing.SleepContext(ctx, answerTimeout/100) {
		continue
	}
	found, err := s.findJob(request)
	if err != nil {
		return Answer{}, err
	}
	select {
	case <-found.done:
		return found.answer, found.err
	case <-ctx.Done():
	}
	stallTimeout := jobStallTimeout
	if request.Priority == PriorityRebuild {
		stallTimeout = rebuildStallTimeout
	}
	// The job continues, so a later request counts this node again if its disk resumes.
	if stallDuration := found.measureStall(); stallDuration >= stallTimeout && !found.isDone() {
		return Answer{}, fmt.Errorf("the hash of the state at log index %d has read no row for %v", request.Index, stallDuration.Round(time.Second))
	}
	return Answer{IsPending: true}, nil
}

func (s *Service) signStatement(statement ledger.StateStatement) Answer {
	return Answer{Statement: statement, Signature: s.options.Signer.SignStateStatement(statement)}
}

// findJob starts or prolongs the job of request, as its priority allows.
func (s *Service) findJob(request Request) (*job, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return nil, store.ErrClosed
	}
	if found := s.jobs[request.Index]; found != nil {
		// A failure is not prolonged, so that a later request starts again.
		if request.Priority != PriorityNone && (!found.isDone() || found.err == nil) {
			found.idleTimer.Reset(jobIdleTimeout)
		}
		found.priority.Store(max(found.priority.Load(), int32(request.Priority)))
		return found, nil
	}
	runningCount := 0
	for _, other := range s.jobs {
		if !other.isDone() {
			runningCount++
		}
	}
	switch {
	case request.Priority == PriorityNone:
		return nil, fmt.Errorf("no state hash was requested for log index %d", request.Index)
	case runningCount >= maxRunningJobs || request.Priority == PriorityScrub && runningCount > 0:
		return nil, fmt.Errorf("the node is reading %d other states", runningCount)
	}
	return s.startJobLocked(request)
}

func (s *Service) startJobLocked(request Request) (*job, error) {
	// The hash of a large state outlasts both the retention of its files and the time between two restarts.
	reader, err := s.options.Store.OpenResumableState(request.Index)
	if err != nil {
		s.options.OnFailure(err)
		return nil, err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	started := &job{done: make(chan struct{}), idleTimer: time.AfterFunc(jobIdleTimeout, cancel), cancel: cancel, reader: reader, advancedAt: time.Now()}
	started.priority.Store(int32(request.Priority))
	s.jobs[request.Index] = started
	s.workers.Go(func() {
		s.runJob(ctx, started, request.Index, reader)
		if <-ctx.Done(); s.ctx.Err() == nil {
			_ = s.options.Store.RemoveResumableState(request.Index) // The next Service repeats a failed removal.
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		started.idleTimer.Stop()
		delete(s.jobs, request.Index)
	})
	return started, nil
}

// computeStatement follows the priority of the job as it rises.
func (s *Service) computeStatement(ctx context.Context, running *job, reader *store.StateReader) (ledger.StateStatement, error) {
	var throttle pacing.Throttle
	priority := PriorityNone
	return reader.ComputeStatement(func(bytes int) error {
		if requested := Priority(running.priority.Load()); requested != priority {
			priority, throttle = requested, s.options.NewThrottle(ctx, requested)
		}
		return running.waitForThrottle(throttle, bytes)
	})
}

func (s *Service) runJob(ctx context.Context, running *job, index cluster.LogIndex, reader *store.StateReader) {
	statement, mismatch, err := store.CutDigestMismatch(s.computeStatement(ctx, running, reader))
	if mismatch != nil && !s.hasSeveralVoters() {
		err = mismatch
	}
	if running.err = errors.Join(err, reader.Close()); running.err == nil {
		running.answer, running.mismatch = s.signStatement(statement), mismatch
	}
	close(running.done)
	if running.err != nil {
		s.options.OnFailure(running.err)
	} else if timing.SleepContext(ctx, answerTimeout) {
		// By now the request has reached the other voters. The comparison reports its own result.
		if err := s.CompareState(ctx, Request{Index: index}, statement); mismatch != nil && errors.Is(err, ErrNoMajority) {
			s.options.OnFailure(mismatch)
		}
	}
}

func (s *Service) hasSeveralVoters() bool {
	verifier, err := s.options.GetVerifier()
	return err == nil && len(verifier.GetMembership().GetVoterIDs()) > 1
}

// acceptSharedMismatch follows a majority's agreement with this node's hash at index.
func (s *Service) acceptSharedMismatch(index cluster.LogIndex) error {
	s.mutex.Lock()
	found := s.jobs[index]
	s.mutex.Unlock()
	if found == nil || !found.isDone() || found.mismatch == nil {
		return nil
	}
	return s.options.Store.AcceptDigestMismatch(found.mismatch)
}
