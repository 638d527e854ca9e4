package sequencer

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// orderModel connects a Forwarder to a sequencer through a link that loses replies. It checks
// each committed decision, and each result, against the serial execution of the committed log.
type orderModel struct {
	*testLeader
	forwarder *forward.Forwarder
	fence     Fence
	replies   []forward.Reply
	lines     map[transaction.Fingerprint]*modelLine
	// undecided holds the streams whose last attempt has ended, each from its first line without a final result.
	undecided    [][]*modelLine
	resultCounts map[transaction.ResultCode]int
	// usedNumbers holds the request IDs of all lines.
	usedNumbers map[requestKey]bool

	// These are the state after the committed log.
	lastNumbers map[string]uint64
	isFenced    bool
	// fenceStates has isFenced after each committed batch.
	fenceStates map[cluster.LogIndex]bool
}

type modelLine struct {
	request transaction.Request
	// previous is nil for the first line of a stream.
	previous *modelLine
	// expected is zero until the line's decision has committed.
	expected transaction.ResultCode
}

func (m *orderModel) addLine(request transaction.Request, previous *modelLine) *modelLine {
	// This condition always holds, and makes the content unique.
	request.Conditions = []transaction.Condition{{Kind: transaction.KeyAbsent, Key: fmt.Append(nil, "unique/", len(m.lines))}}
	line := &modelLine{request: request, previous: previous}
	m.lines[transaction.Fingerprint(xxhash.Sum64(request.AppendContent(nil)))] = line
	return line
}

func (m *orderModel) submitStream() {
	var lines []*modelLine
	var previous *modelLine
	// A bulk submission can be overtaken by a change of the fence.
	value := make([]byte, m.random.IntN(2)*24<<10)
	for range 1 + m.random.IntN(6) {
		request := newPutRequest("key", value)
		if client := fmt.Sprint("client-", m.random.IntN(3)); m.random.IntN(8) > 0 {
			request.ClientID, request.Number = []byte(client), max(m.lastNumbers[client], 3)-2+m.random.Uint64N(8)
			for m.usedNumbers[requestKey{client, request.Number}] {
				request.Number++
			}
			m.usedNumbers[requestKey{client, request.Number}] = true
			if m.random.IntN(2) == 0 {
				request.Order = transaction.Order{IsOrdered: true, After: m.random.Uint64N(2) * min(request.Number-1, m.lastNumbers[client]+m.random.Uint64N(3))}
			}
		}
		previous = m.addLine(request, previous)
		lines = append(lines, previous)
	}
	m.submitLines(lines)
}

func (m *orderModel) submitFenceChange() {
	m.submitLines([]*modelLine{m.addLine(newPutRequest(succession.FenceKey, make([]byte, m.random.IntN(3)/2)), nil)})
}

func (m *orderModel) resendStream() {
	if len(m.undecided) > 0 {
		m.submitLines(removeRandomItem(m.random, &m.undecided))
	}
}

func (m *orderModel) submitLines(lines []*modelLine) {
	requests, results, lastNumbers := make([]transaction.Request, len(lines)), make([]transaction.Result, len(lines)), make([]uint64, len(lines))
	for index, line := range lines {
		requests[index], lastNumbers[index] = line.request, m.lastNumbers[string(line.request.ClientID)]
	}
	lastIndex := m.commitIndex
	m.forwarder.AddSubmission(forward.NewSubmission(requests, results, false, m.now.Add(time.Hour), func() {
		for index, result := range results {
			request := &requests[index]
			if m.resultCounts[result.Code]++; result.Code == transaction.OutOfOrder {
				require.Greater(m.t, m.commitIndex, lastIndex, "out_of_order without the confirmation of a majority")
				require.GreaterOrEqual(m.t, result.LastNumber, lastNumbers[index], "out_of_order omits a committed number")
				require.LessOrEqual(m.t, result.LastNumber, min(request.Order.After-1, m.lastNumbers[string(request.ClientID)]), "last number of out_of_order")
			} else if !result.Code.IsUndecided() {
				require.Equal(m.t, lines[index].expected, result.Code)
			}
		}
		// A line without a request ID cannot be sent again, since it may have committed.
		first := slices.IndexFunc(results, func(result transaction.Result) bool { return result.Code.IsUndecided() })
		if first >= 0 && !slices.ContainsFunc(requests[first:], func(request transaction.Request) bool { return request.Number == 0 }) {
			m.undecided = append(m.undecided, lines[first:])
		}
	}))
}

func (m *orderModel) sendRequests() {
	if fence := m.sequencer.GetFence(); fence != m.fence {
		m.fence = fence
		m.forwarder.ResubmitAll()
	}
	m.forwarder.SendRequests(m.now, math.MaxInt, func(requests []forward.Request) { m.sequencer.Enqueue(1, requests) })
}

