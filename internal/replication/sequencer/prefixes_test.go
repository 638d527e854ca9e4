package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

func (l *testLeader) generateHoldRequest(keyCount int) (request transaction.Request) {
	random := l.random
	drawKey := func() []byte {
		return fmt.Appendf(nil, "%c/%d/%d", 'a'+random.IntN(2), random.IntN(1+keyCount/4), random.IntN(5))
	}
	for range random.IntN(3) {
		prefix := drawKey()[:[]int{1, 2, 4, 4, 4, 5}[random.IntN(6)]]
		request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.PrefixExists + transaction.ConditionKind(random.IntN(2)), Key: prefix})
	}
	request.Writes = []transaction.Write{{Key: drawKey(), Delete: random.IntN(5) < 3}}
	for _, container := range random.Perm(1 + keyCount/4)[:random.IntN(2+keyCount/4)] {
		request.Writes = append(request.Writes, transaction.Write{Key: fmt.Appendf(nil, "container/%d", container)})
	}
	// This condition always holds, and makes the content unique.
	request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.KeyAbsent, Key: fmt.Append(nil, "unique/", random.Uint64())})
	if random.IntN(2) == 0 {
		request.ClientID, request.Number = []byte("client"), 1+random.Uint64N(2000)
	}
	return request
}

func (l *testLeader) drawPrefixLimits() {
	drawCount := func(maximum int) int { return 1 + l.random.IntN(maximum) }
	l.sequencer.options.PrefixLimits = PrefixLimits{
		CacheBytes: 1 << l.random.IntN(18), WaitBytes: 1 << l.random.IntN(16), StepPrefixCount: drawCount(1 << l.random.IntN(7)),
		TaskCount: drawCount(3), TaskPrefixCount: drawCount(4), PageCount: drawCount(2),
		FirstLoadKeys: drawCount(3), MaxLoadKeys: 3 + drawCount(8), PageKeys: drawCount(4),
	}
}

// prepareHolds draws small limits, and returns the steps that change the rules on a/, let the keys of b/ expire, and cancel a submission.
func (l *testLeader) prepareHolds() []func() {
	l.drawPrefixLimits()
	submitSetting := func(key string, value []byte) {
		l.submitGroup(newPutRequest(key, value, transaction.Condition{Kind: transaction.KeyAbsent, Key: fmt.Append(nil, "unique/", l.random.Uint64())}))
	}
	submitSetting(ledger.RetentionKey, ledger.RetentionSettings{Policies: []ledger.RetentionPolicy{{Prefix: "b/", Seconds: 1}}}.Encode())
	changeRules := func() {
		rules := []ledger.Rule{{Name: "first", Write: "container/{id}", RequiresAbsent: "a/{id}/"}, {Name: "second", Write: "container/{id}", RequiresAbsent: "empty/{id}/"}}
		submitSetting(ledger.RulesKey, ledger.EncodeRules(rules[l.random.IntN(3):]))
	}
	advanceClock := func() { l.now = l.now.Add(400 * time.Millisecond) }
	cancelAndResubmit := func() {
		l.sequencer.CancelSubmissions(1, []uint64{uint64(len(l.groups) - 1 - l.random.IntN(min(len(l.groups), 4)))})
		l.resubmitUnanswered()
	}
	// One message holds several submissions, as after an election.
	mergeMessages := func() {
		var message []forward.Request
		for number, group := range l.groups {
			l.sequencer.CancelSubmissions(1, []uint64{uint64(number)})
			message = append(message, slices.DeleteFunc(slices.Clone(group), func(request forward.Request) bool { return l.results[request.CorrelationID].Code != 0 })...)
		}
		l.sequencer.Enqueue(1, message)
	}
	return slices.Repeat([]func(){changeRules, advanceClock, advanceClock, cancelAndResubmit, mergeMessages}, 2)
}

func (l *testLeader) requireNoPrefixWait() {
	p := &l.sequencer.speculation.prefixes
	require.Zero(l.t, p.tracked.Len()+len(p.pages))
	require.LessOrEqual(l.t, p.cache.GetSizeBytes(), p.limits.CacheBytes)
	for _, queue := range p.queues {
		require.Zero(l.t, len(queue.unloaded)+len(queue.unadmitted)+queue.taskCount+queue.reservedBytes)
		require.Nil(l.t, queue.oversized)
	}
}

func TestPrefixConditionsMatchSerialExecution(t *testing.T) {
	checkRandomSchedules(t, (*testLeader).generateHoldRequest, (*testLeader).prepareHolds)
}

