package sequencer

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// evictRetainedBatches acts as if maxRetainedBytes had been applied during every prefetch in progress.
func (l *testLeader) evictRetainedBatches() {
	if state := l.sequencer.speculation; state != nil {
		state.retainedBytes += maxRetainedBytes
		state.evictAppliedBatches(l.reportedIndex)
		state.retainedBytes -= maxRetainedBytes
		require.Empty(l.t, state.retained)
	}
}

func (l *testLeader) completePrefetches() {
	l.advanceSequencer()
	for len(l.tasks) > 0 {
		l.runPrefetchTask()
		l.completePrefetchTask()
	}
}

// proposeReadyRequests returns the decisions of one call of Advance, and whether the next is due at once.
func (l *testLeader) proposeReadyRequests() (decisionCount int, isDue bool) {
	l.now = l.now.Add(time.Second)
	batchCount := len(l.unapplied)
	dueAt, err := l.sequencer.Advance(l.now, 0, l.reportedIndex, true)
	require.NoError(l.t, err)
	for _, batch := range l.unapplied[batchCount:] {
		decisionCount += len(batch.Decisions)
	}
	return decisionCount, dueAt.Equal(l.now)
}

// newWideRequests returns requests of the most conditions, which add few bytes to a batch.
func newWideRequests(requestCount int) (requests []transaction.Request) {
	var conditions []transaction.Condition
	for index := range transaction.MaxOperationCount - 1 {
		conditions = append(conditions, transaction.Condition{Kind: transaction.KeyAbsent, Key: fmt.Append(nil, index)})
	}
	for index := range requestCount {
		requests = append(requests, newPutRequest(fmt.Sprint("wide", index), nil, conditions...))
	}
	return requests
}

func TestSlowPrefetchSeesEvictedWritesWithoutReadingAgain(t *testing.T) {
	l, value := newTestLeader(t, 1, ledger.DefaultSnapshotInterval), make([]byte, 1<<20)
	l.submitGroup(
		newPutRequest("other", nil, transaction.Condition{Kind: transaction.KeyAbsent, Key: []byte("key0")}),
		newPutRequest("other", nil, transaction.Condition{Kind: transaction.ValueEquals, Key: []byte("key1")}),
		newPutRequest("key3", nil, transaction.Condition{Kind: transaction.ValueEquals, Key: []byte("key2"), Value: value}))
	l.advanceSequencer()
	l.runPrefetchTask()
	delayed := l.events
	l.events = nil

	for index := range maxRetainedBytes/len(value) + 8 {
		l.submitGroup(newPutRequest(fmt.Sprint("key", index), value))
		l.completePrefetches()
		l.applyLog()
		require.LessOrEqual(t, l.sequencer.speculation.retainedBytes, maxRetainedBytes)
	}
	pinned := l.sequencer.speculation.writes.findEntry(newLayerKey([]byte("key2")))
	l.events, l.store.smallReadCount = delayed, 0
	l.requireDrained()
	require.Zero(t, l.store.smallReadCount)
	for index, isRefused := range []bool{true, true, false} {
		require.Equal(t, isRefused, l.results[forward.CorrelationID{Index: index}].Code == transaction.ConditionFailed, "request %d", index)
	}
	require.Empty(t, pinned.value.entry.Value)
}

func TestPrefetchReadsLargeValueOnlyIfNeeded(t *testing.T) {
	l, key, value := newTestLeader(t, 1, ledger.DefaultSnapshotInterval), []byte("large"), make([]byte, 100)
	l.submitGroup(newPutRequest("large", value))
	l.requireDrained()
	for _, kind := range []transaction.ConditionKind{transaction.KeyExists, transaction.KeyAbsent, transaction.IDEquals, transaction.ValueEquals} {
		l.submitGroup(newPutRequest("other", nil, transaction.Condition{Kind: kind, Key: key}))
	}
	l.requireDrained()
	require.Zero(t, l.store.largeReadCount)
	l.submitGroup(newPutRequest("other", nil, transaction.Condition{Kind: transaction.ValueEquals, Key: key, Value: value}))
	l.requireDrained()
	require.Equal(t, 1, l.store.largeReadCount)
}

func TestResentRequestIsNotQueuedAgain(t *testing.T) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	l.submitGroup(newPutRequest("a", nil), newPutRequest("b", nil))
	for range 3 {
		l.resubmitUnanswered()
		l.advanceSequencer()
	}
	l.requireDrained()
	require.Equal(t, 2, l.store.smallReadCount)
}

func TestCancellationDropsOnlyItsSubmission(t *testing.T) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	for _, key := range []string{"a", "b", "c"} {
		l.submitGroup(newPutRequest(key, nil))
	}
	l.sequencer.RollBack(l.term)
	l.sequencer.Enqueue(1, slices.Concat(l.groups...))
	l.sequencer.CancelSubmissions(1, []uint64{1})
	l.sequencer.CancelSubmissions(2, []uint64{0})
	l.groups[1] = nil
	l.requireDrained()
	require.Equal(t, []string{"a", "c"}, slices.Sorted(maps.Keys(l.store.entries)))
}

