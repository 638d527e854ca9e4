package sequencer

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A job is split into tasks of at least minTaskRequests requests. Those of a long bulk job
	// are larger, so that the groups of several streams fit in maxBulkTasks.
	minTaskRequests     = 8
	minBulkTaskRequests = 48
	maxJobTasks         = 16
	// No bulk job starts while maxBulkTasks run, which leaves most of the stage to small ones.
	maxBulkTasks = 16
)

// prefetch reads the committed state that a job depends on.
type prefetch struct {
	job   *job
	fence Fence
	// number counts the sequencer's prefetches from 1.
	number uint64
	// readIndex is the applied index at the start. Each read sees that state or a later one.
	readIndex cluster.LogIndex
	// requests is parallel to job.requests.
	requests           []preparedRequest
	buffers            *prefetchBuffers
	remainingTaskCount int
	finished           bool
	// A submission that waits for a prefix has a prefetch of its own, which borrows the results of parent.
	parent     *prefetch
	childCount int
	// message holds all requests that were read, including those of the children.
	message []forward.Request
	// pinned is nil unless batches that the reads may have missed were evicted.
	pinned *pinnedKeys
	// startedAt and readyAt are times of Options.Timer.
	startedAt, readyAt time.Time
	// readsStartedAt is a time of the loop, and zero unless Options.RecordRead receives this prefetch.
	readsStartedAt time.Time
}

// preparedRequest is a request with everything that evaluation needs from the
// committed store. It holds no stored value, so its size follows the request's.
type preparedRequest struct {
	transaction.Request
	// key is the output of appendRequestKey. Unlike Number, keyNumber is also set for a reserved request ID.
	key       layerKey
	keyNumber uint64
	cost      transaction.Cost
	// These are the hashes of the layerKey of each condition and write.
	conditionHashes, writeHashes []uint64
	fingerprint                  transaction.Fingerprint

	state   transaction.RequestState
	outcome transaction.Outcome
	// lastNumberKey is empty for a reserved request ID. lastNumber is as of the committed state, and 0 unless the request is ordered.
	lastNumberKey layerKey
	lastNumber    uint64

	// Set for RequestNew, as of the committed state.
	conditionResults []lookup.ConditionResult
	recordWrites     []ledger.Write
	// isResolved is that of lookup.Results.
	isResolved []bool
	additions  []preparedAddition
	// principalVersion is 0 if loadPrincipal had no need to read it.
	principalVersion ledger.Version
	// needsBulkJob means that the fields above are incomplete: the request needs large stored values that its job may not read.
	needsBulkJob bool

	// failedPrefixIndex is the result of checkPrefixes, just before the evaluation.
	failedPrefixIndex int
	// sums is set once the request is executed.
	sums transaction.Sums
}

func (s *Sequencer) startPrefetches() {
	for waiting := &s.queue.waiting; s.prefetchTaskCount+maxJobTasks <= stage.MaxPrefetchTasks; {
		switch {
		case len(waiting[priorityBulk]) > 0 && s.bulkTaskCount < maxBulkTasks && !s.hasPacedBacklog():
			s.startPrefetch(popFront(&waiting[priorityBulk]))
		case len(waiting[prioritySmall]) > 0:
			s.startPrefetch(popFront(&waiting[prioritySmall]))
		default:
			return
		}
	}
}

func (s *Sequencer) countTasks(job *job, delta int) {
	if s.prefetchTaskCount += delta; job.priority == priorityBulk {
		s.bulkTaskCount += delta
	}
}

