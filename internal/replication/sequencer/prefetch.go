package sequencer

import (
	"bytes"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A job is split into tasks of at least minTaskRequests requests.
	minTaskRequests = 8
	maxJobTasks     = 16
)

// job is the unevaluated suffix of one forwarded message.
type job struct {
	origin    ledger.NodeID
	requests  []forward.Request
	sizeBytes int
}

// prefetch is one attempt to read the committed state that a job depends on.
type prefetch struct {
	job   *job
	fence Fence
	// readIndex is the applied index at the start. Each read sees that state or a later one.
	readIndex cluster.LogIndex
	// requests is parallel to job.requests.
	requests           []preparedRequest
	remainingTaskCount int
	finished           bool
}

// preparedRequest is a request with everything that evaluation needs from the
// committed store. It holds no stored value, so its size follows the request's.
type preparedRequest struct {
	transaction.Request
	key         requestKey
	clientKey   []byte
	fingerprint transaction.Fingerprint

	state   transaction.RequestState
	outcome transaction.Outcome

	// Set for RequestNew, as of the committed state.
	conditionHolds []bool
	recordWrites   []ledger.Write
	// principalVersion is 0 if loadPrincipal had no need to read it.
	principalVersion ledger.Version
}

func (s *Sequencer) startPrefetches() {
	state := s.speculation
	for len(s.waiting) > 0 && s.prefetchTaskCount+maxJobTasks <= stage.MaxPrefetchTasks {
		job := popFront(&s.waiting)
		attempt := &prefetch{job: job, fence: s.fence, readIndex: state.appliedIndex, requests: make([]preparedRequest, len(job.requests))}
		systemVersion := state.lastSystemWrite.version
		state.started = append(state.started, attempt)
		taskRequests := max(minTaskRequests, (len(job.requests)+maxJobTasks-1)/maxJobTasks)
		for start := 0; start < len(job.requests); start += taskRequests {
			end := min(start+taskRequests, len(job.requests))
			requests, prepared := job.requests[start:end], attempt.requests[start:end]
			attempt.remainingTaskCount++
			s.prefetchTaskCount++
			s.options.Scheduler.Schedule(stage.Prefetch, func() stage.Event {
				if err := prepareRequests(s.options.Committed, requests, prepared, systemVersion); err != nil {
					return stage.ReportError(err)
				}
				return stage.NewEvent(func() { s.completePrefetchTask(attempt) })
			})
		}
	}
}

func (s *Sequencer) completePrefetchTask(attempt *prefetch) {
	s.prefetchTaskCount--
	if attempt.remainingTaskCount--; attempt.remainingTaskCount > 0 {
		return
	}
	// The reads predate a rollback, and the writes that came since are in no
	// speculative layer. The entry node resubmits, which evaluates afresh.
	if attempt.fence != s.fence {
		return
	}
	s.speculation.ready = append(s.speculation.ready, attempt)
	s.speculation.readyRequestCount += len(attempt.requests)
}

// prepareRequests runs on the Prefetch stage.
func prepareRequests(committed CommittedState, requests []forward.Request, prepared []preparedRequest, systemVersion ledger.Version) error {
	reader := entryReader{committed: committed}
	for index := range requests {
		err := prepared[index].load(&requests[index], &reader)
		if err == nil {
			err = prepared[index].loadPrincipal(&requests[index], systemVersion, &reader)
		}
		if err != nil {
			return fmt.Errorf("prefetch for client_id=%q request_number=%d: %w", requests[index].ClientID, requests[index].Number, err)
		}
	}
	return nil
}

// matchReplayedOutcome recognizes the retry of a request whose outcome a restore rebuilt from the ledger.
func (p *preparedRequest) matchReplayedOutcome(content []byte) {
	if p.state != transaction.RequestDecided || p.outcome.Fingerprint == p.fingerprint {
		return
	}
	var retry transaction.Request
	if retry.DecodeContent(content) == nil && transaction.ComputeWritesFingerprint(retry.Writes) == p.outcome.Fingerprint {
		p.fingerprint = p.outcome.Fingerprint
	}
}

func (p *preparedRequest) load(request *forward.Request, reader *entryReader) (err error) {
	p.clientKey = request.GetClientKey()
	p.key = requestKey{client: string(p.clientKey), number: request.Number}
	p.fingerprint = transaction.Fingerprint(xxhash.Sum64(request.Content))
	if p.state, p.outcome, err = reader.committed.GetOutcome(p.clientKey, request.Number); err != nil {
		return err
	}
	if p.state != transaction.RequestNew {
		p.matchReplayedOutcome(request.Content)
		return nil
	}
	if err := p.DecodeContent(request.Content); err != nil {
		return err
	}
	p.Principal = request.Principal
	if !request.Reserved {
		p.ClientID, p.Number = request.ClientID, request.Number
	}

	p.conditionHolds = make([]bool, len(p.Conditions))
	for index := range p.Conditions {
		entry, err := reader.getEntry(p.Conditions[index].Key)
		if err != nil {
			return err
		}
		p.conditionHolds[index] = p.Conditions[index].IsSatisfiedBy(entry)
	}
	p.recordWrites = make([]ledger.Write, len(p.Writes))
	for index, write := range p.Writes {
		entry, err := reader.getEntry(write.Key)
		if err != nil {
			return err
		}
		p.recordWrites[index] = ledger.Write{Key: write.Key, Value: write.Value, Delete: write.Delete, PreviousVersion: entry.ID.Version}
		if entry.HasValue() {
			p.recordWrites[index].Replaces = true
			p.recordWrites[index].ReplacedHash = ledger.HashEntry(write.Key, entry.ID.Version, entry.Value)
		}
	}
	return nil
}

// entryReader remembers its last few reads, since a transaction usually writes
// the keys that it tests.
type entryReader struct {
	committed CommittedState
	keys      [4][]byte
	entries   [4]transaction.Entry
	readCount int
}

func (r *entryReader) getEntry(key []byte) (transaction.Entry, error) {
	for index := range min(r.readCount, len(r.keys)) {
		if bytes.Equal(r.keys[index], key) {
			return r.entries[index], nil
		}
	}
	entry, err := r.committed.GetEntry(key)
	index := r.readCount % len(r.keys)
	r.keys[index], r.entries[index] = key, entry
	r.readCount++
	return entry, err
}
