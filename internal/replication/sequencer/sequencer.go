// Package sequencer is the leader's speculative execution. It evaluates each
// request against the committed store plus the writes that are still in flight,
// gives it a version, and proposes it, without waiting for earlier commits.
//
//	Enqueue -> prefetch (parallel) -> evaluate, allocate, Propose -> release at commit -> evict after apply
//
// Invariants:
//
//  1. Everything that depends on an uncommitted write lives in one speculation
//     value. RollBack drops that value and changes the Fence.
//  2. A prefetch is used only under the Fence that it was started with. The findings of an
//     entry node are validated within a prefetch, and count as its reads.
//  3. Evaluation, version allocation and Propose happen in one call on the
//     loop that also steps Raft, so no term change can come between them.
//  4. An answer that depends on speculative state, a refusal too, is released
//     only when its batch has committed.
//  5. The sequencer records no sizes, boundaries or tree leaves. Replicas derive
//     them from committed records, so a rollback has none to undo.
//  6. A queued request is prefetched once, or twice if a small job finds that it needs a large value.
//  7. A speculation evaluates requests under one cluster version, since an upgrade may change
//     the keys of the request table. It ends with its upgrade record, and the caller rolls it back.
package sequencer

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/keyrange"
	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// MaxBatchRecords bounds the records, and the decisions, of one Raft entry.
	// A snapshot record may follow them.
	MaxBatchRecords = 500
	// maxBatchBytes ends a batch after the record that reaches it.
	maxBatchBytes = 1 << 20
	// maxRetainedPayloadBytes lets the usual large batch, which ends with a value of 1 MiB, reuse its buffer.
	maxRetainedPayloadBytes = 2 * maxBatchBytes
	// maxAdvanceCost ends a batch, and a call of Advance, after the request that reaches it.
	// It bounds the time for which evaluation keeps the loop from heartbeats.
	maxAdvanceCost transaction.Cost = 2 * maxBatchBytes

	// Batches form from load: a partial batch waits while pipelineDepth batches
	// are uncommitted, but no longer than maxBatchDelay, so that a long round
	// trip is not paid twice.
	pipelineDepth = 3
	maxBatchDelay = 2 * time.Millisecond
	// Across sites the pipeline is always full, so every batch would wait that long. One of minDistantRequests waits only
	// for distantBatchDelay. A batch adds about 600 bytes to each link, which fewer requests would not be worth.
	distantBatchDelay  = 500 * time.Microsecond
	minDistantRequests = 12
	// A batch costs the cluster as much CPU time as about ten requests. So once batches have
	// minPacedRequests, the next also waits for its predecessor's commit, within maxBatchDelay.
	minPacedRequests = 6
	// Evaluating maxBriefBatchRequests takes about as long as waking another thread for the previous batch's answers.
	maxBriefBatchRequests = 10
	// A request of minSeparateCost takes milliseconds to replicate, so the small requests that are ready get a batch before it.
	minSeparateCost transaction.Cost = 256 << 10
	// Options.BatchInterval does not delay maxDelayedRequests ready requests. Without it, the limit is maxPacedReadyRequests.
	maxDelayedRequests    = 200
	maxPacedReadyRequests = 64

	// maxUnappliedBytes stops an isolated or stalled leader from proposing more.
	maxUnappliedBytes = 32 << 20
	// maxBulkUnappliedBytes leaves the rest of maxUnappliedBytes to small requests, and keeps the disks' queues short for them.
	maxBulkUnappliedBytes = 2 << 20
	// While BulkBudget is limited, a batch takes no further bulk request after the cost that the budget allows in
	// pacedBatchDuration, or after minPacedBatchCost, which is about 200 writes. A fixed cost would cap the rate.
	minPacedBatchCost  transaction.Cost = 128 << 10
	pacedBatchDuration                  = 2 * time.Millisecond
	// No bulk prefetch then starts while maxPacedBacklog jobs are ready or tasks run, since each retains the batches that are applied meanwhile.
	maxPacedBacklog = 3
	// maxOvertakingCost of small requests precede a ready bulk request at most.
	maxOvertakingCost transaction.Cost = 16 << 20
	// smallCostPerBulkCost divides the leader between the priorities when small requests alone could saturate it.
	smallCostPerBulkCost = 8
)