// Small requests for new prefixes keep evicting the cache, and cuts keep coming, while the large transactions wait.
func TestEachPrefixOfAWaitingRequestIsLoadedOnce(t *testing.T) {
	const largeCount, prefixCount = 4, 40
	for seed := range uint64(40) {
		l := newTestLeader(t, seed, 1000)
		l.prepareHolds()
		var largeIDs []forward.CorrelationID
		for large := range largeCount {
			request := newPutRequest(fmt.Sprint("moves/", large), nil)
			for index := range prefixCount {
				prefix := fmt.Appendf(nil, []string{"large%d-%d/hold/", "large/%d-%d/", "large%d-%d-"}[seed%3], large, index)
				request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.PrefixAbsent, Key: prefix})
			}
			largeIDs = append(largeIDs, forward.CorrelationID{Submission: uint64(len(l.groups))})
			l.submitGroup(request)
		}
		for round := 0; slices.ContainsFunc(largeIDs, func(id forward.CorrelationID) bool { return l.results[id].Code == 0 }); round++ {
			require.Less(t, round, 5*largeCount*prefixCount, "seed=%d: the large transactions make no progress", seed)
			l.submitGroup(newPutRequest(fmt.Sprint("b/", round%5), nil, transaction.Condition{Kind: transaction.PrefixAbsent, Key: fmt.Appendf(nil, "b/%d/", round)}))
			l.now = l.now.Add(100 * time.Millisecond)
			l.completePrefetches()
			l.applyLog()
		}
		for prefix, scanCount := range l.store.scanCounts {
			if strings.HasPrefix(prefix, "large") && prefix != "large/" {
				require.Equal(t, 1, scanCount, "seed=%d prefix=%q", seed, prefix)
			}
		}
	}
}

func TestRuleChecksCountTowardTheCostOfARound(t *testing.T) {
	l := newTestLeader(t, 1, ledger.DefaultSnapshotInterval)
	var rules []ledger.Rule
	for index := range ledger.MaxRuleCount {
		rules = append(rules, ledger.Rule{Name: fmt.Sprint(index), Write: "container/{id}", RequiresAbsent: fmt.Sprintf("hold%d/{id}/", index)})
	}
	l.submitGroup(newPutRequest(ledger.RulesKey, ledger.EncodeRules(rules)))
	l.submitGroup(newPutRequest("container/1", nil))
	l.requireDrained()
	for index := range MaxBatchRecords {
		request := newPutRequest("container/1", fmt.Append(nil, index))
		request.Writes = append(request.Writes, transaction.Write{Key: []byte("container/1/seal")})
		l.submitGroup(request)
	}
	for lastIndex := l.getLastIndex(); l.getLastIndex() == lastIndex; {
		l.completePrefetches()
	}
	require.LessOrEqual(t, len(l.unapplied[0].Decisions), int(maxAdvanceCost/(2*ledger.MaxRuleCount*transaction.PrefixCheckCost)))
}

func newHandoff(container, serial int) transaction.Request {
	return transaction.Request{
		Conditions: []transaction.Condition{{Kind: transaction.PrefixAbsent, Key: fmt.Appendf(nil, "hold/%d/", container)}},
		Writes:     []transaction.Write{{Key: fmt.Appendf(nil, "container/%d", container), Value: fmt.Append(nil, serial)}},
	}
}

func TestPrefixesOfOneSegmentShareOneScan(t *testing.T) {
	l := newTestLeader(t, 1, 1000)
	for container := range 200 {
		l.submitGroup(newHandoff(container, 0))
	}
	l.requireDrained()
	require.Len(t, l.store.entries, 200)
	require.Equal(t, 1, l.store.scanCount)
}

func TestDeletedKeysArePassedOnceAndDelayNoOtherRequest(t *testing.T) {
	l := newTestLeader(t, 1, 1000)
	for index := range 90 {
		l.store.entries[fmt.Sprintf("hold/1/%d", index)] = transaction.Entry{ID: ledger.GenesisID, Deleted: true}
	}
	// Two submissions share one message.
	l.submitGroup(newHandoff(1, 0))
	l.submitGroup(newHandoff(2, 0))
	l.sequencer.RollBack(l.term)
	l.sequencer.Enqueue(1, append(l.groups[0][:1:1], l.groups[1]...))
	l.requireDrained()
	slow, other := l.results[forward.CorrelationID{}], l.results[forward.CorrelationID{Submission: 1}]
	require.Less(t, other.ID.Version, slow.ID.Version)

	scanCount := l.store.scanCount
	l.submitGroup(newHandoff(1, 1))
	l.requireDrained()
	require.Equal(t, scanCount, l.store.scanCount)
}

// The scans have read the store before the hold is written, and complete afterwards.
func TestLoadInProgressSeesALaterHold(t *testing.T) {
	for name, test := range map[string]struct {
		handoffCount int
		isCanceled   bool
	}{"prefix": {1, false}, "canceled prefix": {1, true}, "page": {50, false}} {
		t.Run(name, func(t *testing.T) {
			l := newTestLeader(t, 1, 1000)
			for container := range test.handoffCount {
				l.submitGroup(newHandoff(container, 0))
			}
			for l.store.scanCount == 0 {
				l.advanceSequencer()
				for len(l.tasks) > 0 {
					l.runPrefetchTask()
				}
				for l.store.scanCount == 0 && len(l.events) > 0 {
					l.completePrefetchTask()
				}
			}
			delayed := l.events
			if l.events = nil; test.isCanceled {
				l.sequencer.CancelSubmissions(1, []uint64{0})
			}
			l.submitGroup(newPutRequest("hold/0/customs", nil))
			for len(l.unapplied) == 0 {
				l.completePrefetches()
			}
			l.events = delayed
			l.completePrefetches()
			l.resubmitUnanswered()
			l.requireDrained()
			require.Equal(t, transaction.ConditionFailed, l.results[forward.CorrelationID{}].Code)
		})
	}
}
