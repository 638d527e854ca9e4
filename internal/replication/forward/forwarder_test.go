package forward

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const testTimeout = 10 * time.Second

var startTime = time.Unix(1000, 0)

// testSubmission records the result codes at each call of onComplete.
type testSubmission struct {
	completions [][]transaction.ResultCode
}

func (s *testSubmission) requireCompleted(t *testing.T, expected ...transaction.ResultCode) {
	t.Helper()
	require.Equal(t, [][]transaction.ResultCode{expected}, s.completions)
}

func newTestForwarder(seed uint64) *Forwarder {
	return NewForwarder(rand.New(rand.NewPCG(seed, 0)))
}

func submitRequests(forwarder *Forwarder, requests []transaction.Request) *testSubmission {
	submission, results := &testSubmission{}, make([]transaction.Result, len(requests))
	forwarder.AddSubmission(NewSubmission(requests, results, false, startTime.Add(testTimeout), func() {
		var codes []transaction.ResultCode
		for _, result := range results {
			codes = append(codes, result.Code)
		}
		submission.completions = append(submission.completions, codes)
	}))
	return submission
}

func newRequests(requestCount, valueBytes int) []transaction.Request {
	return slices.Repeat([]transaction.Request{{Writes: []transaction.Write{{Key: []byte("key"), Value: make([]byte, valueBytes)}}}}, requestCount)
}

func collectMessages(forwarder *Forwarder, now time.Time) (messages [][]Request) {
	forwarder.SendRequests(now, math.MaxInt, func(requests []Request) { messages = append(messages, requests) })
	return messages
}

func collectRequests(forwarder *Forwarder, now time.Time) []Request {
	return slices.Concat(collectMessages(forwarder, now)...)
}

func answerRequests(forwarder *Forwarder, code transaction.ResultCode, requests ...Request) {
	for _, request := range requests {
		forwarder.HandleReplies(time.Time{}, []Reply{{CorrelationID: request.CorrelationID, Result: transaction.Result{Code: code}}})
	}
}

func TestResubmissionKeepsIDsAndOmitsAnsweredRequests(t *testing.T) {
	forwarder := newTestForwarder(1)
	submission := submitRequests(forwarder, newRequests(3, 1))
	sent := collectRequests(forwarder, startTime)
	require.Empty(t, collectRequests(forwarder, startTime))

	answerRequests(forwarder, transaction.ConditionFailed, sent[1])
	forwarder.ResubmitAll()
	require.Equal(t, []Request{sent[0], sent[2]}, collectRequests(forwarder, startTime))
	require.Empty(t, submission.completions)

	for range 2 {
		answerRequests(forwarder, transaction.Committed, sent...)
	}
	submission.requireCompleted(t, transaction.Committed, transaction.ConditionFailed, transaction.Committed)
	require.Zero(t, forwarder.GetHeldCount())
	require.Zero(t, forwarder.CheckDeadlines(startTime))
}

func TestUnknownCorrelationIDsAreIgnored(t *testing.T) {
	forwarder, earlierProcess := newTestForwarder(1), newTestForwarder(2)
	submission := submitRequests(forwarder, newRequests(1, 1))
	submitRequests(earlierProcess, newRequests(1, 1))
	request, earlierRequest := collectRequests(forwarder, startTime)[0], collectRequests(earlierProcess, startTime)[0]
	require.NotEqual(t, request.ClientID, earlierRequest.ClientID)
	answerRequests(forwarder, transaction.Committed, earlierRequest)
	for _, request.CorrelationID.Index = range []int{-1, 1} {
		answerRequests(forwarder, transaction.Committed, request)
	}
	require.Empty(t, submission.completions)
}

func TestBulkSubmissionSharesNoMessage(t *testing.T) {
	forwarder := newTestForwarder(1)
	for _, requestCount := range []int{1, 2, 100, 1, 1} {
		submitRequests(forwarder, newRequests(requestCount, 1))
	}
	require.Equal(t, []int{3, 100, 2}, countMessageRequests(forwarder))
}

func countMessageRequests(forwarder *Forwarder) (requestCounts []int) {
	for _, message := range collectMessages(forwarder, startTime) {
		requestCounts = append(requestCounts, len(message))
	}
	return requestCounts
}

func TestCanceledSubmissionIsWithdrawnOnlyIfSent(t *testing.T) {
	forwarder := newTestForwarder(1)
	sent := submitRequests(forwarder, newRequests(1, 1))
	correlationID := collectRequests(forwarder, startTime)[0].CorrelationID
	unsent := submitRequests(forwarder, newRequests(1, 1))
	for _, submission := range forwarder.submissions {
		forwarder.CancelSubmission(submission, startTime)
	}
	forwarder.CheckDeadlines(startTime)
	sent.requireCompleted(t, transaction.Timeout)
	unsent.requireCompleted(t, transaction.Unavailable)
	require.Equal(t, []uint64{correlationID.Submission}, forwarder.TakeAbandoned())
	require.Empty(t, forwarder.TakeAbandoned())
}

func TestOutcomeIsUnknownOnlyIfSent(t *testing.T) {
	for expected, abandon := range map[transaction.ResultCode]func(*Forwarder){
		transaction.Timeout:    func(forwarder *Forwarder) { forwarder.CheckDeadlines(startTime.Add(testTimeout)) },
		transaction.QuorumLost: (*Forwarder).AbandonAll,
	} {
		forwarder := newTestForwarder(1)
		sent := submitRequests(forwarder, newRequests(2, 1))
		answerRequests(forwarder, transaction.Committed, collectRequests(forwarder, startTime)[0])
		unsent := submitRequests(forwarder, newRequests(1, 1))
		forwarder.ResubmitAll()
		forwarder.CheckDeadlines(startTime.Add(testTimeout - minScanInterval))
		require.Equal(t, 3, forwarder.GetHeldCount())

		abandon(forwarder)
		sent.requireCompleted(t, transaction.Committed, expected)
		unsent.requireCompleted(t, transaction.Unavailable)
		require.Empty(t, collectRequests(forwarder, startTime))
	}
}