// Fence identifies one uninterrupted run of speculation.
type Fence struct {
	Term          ledger.Term
	RollbackEpoch uint64
}

// CommittedState is the committed store. Its methods are called in parallel
// and see at least every entry whose apply was reported to the sequencer.
type CommittedState interface {
	lookup.Store
	GetEntry(key []byte) (transaction.Entry, error)
	GetOutcome(client []byte, number uint64) (transaction.RequestState, transaction.Outcome, error)
	// GetActiveOutcome is GetOutcome, but reports false where that could wait for a lock or for the disk.
	GetActiveOutcome(client []byte, number uint64) (_ transaction.RequestState, _ transaction.Outcome, found bool)
	// GetLastNumber returns the highest decided request number of client. Only ordered requests need it.
	GetLastNumber(client []byte) (uint64, error)
}

// Options holds the sequencer's collaborators.
type Options struct {
	Genesis   *ledger.Genesis
	Committed CommittedState
	// ScanKeys reads the same state, under the same rules. It returns all keys that exist from start up
	// to end, which is above start. It does bounded work, and reads no further than prefix.
	ScanKeys func(prefix, start string, keyLimit int) (keys []transaction.KeyVersion, end string, err error)
	// PrefixLimits is the zero value, which selects the defaults, except in tests.
	PrefixLimits PrefixLimits
	// Validator checks the findings of entry nodes. The sequencer adds its proposals to its History. The zero value suits requests without findings.
	Validator lookup.Validator
	Scheduler stage.Scheduler
	Timer     stage.Timer
	// BatchInterval is the minimum time between small batches. It adds latency, so
	// it is 0 by default. On a host whose nodes together saturate the CPU or the
	// disk, it raises the total rate; see journal/decisions/34-fleet.md.
	BatchInterval time.Duration
	// BulkBudget paces bulk requests by their cost, and receives the latency of small ones. It may be nil.
	BulkBudget *pacing.Budget
	// Ages receives the committed batches, and decides whether a cut is safe. It may be nil.
	Ages *retention.Ages
	// SaltSeed must be secret, and differ at each start.
	SaltSeed [32]byte
	// Propose appends a copy of payload to the log if this node leads in term.
	Propose func(term ledger.Term, payload []byte) (cluster.LogIndex, error)
	// ProposeHandover is Propose for the batch that holds a handover.
	ProposeHandover func(term ledger.Term, payload []byte) (cluster.LogIndex, error)
	// Reply sends an answer to the node that forwarded the request.
	Reply func(origin ledger.NodeID, reply forward.Reply)
	// IsSuspended, unless nil, acts as a fence while the ledger may have a successor. It must not block.
	IsSuspended func() bool
	// RecordRead, unless nil, receives the time per sequential read of each small prefetch that has no findings. It needs GetLoopTime.
	RecordRead  func(duration time.Duration)
	GetLoopTime func() time.Time
}

// Base is the committed state that speculation starts from.
type Base struct {
	Index       cluster.LogIndex
	LastVersion ledger.Version
	Time        ledger.Timestamp
	Digest      ledger.StateDigest
	// No system key was written after SystemVersion. Zero stands for LastVersion, with which
	// every request that waited for this leader would need a lookup of its principal.
	SystemVersion  ledger.Version
	ClusterVersion ledger.ClusterVersion
	// IsFenced is set if succession.FenceKey is in force.
	IsFenced bool
	// Rules is the value of ledger.RulesKey, or nil.
	Rules     []byte
	Retention *retention.State
}

// Sequencer belongs to the loop.
type Sequencer struct {
	options Options
	fence   Fence
	salts   *rand.ChaCha8
	// speculation is nil from RollBack until Activate.
	speculation *speculation
	queue       jobQueue
	// The counts include tasks of earlier fences, which still occupy the stage.
	prefetchTaskCount, bulkTaskCount, hashTaskCount int
	prefetchCount                                   uint64
	// largeValueSlots is a semaphore for the Prefetch stage.
	largeValueSlots chan struct{}

	pacingInterval    time.Duration
	linkBudget        transaction.Cost
	isMajorityDistant bool
	// hasConcurrentRequests is set if the last batch had several requests, or if another was ready before its commit.
	hasConcurrentRequests bool
}

