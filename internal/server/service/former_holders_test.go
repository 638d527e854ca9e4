package service

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// decidedKeyLedger has a commit at version 3 for every idempotency key.
type decidedKeyLedger struct{ LedgerBackend }

func (decidedKeyLedger) VisitKeyDecisions(_ context.Context, _ ledger.TransactionID, clientKeys [][]byte, visit func(int, ledger.TransactionID, time.Time)) error {
	for index := range clientKeys {
		visit(index, ledger.TransactionID{Term: 2, Version: 3}, time.Time{})
	}
	return nil
}

// expiredKeyLeader has no outcome, and executes each request that was authorized at or after changeVersion.
type expiredKeyLeader struct {
	Backend
	changeVersion                ledger.Version
	requestCount, executionCount int
}

func (l *expiredKeyLeader) SubmitRequests(_ context.Context, requests []transaction.Request, results []transaction.Result, _ bool) {
	for index := range requests {
		l.requestCount++
		if results[index].Code = transaction.PrincipalChanged; requests[index].AuthorizedAt >= l.changeVersion {
			l.executionCount++
			results[index].Code = transaction.Committed
		}
	}
}

func TestLookupOfAnExpiredKeyExecutesNothing(t *testing.T) {
	leader := &expiredKeyLeader{changeVersion: 5}
	s, call := New(Options{Backend: leader, Ledger: decidedKeyLedger{}}), &Call{principal: &access.Principal{Record: access.Record{Name: "current"}}}
	holders := []formerHolder{{name: "former", lostID: ledger.TransactionID{Term: 2, Version: leader.changeVersion}}}
	results := make([]transaction.Result, 1)
	require.NoError(t, s.readFormerResults(call, holders, []transaction.Request{{ClientID: []byte("key"), Number: 1, AuthorizedAt: 6}}, results))
	require.Zero(t, leader.executionCount, "executions under the former holder")
	require.Equal(t, 1, leader.requestCount)
	require.Zero(t, results[0], "result of a request that is left to the caller's principal")
}
