package sequencer

import (
	"cmp"
	"math/rand/v2"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// maxRetainedBytes bounds the applied batches that are kept for prefetches in
// progress. A slower prefetch pins its own keys instead.
const maxRetainedBytes = 32 << 20

// maxBacklogEvictionBytes of the batches that a slow prefetch retained are evicted per round. All at once would take 20 ms.
const maxBacklogEvictionBytes = 512 << 10

// speculation is the layer over the committed store, with everything derived from it.
//
// Invariant: for each key and request of an unevaluated prefetch, writes and
// decisions hold the effect of every batch after its readIndex. What it read is
// therefore current unless the layer has the key.
type speculation struct {
	// salts outlives a rollback, so that no salt is used twice.
	salts *rand.ChaCha8

	writes    layerTable[speculativeWrite]
	decisions layerTable[speculativeDecision]
	// Eviction keeps the writes and decisions that are pinned.
	keyPinCounts, requestPinCounts map[string]int
	prefixes                       prefixState
	rules                          ruleState
	retention                      retention.Editor

	// writes has the last write of each key that was written after evictedVersion.
	evictedVersion ledger.Version

	lastVersion ledger.Version
	time        ledger.Timestamp
	// partialDigest lacks the deferredHashes, whose tasks startHash has started.
	partialDigest  ledger.StateDigest
	deferredHashes []*deferredHash
	startHash      func(*deferredHash) bool
	// clusterVersion is that of the base. Nothing is evaluated once hasProposedUpgrade is set.
	clusterVersion     ledger.ClusterVersion
	hasProposedUpgrade bool

	// latestTime gives the records their time bound.
	latestTime ledger.Timestamp
	// now is the monotonic time of the current Advance, at which ages decide whether a cut is safe.
	now  time.Time
	ages *retention.Ages

	lastSystemWrite systemWrite
	// isFenced lets only a change of succession.FenceKey be decided.
	isFenced bool

	// A batch moves through these queues in log order.
	uncommitted, unapplied, retained []*pendingBatch
	unappliedBytes, retainedBytes    int
	appliedIndex                     cluster.LogIndex
	lastProposedAt                   time.Time

	// started holds the prefetches in start order, until they are used up or pinned.
	started []*prefetch
	// running holds those whose tasks have not completed, in start order.
	running []*prefetch
	// ready holds the completed prefetches in completion order.
	ready              [priorityCount][]*prefetch
	readyRequestCounts [priorityCount]int
	// advanceCost was evaluated in this call of Advance, and overtakingCost ahead of ready bulk requests.
	advanceCost, overtakingCost transaction.Cost
	// inlineCount requests were prepared on the loop in this call of Advance.
	inlineCount   int
	isStoreBehind bool
	// batchBulkCost is that of the bulk requests in the batch that is being built.
	batchBulkCost transaction.Cost
	// pacedBatchCost limits batchBulkCost while isBulkPaced.
	pacedBatchCost transaction.Cost
	// isBulkPaced is set while Options.BulkBudget is limited, and isBulkDelayed until bulkDueAt.
	isBulkPaced, isBulkDelayed bool
	bulkDueAt                  time.Time

	signaturesRequested bool
	flushRequested      bool
	checkpointNote      []byte
	isHandover          bool
	membership          []byte
	// upgrade is due while its version is above clusterVersion.
	upgrade ledger.Upgrade

	// builder and payload are kept for their buffers.
	builder batchBuilder
	payload []byte
}

type speculativeWrite struct {
	entry transaction.Entry
	// hash is valid once deferred is nil.
	hash     ledger.Hash
	deferred *deferredHash
	// isEvicted marks a pinned write whose batch is evicted. Its entry then lacks a Value above transaction.MaxIntegerBytes.
	isEvicted bool
}

// speculativeDecision has either the outcome of a request or, under the request number 0, the lastNumber of a client.
type speculativeDecision struct {
	outcome    transaction.Outcome
	lastNumber uint64
	batch      *pendingBatch
}

// pendingBatch is what the leader remembers of a batch until it evicts it.
type pendingBatch struct {
	// index is 0 until the batch is proposed.
	index         cluster.LogIndex
	lastVersion   ledger.Version
	committed     bool
	isOffered     bool
	isEvicted     bool
	sizeBytes     int
	writes        entryList[speculativeWrite]
	decisions     entryList[speculativeDecision]
	decisionCount int
	waiters       []waiter
	// These are times of Options.Timer. The second is zero if the batch has no small job.
	proposedAt, smallJobStartedAt time.Time
	// writtenAt is the monotonic time from which the age of its records counts.
	writtenAt time.Time
}

type waiter struct {
	origin ledger.NodeID
	reply  forward.Reply
}

func newSpeculation(base Base) *speculation {
	return &speculation{
		evictedVersion:   base.LastVersion,
		lastVersion:      base.LastVersion,
		time:             base.Time,
		partialDigest:    base.Digest,
		appliedIndex:     base.Index,
		keyPinCounts:     map[string]int{},
		requestPinCounts: map[string]int{},

		retention:       retention.Editor{State: base.Retention},
		clusterVersion:  base.ClusterVersion,
		isFenced:        base.IsFenced,
		lastSystemWrite: systemWrite{version: cmp.Or(base.SystemVersion, base.LastVersion)},
	}
}

func (s *speculation) hasWork(wallTime ledger.Timestamp) bool {
	if s.hasProposedUpgrade {
		return false
	}
	return s.selectReadyQueue() != nil || s.signaturesRequested || s.flushRequested || s.checkpointNote != nil || s.membership != nil || s.isUpgradeDue() || s.isCutDue(wallTime)
}

func (s *speculation) isUpgradeDue() bool {
	return s.upgrade.ClusterVersion > s.clusterVersion
}

func (s *speculation) addProposedBatch(batch *pendingBatch, index cluster.LogIndex, payloadBytes int, now time.Time) {
	batch.index, batch.lastVersion, batch.writtenAt = index, s.lastVersion, now
	batch.sizeBytes += payloadBytes
	s.uncommitted = append(s.uncommitted, batch)
	s.unappliedBytes += batch.sizeBytes
	s.lastProposedAt = now
}

// evictAppliedBatches drops the batches that the store holds, except those
// that a prefetch in progress may have missed.
func (s *speculation) evictAppliedBatches(appliedIndex cluster.LogIndex) {
	s.appliedIndex = appliedIndex
	keptBytes := min(s.retainedBytes-maxBacklogEvictionBytes, maxRetainedBytes-maxBacklogEvictionBytes)
	for len(s.unapplied) > 0 && s.unapplied[0].index <= appliedIndex {
		batch := popFront(&s.unapplied)
		s.unappliedBytes -= batch.sizeBytes
		s.retainedBytes += batch.sizeBytes
		s.retained = append(s.retained, batch)
	}
	for len(s.started) > 0 && s.started[0].finished {
		popFront(&s.started)
	}
	for len(s.retained) > 0 && s.retainedBytes > keptBytes {
		needed := len(s.started) > 0 && s.started[0].readIndex < s.retained[0].index
		if needed && s.retainedBytes <= maxRetainedBytes {
			return
		}
		if needed {
			s.pinKeys(popFront(&s.started))
		} else {
			s.evictBatch(popFront(&s.retained))
		}
	}
}

func (s *speculation) evictBatch(batch *pendingBatch) {
	s.writes.freeEntries(batch.writes, s.evictWrite)
	s.decisions.freeEntries(batch.decisions, s.evictDecision)
	s.retainedBytes -= batch.sizeBytes
	s.evictedVersion = batch.lastVersion
	*batch = pendingBatch{index: batch.index, committed: true, isEvicted: true}
}