// New returns an inactive Sequencer.
func New(options Options) *Sequencer {
	if options.Validator.History == nil {
		options.Validator.History = new(lookup.History)
	}
	if options.Ages == nil {
		options.Ages = new(retention.Ages)
	}
	return &Sequencer{options: options, salts: rand.NewChaCha8(options.SaltSeed), largeValueSlots: make(chan struct{}, maxLargeValueReads)}
}

// GetFence returns the current fence.
func (s *Sequencer) GetFence() Fence {
	return s.fence
}

// IsActive reports whether the sequencer evaluates requests.
func (s *Sequencer) IsActive() bool {
	return s.speculation != nil
}

// RollBack discards all speculative state and all queued requests, and starts
// a new epoch, even if the term is unchanged and nothing is discarded. Nobody
// is told of a failure: a proposed batch may still commit, so the entry nodes
// resubmit and learn the outcome from the request table.
func (s *Sequencer) RollBack(term ledger.Term) {
	s.fence = Fence{Term: term, RollbackEpoch: s.fence.RollbackEpoch + 1}
	s.speculation = nil
	s.queue.discardJobs()
}

// Activate starts speculation. The caller leads in the fence's term and has
// applied its whole log, which ends at base.Index.
func (s *Sequencer) Activate(base Base) {
	s.speculation = newSpeculation(base)
	s.speculation.salts, s.speculation.startHash, s.speculation.ages = s.salts, s.startHash, s.options.Ages
	s.speculation.rules.setRules(base.Rules)
	limits := cmp.Or(s.options.PrefixLimits, defaultPrefixLimits)
	s.speculation.prefixes = prefixState{limits: limits, cache: keyrange.NewCache(limits.CacheBytes)}
}

// Enqueue accepts the requests of one message, to be executed in order. It ignores those that are still queued.
func (s *Sequencer) Enqueue(origin ledger.NodeID, requests []forward.Request) {
	s.queue.addJob(origin, requests)
}

// CancelSubmissions drops the unevaluated requests of submissions, without an answer.
func (s *Sequencer) CancelSubmissions(origin ledger.NodeID, submissions []uint64) {
	for _, submission := range submissions {
		if wait := s.queue.cancelSubmission(submissionKey{origin, submission}); wait != nil {
			s.speculation.resumeWait(wait)
		}
	}
}

// RequestSignatures makes the next batch ask every replica to sign its tree
// root. The sequencer must be active.
func (s *Sequencer) RequestSignatures() {
	s.speculation.signaturesRequested = true
}

// SetStoreBehind holds bulk requests back while the store's flushes lag, before that
// lag stops small ones too. The sequencer must be active.
func (s *Sequencer) SetStoreBehind(isBehind bool) {
	s.speculation.isStoreBehind = isBehind
}

// SetLatestTime takes the latest that the true time can be during the next Advance. The sequencer must be active.
func (s *Sequencer) SetLatestTime(latestTime ledger.Timestamp) {
	s.speculation.latestTime = latestTime
}

// RequestFlush makes the next batch a flush point. The sequencer must be active.
func (s *Sequencer) RequestFlush() {
	s.speculation.flushRequested = true
}

// AddCheckpoint makes the next batch record a majority-signed note. The
// sequencer must be active.
func (s *Sequencer) AddCheckpoint(note []byte, isHandover bool) {
	s.speculation.checkpointNote, s.speculation.isHandover = note, isHandover
}

// AddMembership makes a coming batch hold a membership record with payload. The
// sequencer must be active.
func (s *Sequencer) AddMembership(payload []byte) {
	s.speculation.membership = payload
}

// AddUpgrade makes a coming batch hold an upgrade record, unless the log already
// reaches its cluster version. The sequencer must be active.
func (s *Sequencer) AddUpgrade(upgrade ledger.Upgrade) {
	s.speculation.upgrade = upgrade
}