func (s *Sequencer) startPrefetch(job *job) {
	state := s.speculation
	s.prefetchCount++
	attempt := &prefetch{job: job, message: job.requests, fence: s.fence, number: s.prefetchCount, readIndex: state.appliedIndex}
	state.running = append(state.running, attempt)
	systemVersion := state.lastSystemWrite.version
	attempt.startedAt = s.options.Timer.StartStep()
	if s.options.RecordRead != nil && job.priority == prioritySmall && len(job.requests[0].Findings) == 0 {
		attempt.readsStartedAt = s.options.GetLoopTime()
	}
	state.started = append(state.started, attempt)
	taskRequests := max(minTaskRequests, (len(job.requests)+maxJobTasks-1)/maxJobTasks)
	if job.isDemoted {
		taskRequests = len(job.requests)
	} else if job.priority == priorityBulk && len(job.requests) > minBulkTaskRequests {
		taskRequests = max(taskRequests, minBulkTaskRequests)
	}
	attempt.remainingTaskCount = (len(job.requests) + taskRequests - 1) / taskRequests
	attempt.buffers = acquirePrefetchBuffers(job, attempt.remainingTaskCount)
	attempt.requests = attempt.buffers.requests
	s.countTasks(job, attempt.remainingTaskCount)
	completion := func() error {
		s.completePrefetchTask(attempt)
		return nil
	}
	mayInline := job.priority == prioritySmall && attempt.remainingTaskCount == 1 && len(job.requests[0].Findings) > 0 && state.inlineCount < maxInlineRequests
	if mayInline {
		state.inlineCount += len(job.requests)
	}
	for index := range attempt.buffers.tasks {
		task, start, end := &attempt.buffers.tasks[index], index*taskRequests, min((index+1)*taskRequests, len(job.requests))
		*task = prefetchTask{
			requests: job.requests[start:end], prepared: attempt.requests[start:end], systemVersion: systemVersion,
			validator: &s.options.Validator, genesis: s.options.Genesis, clusterVersion: state.clusterVersion,
			reader:     entryReader{Reader: task.reader.Reader, committed: s.options.Committed, job: job, largeValueSlots: s.largeValueSlots, isFirstRequest: index == 0},
			completion: completion, arrays: task.arrays,
		}
		task.reader.Reset(task.reader.committed, &task.reader)
		if mayInline && task.prepareInline() {
			// Nothing is left to read, so nothing can fail.
			_ = task.loadEntries()()
		} else {
			task.reader.ScheduleTask(s.options.Scheduler, job.priority == prioritySmall, task.startReads)
		}
	}
}

func (s *Sequencer) completePrefetchTask(attempt *prefetch) {
	s.countTasks(attempt.job, -1)
	if attempt.remainingTaskCount--; attempt.remainingTaskCount > 0 {
		return
	}
	// The reads predate a rollback, and the writes that came since are in no
	// speculative layer. The entry node resubmits, which evaluates afresh.
	if attempt.fence != s.fence {
		return
	}
	s.speculation.running = slices.DeleteFunc(s.speculation.running, func(other *prefetch) bool { return other == attempt })
	s.speculation.addReadyPrefetch(attempt)
	s.options.Timer.FinishStep(stage.StepPrefetch, attempt.startedAt)
	attempt.readyAt = s.options.Timer.StartStep()
	s.recordReadDuration(attempt)
}

// recordReadDuration reports a time that depends on the disk, and not on the number of keys or the size of their values.
func (s *Sequencer) recordReadDuration(attempt *prefetch) {
	if attempt.readsStartedAt.IsZero() {
		return
	}
	for index := range attempt.requests {
		if attempt.requests[index].needsBulkJob {
			return
		}
	}
	// Each request also counts the lookup of its outcome, which is usually in memory.
	keyReadCount := int(attempt.job.readCount.Load()) - len(attempt.requests)
	s.options.RecordRead(s.options.GetLoopTime().Sub(attempt.readsStartedAt) / time.Duration(max(keyReadCount/len(attempt.buffers.tasks), 1)))
}

func (s *speculation) addReadyPrefetch(attempt *prefetch) {
	priority := attempt.job.priority
	s.ready[priority] = append(s.ready[priority], attempt)
	s.readyRequestCounts[priority] += len(attempt.requests)
}