func TestResendIntervalDoubles(t *testing.T) {
	forwarder := newTestForwarder(1)
	submitRequests(forwarder, newRequests(1, 1))
	var sendTimes []time.Duration
	for elapsed := time.Duration(0); elapsed < testTimeout; elapsed += minScanInterval {
		forwarder.CheckDeadlines(startTime.Add(elapsed))
		if len(collectRequests(forwarder, startTime.Add(elapsed))) > 0 {
			sendTimes = append(sendTimes, elapsed.Round(initialResendInterval)/initialResendInterval)
		}
	}
	require.Equal(t, []time.Duration{0, 1, 3, 7}, sendTimes)
}

func TestMessagesEndAtSubmissionBoundaries(t *testing.T) {
	forwarder := newTestForwarder(1)
	for range 23 {
		submitRequests(forwarder, newRequests(3, maxMessageBytes/64))
	}
	require.Equal(t, []int{66, 3}, countMessageRequests(forwarder))
}

func TestReservedIDsAreUniqueAndOutcomesStayRetained(t *testing.T) {
	forwarder, random := newTestForwarder(1), rand.New(rand.NewPCG(2, 0))
	lastNumbers := map[string]uint64{}
	var unanswered [][]Request
	for step := range 1000 {
		submitRequests(forwarder, newRequests(1+random.IntN(300), 1))
		sent := collectRequests(forwarder, startTime.Add(time.Duration(step)*maxSendInterval))
		for _, request := range sent {
			lastNumbers[string(request.ClientID)]++
			require.True(t, request.Reserved && request.Number == lastNumbers[string(request.ClientID)])
		}
		unanswered = append(unanswered, sent)
		for _, requests := range unanswered {
			require.Less(t, lastNumbers[string(requests[0].ClientID)]-requests[0].Number, uint64(transaction.RetainedOutcomeCount))
		}
		if len(unanswered) == 10 {
			index := random.IntN(len(unanswered))
			answerRequests(forwarder, transaction.Committed, unanswered[index]...)
			unanswered = slices.Delete(unanswered, index, index+1)
		}
	}
	require.LessOrEqual(t, len(lastNumbers), 10, "idle reserved clients are reused")
}

func TestBacklogDefersSmallMessagesUntilTheSendInterval(t *testing.T) {
	forwarder := newTestForwarder(1)
	for range backlogPerMessage {
		submitRequests(forwarder, newRequests(1, 1))
		require.Len(t, collectRequests(forwarder, startTime), 1, "a short queue defers nothing")
	}
	submitRequests(forwarder, newRequests(1, 1))
	require.Empty(t, collectRequests(forwarder, startTime))
	submitRequests(forwarder, newRequests(1, 1))
	require.Len(t, collectRequests(forwarder, startTime), 2)

	submitRequests(forwarder, newRequests(1, 1))
	dueAt := forwarder.CheckDeadlines(startTime)
	require.Equal(t, startTime.Add(maxSendInterval), dueAt)
	require.Empty(t, collectRequests(forwarder, dueAt.Add(-1)))
	require.Len(t, collectRequests(forwarder, dueAt), 1)

	forwarder.ResubmitAll()
	require.Len(t, collectRequests(forwarder, dueAt), forwarder.GetHeldCount(), "a resubmission is never deferred")
}

func TestClientRequestIDIsKeptAndScoped(t *testing.T) {
	forwarder := newTestForwarder(1)
	submitRequests(forwarder, []transaction.Request{
		{Principal: []byte("a"), ClientID: []byte("bc"), Number: 7},
		{Principal: []byte("ab"), ClientID: []byte("c"), Number: 7},
	})
	sent := collectRequests(forwarder, startTime)
	require.Equal(t, Request{CorrelationID: sent[0].CorrelationID, Principal: []byte("a"), ClientID: []byte("bc"), Number: 7, Content: []byte{0, 0}}, sent[0])
	require.NotEqual(t, sent[0].AppendClientKey(nil, ledger.MaxClusterVersion), sent[1].AppendClientKey(nil, ledger.MaxClusterVersion))
	reserved := Request{Reserved: true, ClientID: sent[0].AppendClientKey(nil, ledger.MaxClusterVersion)}
	require.NotEqual(t, sent[0].AppendClientKey(nil, ledger.MaxClusterVersion), reserved.AppendClientKey(nil, ledger.MaxClusterVersion))
}

func TestScanWaitsUntilASubmissionIsDue(t *testing.T) {
	forwarder := newTestForwarder(1)
	submitRequests(forwarder, newRequests(1, 1))
	require.Equal(t, startTime.Add(initialResendInterval), forwarder.CheckDeadlines(startTime))
	collectRequests(forwarder, startTime)

	deadline := startTime.Add(initialResendInterval / 4)
	forwarder.scheduleScanBy(deadline)
	require.Equal(t, deadline, forwarder.CheckDeadlines(startTime.Add(minScanInterval)))
	require.Equal(t, startTime.Add(initialResendInterval), forwarder.CheckDeadlines(deadline))
}
