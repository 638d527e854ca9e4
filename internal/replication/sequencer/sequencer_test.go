package sequencer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

var errProposalDropped = errors.New("proposal dropped")

// testLeader gives a Sequencer a log, a store and entry nodes, and lets a test
// choose the order of every asynchronous step.
type testLeader struct {
	expectedSums map[forward.CorrelationID]transaction.Sums

	t         *testing.T
	random    *rand.Rand
	sequencer *Sequencer
	store     *referenceStore
	now       time.Time
	term      ledger.Term

	// unapplied is the log after the store's index.
	unapplied []*transaction.Batch
	// reportedIndex is the applied index that the sequencer knows. The store may be ahead.
	commitIndex, reportedIndex cluster.LogIndex
	dropNextProposal           bool
	// committed and proposed hold the outcomes of the committed and of all batches.
	committed map[requestKey]transaction.Outcome
	proposed  map[ledger.TransactionID]requestKey

	tasks  []stage.Task
	events []stage.Event

	// A correlationID indexes groups and results.
	groups  [][]forward.Request
	results map[forward.CorrelationID]transaction.Result
}

func newTestLeader(t *testing.T, seed uint64, snapshotInterval ledger.Version) *testLeader {
	genesis := &ledger.Genesis{SnapshotInterval: snapshotInterval}
	l := &testLeader{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), store: newReferenceStore(genesis), now: time.Unix(1000, 0), term: 2, commitIndex: 1,
		committed: map[requestKey]transaction.Outcome{}, proposed: map[ledger.TransactionID]requestKey{}, results: map[forward.CorrelationID]transaction.Result{},
	}
	l.sequencer = New(Options{Genesis: genesis, Committed: l.store, ScanKeys: l.store.ScanKeys, Scheduler: l, Propose: l.proposeBatch, Reply: l.checkReply})
	l.rollBack()
	return l
}

func (l *testLeader) Schedule(_ stage.Stage, task stage.Task) {
	l.tasks = append(l.tasks, task)
	require.LessOrEqual(l.t, len(l.tasks)+len(l.events), stage.MaxPrefetchTasks)
}

func (l *testLeader) getLastIndex() cluster.LogIndex {
	return l.store.base.Index + cluster.LogIndex(len(l.unapplied))
}

func (l *testLeader) proposeBatch(term ledger.Term, payload []byte) (cluster.LogIndex, error) {
	if l.dropNextProposal {
		l.dropNextProposal = false
		return 0, errProposalDropped
	}
	batch := &transaction.Batch{}
	require.NoError(l.t, batch.Decode(slices.Clone(payload)))
	require.Equal(l.t, []ledger.Term{l.term, l.term}, []ledger.Term{term, batch.Term})
	for _, decision := range batch.Decisions {
		if id := decision.Outcome.ID; !id.IsZero() {
			require.Zero(l.t, l.proposed[id], "transaction_id=%v is proposed twice", id)
			l.proposed[id] = requestKey{string(decision.Client), decision.Number}
		}
	}
	l.unapplied = append(l.unapplied, batch)
	return l.getLastIndex(), nil
}

// checkReply expects Accepted only for a proposed batch, and any other answer only for a committed one.
func (l *testLeader) checkReply(_ ledger.NodeID, reply forward.Reply) {
	request := &l.groups[reply.CorrelationID.Submission][reply.CorrelationID.Index]
	if reply.Result.Code == transaction.Accepted {
		require.True(l.t, request.WaitAccepted)
		require.Equal(l.t, getRequestKey(request), l.proposed[reply.Result.ID])
		l.results[reply.CorrelationID] = reply.Result
		return
	}
	outcome, found := l.committed[getRequestKey(request)]
	require.True(l.t, found, "reply %+v precedes its commit", reply)
	expected := transaction.Result{Code: transaction.Committed, ID: outcome.ID, Sums: l.expectedSums[reply.CorrelationID]}
	if outcome.Fingerprint != getFingerprint(request) {
		expected = transaction.Result{Code: transaction.RequestConflict}
	} else if outcome.ID.IsZero() {
		expected = transaction.Result{Code: transaction.ConditionFailed, ConditionIndex: outcome.ConditionIndex}
	}
	require.Equal(l.t, expected, reply.Result)
	l.results[reply.CorrelationID] = reply.Result
}