// finishPrefetch follows the evaluation of the last request of attempt's job. The results last until its children have finished too.
func (s *speculation) finishPrefetch(attempt *prefetch) {
	if attempt.parent != nil {
		s.finishWait(attempt.job.wait)
		attempt = attempt.parent
		attempt.childCount--
	}
	if attempt.childCount == 0 && len(attempt.job.requests) == 0 {
		s.unpinKeys(attempt)
		prefetchBufferPools[attempt.job.priority].Put(attempt.buffers)
		attempt.finished, attempt.requests, attempt.buffers, attempt.job, attempt.message = true, nil, nil, nil, nil
	}
}

// GetOldestPrefetch returns the number of the oldest prefetch whose tasks run, or 0, and a count that grows with its blocking reads.
func (s *Sequencer) GetOldestPrefetch() (number, readCount uint64) {
	if s.speculation == nil || len(s.speculation.running) == 0 {
		return 0, 0
	}
	oldest := s.speculation.running[0]
	return oldest.number, oldest.job.readCount.Load()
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

func (p *preparedRequest) getClientKey() []byte {
	return p.key.bytes[:len(p.key.bytes)-requestNumberBytes]
}

// decodeRequest follows the lookup of the outcome, and decodes a new request.
func (p *preparedRequest) decodeRequest(request *forward.Request, genesis *ledger.Genesis, reader *entryReader) error {
	p.fingerprint = transaction.Fingerprint(xxhash.Sum64(request.Content))
	if p.state = applyRestoreRule(p.state, request, genesis); p.state == transaction.RequestRetired {
		return p.loadLastNumber(request, reader)
	} else if p.state != transaction.RequestNew {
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
	return p.loadLastNumber(request, reader)
}

// applyRestoreRule decides whether a restore has retired a request without an outcome. One that states its origin is never retired.
func applyRestoreRule(state transaction.RequestState, request *forward.Request, genesis *ledger.Genesis) transaction.RequestState {
	isStated := request.Reserved || request.Origin != transaction.OriginUnstated
	switch {
	case state == transaction.RequestNew && !isStated && !genesis.AcceptsClient(request.Principal, request.ClientID):
		return transaction.RequestRetired
	// A client ID with the ledger's tag can share the row of one that release 0.1.0 retired.
	case state == transaction.RequestRetired && (isStated || bytes.Contains(request.ClientID, []byte(ledger.GetClientTag(genesis.LedgerID)))):
		return transaction.RequestNew
	}
	return state
}

// announceKeys takes the valid findings, and announces the keys of the other operations to reader.
func (p *preparedRequest) announceKeys(findings []byte, validator *lookup.Validator, reader *entryReader) {
	if p.state != transaction.RequestNew {
		return
	}
	validator.ApplyFindings(findings, &p.Request, &lookup.Results{Conditions: p.conditionResults, LinkedWrites: p.recordWrites, IsResolved: p.isResolved})
	for index := range p.Conditions {
		if !p.isResolved[index] {
			reader.AnnounceKey(p.Conditions[index].Key, p.Conditions[index].Value)
		}
	}
	for index := range p.Writes {
		if !p.isResolved[len(p.Conditions)+index] {
			reader.AnnounceKey(p.Writes[index].Key, nil)
		}
	}
}

func (p *preparedRequest) loadEntries(reader *entryReader) (err error) {
	for index := range p.Conditions {
		if p.conditionHashes[index] = newLayerKey(p.Conditions[index].Key).hash; p.isResolved[index] {
			continue
		}
		if p.conditionResults[index], err = reader.TestCondition(&p.Conditions[index]); err != nil {
			return err
		}
	}
	for index := range p.Writes {
		if p.writeHashes[index] = newLayerKey(p.Writes[index].Key).hash; p.isResolved[len(p.Conditions)+index] {
			continue
		}
		if p.recordWrites[index], err = reader.LinkWrite(&p.Writes[index]); err != nil {
			return err
		}
	}
	return p.loadAdditions(reader)
}
