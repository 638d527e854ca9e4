package service

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// failingPageBackend has endless pages of one key. It commits the first transaction, and answers the others with code.
type failingPageBackend struct {
	Backend
	code         transaction.ResultCode
	hasCommitted bool
}

func (*failingPageBackend) GetTransactionStatus(context.Context, ledger.TransactionID) (transaction.Status, error) {
	return transaction.StatusCommitted, nil
}

func (*failingPageBackend) ScanItems(_ context.Context, scan transaction.ScanRange, _ Consistency) (transaction.Page, error) {
	return transaction.Page{Items: []transaction.Item{{Key: []byte("a" + string(scan.StartAfter)), ID: ledger.GenesisID}}, HasMore: true}, nil
}

func (b *failingPageBackend) SubmitRequests(_ context.Context, _ []transaction.Request, results []transaction.Result, _ bool) {
	if results[0].Code = b.code; !b.hasCommitted {
		results[0].Code, b.hasCommitted = transaction.Committed, true
	}
}

func TestDeletePrefixReportsNoCountAfterAnUndecidedTransaction(t *testing.T) {
	for code, isUndecided := range map[transaction.ResultCode]bool{transaction.Timeout: true, transaction.Overloaded: false} {
		// The clock of the bubble stands still, so the request reaches its second transaction.
		synctest.Test(t, func(t *testing.T) {
			s, backend, call := startGateCall(t, OperationWrite)
			call.GetBufferedBytes = func() int { return 0 }
			s.backend = &failingPageBackend{Backend: backend, code: code}
			result, failure := s.DeletePrefix(call, &PrefixDelete{Prefix: "a", Confirm: "a", Through: ledger.GenesisID})
			require.Equal(t, isUndecided, failure != nil, "failure=%v", failure)
			require.True(t, isUndecided || result.DeletedCount == 1)
		})
	}
}