// submitGroup enqueues requests. Their content must be unique.
func (l *testLeader) submitGroup(requests ...transaction.Request) {
	var group []forward.Request
	for index, request := range requests {
		forwarded := forward.Request{
			CorrelationID: forward.CorrelationID{Submission: uint64(len(l.groups)), Index: index}, WaitAccepted: l.random.IntN(4) == 0,
			ClientID: request.ClientID, Number: request.Number, Content: request.AppendContent(nil),
		}
		if forwarded.Reserved = len(request.ClientID) == 0; forwarded.Reserved {
			forwarded.ClientID, forwarded.Number = []byte("reserved"), uint64(len(l.store.requests)+1)
		}
		l.store.requests[getFingerprint(&forwarded)] = request
		group = append(group, forwarded)
	}
	l.groups = append(l.groups, group)
	l.sequencer.Enqueue(1, group)
}

func (l *testLeader) generateRequest(keyCount int) (request transaction.Request) {
	random := l.random
	for range random.IntN(3) {
		key := []byte{byte(random.IntN(keyCount))}
		kind := transaction.ValueEquals + transaction.ConditionKind(random.IntN(4))
		entry := l.store.entries[string(key)]
		request.Conditions = append(request.Conditions, transaction.Condition{Kind: kind, Key: key, Value: entry.Value, ID: entry.ID})
	}
	for _, key := range random.Perm(keyCount)[:1+random.IntN(2)] {
		write := transaction.Write{Key: []byte{byte(key)}, Delete: random.IntN(4) == 0}
		if !write.Delete {
			write.Value = []byte{byte(random.IntN(3))}
		}
		request.Writes = append(request.Writes, write)
	}
	// This condition always holds, and makes the content unique.
	request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.KeyAbsent, Key: fmt.Append(nil, "unique/", random.Uint64())})
	if random.IntN(2) == 0 {
		// Some numbers repeat with other content.
		request.ClientID, request.Number = []byte("client"), 1+random.Uint64N(2000)
	}
	return request
}

func (l *testLeader) resubmitUnanswered() (requestCount int) {
	for _, group := range l.groups {
		unanswered := slices.DeleteFunc(slices.Clone(group), func(request forward.Request) bool { return l.results[request.CorrelationID].Code != 0 })
		l.sequencer.Enqueue(1, unanswered)
		requestCount += len(unanswered)
	}
	return requestCount
}

func removeRandomItem[Item any](random *rand.Rand, items *[]Item) Item {
	index := random.IntN(len(*items))
	item := (*items)[index]
	*items = slices.Delete(*items, index, index+1)
	return item
}

func (l *testLeader) runPrefetchTask() {
	if len(l.tasks) > 0 {
		l.events = append(l.events, removeRandomItem(l.random, &l.tasks)())
	}
}

func (l *testLeader) completePrefetchTask() {
	if len(l.events) > 0 {
		require.NoError(l.t, removeRandomItem(l.random, &l.events)())
	}
}

func (l *testLeader) commitBatch() {
	if l.commitIndex < l.getLastIndex() {
		for _, decision := range l.unapplied[l.commitIndex-l.store.base.Index].Decisions {
			l.committed[requestKey{string(decision.Client), decision.Number}] = decision.Outcome
		}
		l.commitIndex++
	}
}

func (l *testLeader) applyBatch() {
	if l.store.base.Index < l.commitIndex {
		l.store.applyBatch(l.t, popFront(&l.unapplied))
	}
}

func (l *testLeader) reportApplied() { l.reportedIndex = l.store.base.Index }

func (l *testLeader) applyLog() {
	for len(l.unapplied) > 0 {
		l.commitBatch()
		l.applyBatch()
	}
	l.reportApplied()
}

func (l *testLeader) rollBack() {
	l.sequencer.RollBack(l.term)
	l.resubmitUnanswered()
}

// changeTerm truncates a random suffix of the uncommitted log.
func (l *testLeader) changeTerm() {
	uncommittedCount := int(l.getLastIndex() - l.commitIndex)
	l.unapplied = l.unapplied[:len(l.unapplied)-l.random.IntN(uncommittedCount+1)]
	l.term++
	l.rollBack()
}

func (l *testLeader) advanceSequencer() {
	if !l.sequencer.IsActive() && len(l.unapplied) == 0 {
		l.reportApplied()
		base := l.store.base
		base.Digest = l.store.computeDigest()
		l.sequencer.Activate(base)
	}
	l.now = l.now.Add(maxBatchDelay / 2)
	wallTime := ledger.Timestamp(l.now.UnixMicro() + l.random.Int64N(10_000))
	if l.sequencer.IsActive() {
		l.sequencer.ReleaseCommittedBatches(l.commitIndex)
	}
	if _, err := l.sequencer.Advance(l.now, wallTime, l.reportedIndex, l.random.IntN(10) > 0); err != nil {
		require.ErrorIs(l.t, err, errProposalDropped)
		l.rollBack()
	}
}