func TestCancellationAndRollbackStopPrefetch(t *testing.T) {
	for _, stop := range []func(*Sequencer){
		func(s *Sequencer) { s.CancelSubmissions(1, []uint64{0}) },
		func(s *Sequencer) { s.RollBack(s.fence.Term) },
	} {
		l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
		l.submitGroup(newWideRequests(2)...)
		l.advanceSequencer()
		require.NotEmpty(t, l.tasks)
		stop(l.sequencer)
		l.groups = nil
		l.requireDrained()
		require.Zero(t, l.store.smallReadCount)
		require.Empty(t, l.store.entries)
	}
}

func TestAdvanceIsBoundedByOperations(t *testing.T) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	l.submitGroup(newWideRequests(30)...)
	l.completePrefetches()
	decisionCount, isDue := l.proposeReadyRequests()
	require.Equal(t, 5, decisionCount)
	require.True(t, isDue)
	l.requireDrained()
	requireGroupOrder(t, l, l.groups[0])
}

func TestBulkRequestsLeaveThePipelineToSmallOnesButDoNotStarve(t *testing.T) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	l.submitGroup(newPutRequest("first", make([]byte, maxBulkUnappliedBytes)), newPutRequest("second", nil))
	l.completePrefetches()
	l.proposeReadyRequests()
	// Nothing commits, so the first request keeps the share of bulk requests full.
	var smallCost transaction.Cost
	for len(l.sequencer.speculation.ready[priorityBulk]) > 0 {
		require.Less(t, smallCost, maxOvertakingCost)
		request := newPutRequest(fmt.Sprint("small", smallCost), make([]byte, 15<<10))
		l.submitGroup(request)
		l.completePrefetches()
		decisionCount, _ := l.proposeReadyRequests()
		require.Positive(t, decisionCount)
		smallCost += transaction.ComputeContentCost(request.AppendContent(nil))
	}
	require.GreaterOrEqual(t, smallCost, maxOvertakingCost)
}

func TestSmallRequestThatNeedsALargeValueDelaysNoOther(t *testing.T) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	l.submitGroup(newPutRequest("large", make([]byte, 100)))
	l.requireDrained()
	l.submitGroup(newPutRequest("before", nil), newPutRequest("large", nil), newPutRequest("after", nil))
	l.submitGroup(newPutRequest("other", nil))
	l.sequencer.RollBack(l.term)
	l.sequencer.Enqueue(1, slices.Concat(l.groups[1:]...))
	l.completePrefetches()
	decisionCount, _ := l.proposeReadyRequests()
	require.Equal(t, []int{2, 0}, []int{decisionCount, l.store.largeReadCount})
	l.requireDrained()
	requireGroupOrder(t, l, l.groups[1])
}

func TestLaggingStoreHoldsBackOnlyBulkRequests(t *testing.T) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	l.submitGroup(newWideRequests(2)...)
	l.submitGroup(newPutRequest("small", nil))
	l.completePrefetches()
	for index, isBehind := range []bool{true, false} {
		l.sequencer.SetStoreBehind(isBehind)
		decisionCount, _ := l.proposeReadyRequests()
		require.Equal(t, index+1, decisionCount)
	}
}

func TestJobThatHashesManyLargeValuesAdvancesInTurns(t *testing.T) {
	const valueBytes, keyCount = 1 << 20, 4
	l, turnReadCount := newTestLeader(t, 1, ledger.DefaultSnapshotInterval), maxJobLargeValueBytes/valueBytes
	var deletes []transaction.Write
	for index := range keyCount {
		l.submitGroup(newPutRequest(fmt.Sprint("large", index), make([]byte, valueBytes)))
		deletes = append(deletes, transaction.Write{Key: fmt.Append(nil, "large", index), Delete: true})
	}
	l.requireDrained()
	// Each refused request hashes the values that it would delete. The others show the order.
	var requests []transaction.Request
	for index := range 3 * turnReadCount / keyCount {
		absentKey := transaction.Condition{Kind: transaction.KeyExists, Key: fmt.Append(nil, "absent", index)}
		requests = append(requests, newPutRequest(fmt.Sprint("put", index), nil), transaction.Request{Conditions: []transaction.Condition{absentKey}, Writes: deletes})
	}
	l.submitGroup(requests...)
	l.completePrefetches()
	l.submitGroup(newPutRequest("other", make([]byte, 20<<10)))
	for turn := 0; l.store.entries["other"].ID.IsZero(); turn++ {
		require.Less(t, turn, 100)
		require.LessOrEqual(t, l.store.largeReadCount, (turn+1)*(turnReadCount+keyCount))
		l.completePrefetches()
		l.applyLog()
	}
	l.requireDrained()
	requireGroupOrder(t, l, l.groups[keyCount])
	lastPutKey := requests[len(requests)-2].Writes[0].Key
	require.Less(t, l.store.entries["other"].ID.Version, l.store.entries[string(lastPutKey)].ID.Version)
	require.LessOrEqual(t, l.store.largeReadCount, 4*turnReadCount+2*keyCount, "only the first turn discards reads")
}