// HasAppliedUpgrade reports whether the speculation has ended with an upgrade record
// that is now applied. The caller then rolls back. The sequencer must be active.
func (s *Sequencer) HasAppliedUpgrade(appliedVersion ledger.ClusterVersion) bool {
	return appliedVersion > s.speculation.clusterVersion
}

// Advance evicts applied batches, starts prefetches and, if mayPropose, proposes.
//
// It returns when to call it again at the latest, or the zero time. After an
// error the speculative state is ahead of the log, and the caller must roll back.
func (s *Sequencer) Advance(now time.Time, wallTime ledger.Timestamp, appliedIndex cluster.LogIndex, mayPropose bool) (nextAt time.Time, _ error) {
	state := s.speculation
	if state == nil {
		return time.Time{}, nil
	}
	state.evictAppliedBatches(appliedIndex)
	defer s.startPrefetches()
	defer func() {
		if s.startRangeLoads() {
			nextAt = now
		}
	}()

	state.now, state.advanceCost, state.inlineCount = now, 0, 0
	if state.isBulkPaced = false; len(state.ready[priorityBulk])+len(s.queue.waiting[priorityBulk]) > 0 {
		if rate := s.options.BulkBudget.GetRate(now); !math.IsInf(rate, 1) {
			state.isBulkPaced, state.pacedBatchCost = true, max(minPacedBatchCost, transaction.Cost(rate*pacedBatchDuration.Seconds()))
		}
	}
	state.isBulkDelayed = now.Before(state.bulkDueAt)
	// These run beside the evaluation, which can queue further ones.
	s.startPrefetches()
	for mayPropose && state.hasWork(wallTime) && state.unappliedBytes < maxUnappliedBytes {
		if state.advanceCost >= s.getAdvanceLimit() {
			return now, nil
		}
		readyCount := state.countUnpacedRequests()
		dueAt := state.lastProposedAt.Add(s.getMaxBatchDelay(readyCount))
		if state.isPipelineFull() && readyCount < MaxBatchRecords && now.Before(dueAt) {
			return dueAt, nil
		}
		s.hasConcurrentRequests = s.hasConcurrentRequests || readyCount > 0 && len(state.uncommitted) > 0
		dueAt = state.lastProposedAt.Add(s.getBatchInterval())
		isSmall := readyCount < maxPacedReadyRequests || s.options.BatchInterval > 0 && readyCount < maxDelayedRequests
		if isSmall && now.Before(dueAt) {
			return dueAt, nil
		}
		isSplit, err := s.proposeBatch(now, wallTime)
		if isSplit && err == nil {
			// The large request does not wait for the pipeline, since further small ones would overtake it.
			_, err = s.proposeBatch(now, wallTime)
		}
		if err != nil {
			return time.Time{}, err
		}
	}
	if state.isBulkDelayed && len(state.ready[priorityBulk]) > 0 {
		return state.bulkDueAt, nil
	}
	return time.Time{}, nil
}

// SetLinkBudget lowers the cost of one call of Advance to what the links to a majority can carry. 0 sets no limit.
func (s *Sequencer) SetLinkBudget(sizeBytes int) {
	s.linkBudget = transaction.Cost(min(sizeBytes, int(maxAdvanceCost)))
}

func (s *Sequencer) getAdvanceLimit() transaction.Cost {
	return cmp.Or(s.linkBudget, maxAdvanceCost)
}

// SetMajorityDistant tells whether each commit needs a link between sites.
func (s *Sequencer) SetMajorityDistant(isDistant bool) {
	s.isMajorityDistant = isDistant
}

func (s *Sequencer) getMaxBatchDelay(readyCount int) time.Duration {
	if s.isMajorityDistant && readyCount >= minDistantRequests {
		return distantBatchDelay
	}
	return maxBatchDelay
}

// SetPacingInterval sets the minimum time between small batches while requests are concurrent.
func (s *Sequencer) SetPacingInterval(interval time.Duration) {
	s.pacingInterval = interval
}

// getBatchInterval does not pace a single sequential client or bulk requests, since waiting would save no batch.
func (s *Sequencer) getBatchInterval() time.Duration {
	if s.hasConcurrentRequests && len(s.speculation.ready[priorityBulk]) == 0 {
		return max(s.options.BatchInterval, s.pacingInterval)
	}
	return s.options.BatchInterval
}