func (m *orderModel) deliverReplies() {
	m.forwarder.HandleReplies(m.now, m.replies)
	m.replies = nil
}

func (m *orderModel) loseReplies() {
	m.replies = m.replies[:m.random.IntN(len(m.replies)+1)]
	m.deliverReplies()
	m.forwarder.ResubmitAll()
}

func (m *orderModel) commitBatch() {
	if m.commitIndex == m.getLastIndex() {
		return
	}
	batch := m.unapplied[m.commitIndex-m.store.base.Index]
	for _, decision := range batch.Decisions {
		line := m.findLine(decision)
		request, client := &line.request, string(line.request.ClientID)
		require.Zero(m.t, line.expected, "a line is decided twice")
		require.True(m.t, line.previous == nil || line.previous.expected != 0, "a line passes an undecided one")
		require.LessOrEqual(m.t, request.Order.After, m.lastNumbers[client], "a line precedes its predecessor")
		isVoid := request.Order.IsOrdered && request.Number < m.lastNumbers[client]
		require.Equal(m.t, isVoid, decision.Outcome == transaction.VoidOutcome, "whether a higher number supersedes the line")
		if line.expected = transaction.Committed; isVoid {
			line.expected = transaction.RequestVoid
		}
		if succession.IsFenceChange(request.Writes) {
			m.isFenced = len(request.Writes[0].Value) > 0
		} else {
			require.False(m.t, m.isFenced, "a line passes the fence")
		}
		m.lastNumbers[client] = max(m.lastNumbers[client], request.Number)
	}
	m.commitIndex++
	m.fenceStates[m.commitIndex] = m.isFenced
}

// findLine takes the request ID of a void decision, which has no fingerprint.
func (m *orderModel) findLine(decision transaction.Decision) *modelLine {
	if decision.Outcome != transaction.VoidOutcome {
		return m.lines[decision.Outcome.Fingerprint]
	}
	for _, line := range m.lines {
		if getRequestKey(&forward.Request{ClientID: line.request.ClientID, Number: line.request.Number}) == (requestKey{string(decision.Client), decision.Number}) {
			return line
		}
	}
	require.FailNow(m.t, "a void decision has no line")
	return nil
}

func (m *orderModel) applyBatch() {
	if base := &m.store.base; base.Index < m.commitIndex {
		batch := popFront(&m.unapplied)
		for _, decision := range batch.Decisions {
			m.store.outcomes[requestKey{string(decision.Client), decision.Number}] = decision.Outcome
		}
		base.Index, base.LastVersion, base.Time = base.Index+1, base.LastVersion+ledger.Version(batch.RecordCount), batch.Time
		base.IsFenced = m.fenceStates[base.Index]
	}
}

func TestOrderMatchesSerialExecution(t *testing.T) {
	resultCounts := map[transaction.ResultCode]int{}
	for seed := range uint64(150) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			l := newTestLeader(t, seed, ledger.DefaultSnapshotInterval)
			m := &orderModel{
				testLeader: l, forwarder: forward.NewForwarder(l.random), resultCounts: resultCounts, lines: map[transaction.Fingerprint]*modelLine{},
				usedNumbers: map[requestKey]bool{}, lastNumbers: map[string]uint64{}, fenceStates: map[cluster.LogIndex]bool{},
			}
			l.sequencer.options.Reply = func(_ ledger.NodeID, reply forward.Reply) { m.replies = append(m.replies, reply) }
			// A small budget spreads a submission over several rounds.
			l.sequencer.SetLinkBudget(l.random.IntN(2))
			steps := slices.Concat(
				[]func(){l.changeTerm, l.rollBack, func() { l.dropNextProposal = true }},
				slices.Repeat([]func(){m.submitStream, m.submitFenceChange, m.resendStream, m.loseReplies, l.evictRetainedBatches}, 5),
			)
			stages := []func(){m.sendRequests, l.runPrefetchTask, l.completePrefetchTask, l.advanceSequencer, m.commitBatch, m.applyBatch, l.reportApplied, m.deliverReplies}
			for _, step := range stages {
				steps = append(steps, slices.Repeat([]func(){step}, 10+l.random.IntN(60))...)
			}
			for range 1500 {
				steps[l.random.IntN(len(steps))]()
			}
			for index := 0; m.forwarder.GetHeldCount() > 0; index++ {
				require.Less(t, index, 100_000, "steps until every submission is answered")
				stages[index%len(stages)]()
			}
		})
	}
	require.Len(t, resultCounts, 4, "expected Committed, RequestVoid, OutOfOrder and Timeout")
}