// requireDrained expects an answer to every request without another
// resubmission, and no speculative state afterwards.
func (l *testLeader) requireDrained() {
	// Small limits take more rounds, but a stall ends the loop too.
	for idleCount := 0; idleCount < 100; idleCount++ {
		resultCount := len(l.results)
		l.advanceSequencer()
		for len(l.tasks)+len(l.events) > 0 {
			l.runPrefetchTask()
			l.completePrefetchTask()
		}
		if l.applyLog(); len(l.results) > resultCount {
			idleCount = 0
		}
	}
	require.Zero(l.t, l.resubmitUnanswered())
	l.requireNoPrefixWait()
	state := l.sequencer.speculation
	require.Zero(l.t, state.writes.count)
	require.Zero(l.t, state.decisions.count)
	require.Equal(l.t, make([]int, 9), []int{state.unappliedBytes, state.retainedBytes, state.readyRequestCounts[prioritySmall] + state.readyRequestCounts[priorityBulk], len(state.keyPinCounts), len(state.requestPinCounts),
		int(l.sequencer.queue.cost), len(l.sequencer.queue.jobs), l.sequencer.bulkTaskCount, l.sequencer.prefetchTaskCount})
}

func TestSequencerMatchesSerialExecution(t *testing.T) {
	checkRandomSchedules(t, (*testLeader).generateRequest)
}

func checkRandomSchedules(t *testing.T, generateRequest func(l *testLeader, keyCount int) transaction.Request, preparations ...func(*testLeader) (steps []func())) {
	resultCounts := map[transaction.ResultCode]int{}
	for seed := range uint64(200) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			l := newTestLeader(t, seed, ledger.Version(5+seed))
			keyCount := 2 + l.random.IntN(20)
			var extraSteps []func()
			for _, prepare := range preparations {
				extraSteps = append(extraSteps, prepare(l)...)
			}
			submitRandomGroup := func() {
				requests := make([]transaction.Request, 1+l.random.IntN(1<<l.random.IntN(6)))
				for index := range requests {
					requests[index] = generateRequest(l, keyCount)
				}
				l.submitGroup(requests...)
			}
			duplicateGroup := func() { l.sequencer.Enqueue(1, l.groups[l.random.IntN(len(l.groups))]) }
			steps := slices.Concat(
				[]func(){l.changeTerm, l.rollBack, func() { l.dropNextProposal = true }},
				slices.Repeat([]func(){submitRandomGroup, duplicateGroup, l.evictRetainedBatches}, 8),
				extraSteps,
			)
			// Each seed has its own stage speeds.
			for _, step := range []func(){l.runPrefetchTask, l.completePrefetchTask, l.commitBatch, l.applyBatch, l.reportApplied, l.advanceSequencer} {
				steps = append(steps, slices.Repeat([]func(){step}, 10+l.random.IntN(60))...)
			}
			submitRandomGroup()
			for range 1500 {
				steps[l.random.IntN(len(steps))]()
			}
			l.requireDrained()
			for _, group := range l.groups {
				requireGroupOrder(t, l, group)
			}
			for _, result := range l.results {
				resultCounts[result.Code]++
			}
		})
	}
	require.Len(t, resultCounts, 4, "expected Committed, Accepted, ConditionFailed and RequestConflict")
}

func requireGroupOrder(t *testing.T, l *testLeader, group []forward.Request) {
	var lastVersion ledger.Version
	for _, request := range group {
		// Accepted ends the resubmission of a request, so it promises no order.
		if result := l.results[request.CorrelationID]; result.Code == transaction.Committed && !request.WaitAccepted {
			require.Greater(t, result.ID.Version, lastVersion)
			lastVersion = result.ID.Version
		}
	}
}

func newPutRequest(key string, value []byte, conditions ...transaction.Condition) transaction.Request {
	return transaction.Request{Conditions: conditions, Writes: []transaction.Write{{Key: []byte(key), Value: value}}}
}

func TestLargeGroupIsSplitIntoFullBatches(t *testing.T) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	requests := make([]transaction.Request, transaction.MaxGroupRequests)
	for index := range requests {
		requests[index] = newPutRequest("key", fmt.Append(nil, index))
	}
	l.submitGroup(requests...)
	l.requireDrained()
	requireGroupOrder(t, l, l.groups[0])
	require.EqualValues(t, 1+transaction.MaxGroupRequests/MaxBatchRecords, l.commitIndex)
}