func (s *speculation) isPipelineFull() bool {
	count := len(s.uncommitted)
	return count >= pipelineDepth || count > 0 && s.uncommitted[count-1].decisionCount >= minPacedRequests
}

// proposeBatch evaluates ready requests until the batch is full, and proposes it.
// isSplit reports a batch of small requests that has ended only because a large request is next.
func (s *Sequencer) proposeBatch(now time.Time, wallTime ledger.Timestamp) (isSplit bool, _ error) {
	state := s.speculation
	if state.countUnpacedRequests() > maxBriefBatchRequests || state.isLargeRequestNext() {
		stage.StartLongEvaluation(s.options.Scheduler)
	}
	startedAt := s.options.Timer.StartStep()
	builder := state.startBatch(s.options.Genesis, s.fence.Term, wallTime)
	for state.selectReadyQueue() != nil && !builder.isFull() && state.advanceCost < s.getAdvanceLimit() {
		if isSplit = state.batchBulkCost == 0 && len(builder.batch.Decisions) > 0 && state.isLargeRequestNext(); isSplit {
			break
		}
		s.evaluateNextRequest(builder)
	}
	if state.batchBulkCost > 0 {
		delay := s.options.BulkBudget.ChargeWork(now, now, float64(state.batchBulkCost))
		state.batchBulkCost, state.bulkDueAt, state.isBulkDelayed = 0, now.Add(delay), delay > 0
	}
	if builder.isEmpty() {
		return false, nil
	}
	state.payload = builder.batch.AppendEncoding(state.payload[:0])
	payload := state.payload
	if cap(payload) > maxRetainedPayloadBytes {
		state.payload = nil
	}
	propose := s.options.Propose
	if builder.holdsHandover {
		propose = s.options.ProposeHandover
	}
	index, err := propose(s.fence.Term, payload)
	if err != nil {
		return false, fmt.Errorf("propose batch with term=%d first_version=%d: %w", s.fence.Term, builder.batch.FirstVersion, err)
	}
	s.hasConcurrentRequests = len(builder.batch.Decisions) > 1
	state.addProposedBatch(builder.pending, index, len(payload), now)
	// A follower may apply the batch before this node does.
	if len(state.deferredHashes) == 0 {
		s.options.Validator.History.AddState(lookup.State{Log: cluster.LogPosition{Term: s.fence.Term, Index: index}, LastVersion: state.lastVersion, Digest: state.completeDigest()})
	}
	s.options.Timer.FinishStep(stage.StepEvaluation, startedAt)
	builder.pending.proposedAt = s.options.Timer.StartStep()
	// An ID is disclosed only now. A dropped proposal's versions are reused.
	for _, waiter := range builder.acceptWaiters {
		s.options.Reply(waiter.origin, waiter.reply)
	}
	return isSplit, nil
}

// ReleaseCommittedBatches answers the requests of the batches through
// commitIndex. The sequencer must be active. The caller has checked, since it
// last stepped Raft, that it still leads in the fence's term: only then does
// commitIndex speak of this sequencer's batches.
func (s *Sequencer) ReleaseCommittedBatches(commitIndex cluster.LogIndex) {
	state := s.speculation
	for len(state.uncommitted) > 0 && state.uncommitted[0].index <= commitIndex {
		batch := popFront(&state.uncommitted)
		s.options.Timer.FinishStep(stage.StepReplication, batch.proposedAt)
		state.ages.AddSample(batch.writtenAt, batch.lastVersion, 0)
		if budget := s.options.BulkBudget; budget != nil && !batch.smallJobStartedAt.IsZero() {
			// A leader without terminals of its own has no other samples.
			now := s.options.Timer.StartStep()
			budget.RecordLatency(now, now.Sub(batch.smallJobStartedAt))
		}
		for _, waiter := range batch.waiters {
			s.options.Reply(waiter.origin, waiter.reply)
		}
		batch.waiters, batch.committed = nil, true
		state.unapplied = append(state.unapplied, batch)
	}
}

func popFront[Item any](queue *[]*Item) *Item {
	item := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return item
}
