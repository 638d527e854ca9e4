package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/ledger"
)

const (
	expiringKey = expiringPrefix + "a/1"
	// beforeCut ends shortly before the first cut of startCutScript, which also waits for the time bound of the put.
	beforeCut = time.Second + ledger.TimeTolerance - 30*time.Millisecond
)

// startCutScript puts expiringKey under a retention of one second.
func startCutScript(t *testing.T, value string) lookupScript {
	t.Helper()
	s := startLookupScript(t, Config{})
	s.leader.CommitRequests(NewRequest("", 0, PutRetention(ledger.RetentionPolicy{Prefix: expiringPrefix, Seconds: 1})))
	s.leader.CommitRequests(NewRequest("", 0, Put(expiringKey, value)))
	return s
}

func (s lookupScript) waitForCut() {
	s.t.Helper()
	s.RunUntil("a cut has removed the key", func() bool { return s.Checker.RemovedKeyCount == 1 })
}

// requestsOnExpiredKey have the result that they must get after the cut.
var requestsOnExpiredKey = map[string]struct {
	parts    []RequestPart
	expected transaction.ResultCode
}{
	"value":         {[]RequestPart{IfValue(expiringKey, "7"), Put("other", "1")}, transaction.ConditionFailed},
	"absent":        {[]RequestPart{IfAbsent(expiringKey), Put("other", "1")}, transaction.Committed},
	"link":          {[]RequestPart{Put(expiringKey, "8")}, transaction.Committed},
	"create":        {[]RequestPart{Create(expiringKey, "8")}, transaction.Committed},
	"addition":      {[]RequestPart{Add(expiringKey, transaction.Addition{Delta: 1, Max: 1})}, transaction.Committed},
	"prefix absent": {[]RequestPart{IfPrefixAbsent(expiringPrefix + "a/"), Put("other", "1")}, transaction.Committed},
}

// A cut removes the key between its read and the evaluation. The checker compares the links, the digest and the version of each refusal.
func TestH35KeyThatExpiresAfterItsRead(t *testing.T) {
	t.Parallel()
	for name, test := range requestsOnExpiredKey {
		request := NewRequest("entry", 1, test.parts...)
		t.Run(name+"/finding", func(t *testing.T) {
			s := startCutScript(t, "7")
			s.RunFor(beforeCut)
			submission, held := s.holdPreparedRequest(request)
			s.waitForCut()
			held.Remove()
			s.requireResult(test.expected, submission)
			require.NotZero(t, s.Lookups[lookup.Accepted].Load())
			s.CheckInvariants()
		})
		t.Run(name+"/unapplied cut", func(t *testing.T) {
			s := startCutScript(t, "7")
			s.RunFor(beforeCut)
			s.leader.HoldStage(stage.Apply)
			s.waitForCut()
			submission := s.leader.SubmitRequests(request)
			s.RunFor(20 * time.Millisecond)
			s.leader.ReleaseStage(stage.Apply)
			s.requireResult(test.expected, submission)
			s.waitForCut()
			s.CheckInvariants()
		})
	}
}

// The speculative layer keeps the put for a prefetch that started before it.
func TestH35ExpiredPutInTheSpeculativeLayer(t *testing.T) {
	t.Parallel()
	for name, test := range requestsOnExpiredKey {
		t.Run(name, func(t *testing.T) {
			// With peers, a leader that applies nothing for a second would hand over.
			c := startLedCluster(t, Config{NodeCount: 1})
			s := lookupScript{leaderScript: &leaderScript{Cluster: c, t: t, leader: c.Nodes[0]}}
			s.leader.CommitRequests(NewRequest("", 0, PutRetention(ledger.RetentionPolicy{Prefix: expiringPrefix, Seconds: 1})))
			s.leader.HoldStage(stage.Apply)
			s.leader.CommitRequests(NewRequest("", 0, Put(expiringKey, "7")))
			s.RunFor(beforeCut + 300*time.Millisecond)
			submission := s.leader.SubmitRequests(NewRequest("entry", 1, test.parts...))
			s.RunFor(20 * time.Millisecond)
			s.leader.ReleaseStage(stage.Apply)
			s.requireResult(test.expected, submission)
			s.CheckInvariants()
		})
	}
}

func TestH35PrefixIndexAcrossACut(t *testing.T) {
	t.Parallel()
	newRequest := func(number uint64) transaction.Request {
		return NewRequest("entry", number, IfPrefixExists(expiringPrefix+"a/"), Put("other", "1"))
	}
	t.Run("loaded range", func(t *testing.T) {
		s := startCutScript(t, "7")
		s.requireResult(transaction.Committed, s.leader.SubmitRequests(newRequest(1)))
		s.waitForCut()
		s.requireResult(transaction.ConditionFailed, s.leader.SubmitRequests(newRequest(2)))
		s.CheckInvariants()
	})
	t.Run("load in progress", func(t *testing.T) {
		s := startCutScript(t, "7")
		s.RunFor(beforeCut)
		s.leader.HoldCompletions(stage.Prefetch)
		submission := s.leader.SubmitRequests(newRequest(1))
		hasCompletion := func() bool { return s.leader.CountPendingCompletions(stage.Prefetch) == 1 }
		s.RunUntil("the prefetch has ended", hasCompletion)
		s.leader.DeliverNextCompletion(stage.Prefetch)
		s.RunFor(time.Millisecond)
		s.RunUntil("the load has read the key", hasCompletion)
		s.waitForCut()
		s.leader.ReleaseCompletions(stage.Prefetch)
		s.requireResult(transaction.ConditionFailed, submission)
		s.CheckInvariants()
	})
}

// The leader hashes a large value in the background, and its bucket needs that hash too.
func TestCutRemovesALargeValue(t *testing.T) {
	t.Parallel()
	s := startCutScript(t, strings.Repeat("7", deferredHashValueBytes))
	s.waitForCut()
	s.CheckInvariants()
}

// The cut of a deposed leader is rolled back, and its successor removes the key from the same bucket.
func TestH35CutThatIsRolledBack(t *testing.T) {
	t.Parallel()
	s := startCutScript(t, "7")
	s.RunFor(beforeCut - 500*time.Millisecond)
	lost := s.DropMessages(From(s.leader), WithEntries())
	s.RunUntil("the leader has proposed the cut", lost.HasMatched)
	isolated := s.IsolateNodes(s.leader)
	lost.Remove()
	s.ElectLeader(s.successor)
	s.waitForCut()
	isolated.Remove()
	s.CheckInvariants()
	require.NotZero(t, s.Checker.CountDiscardedRecords())
}
