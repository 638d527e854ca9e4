package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestIDOfAnotherLedgerIsInvalidAtOnce(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 3})
	last := s.leader.CommitRequests(NewRequest("", 0, Put("key", "value")))
	s.WaitUntilReady()
	for term, expected := range map[ledger.Term]transaction.Status{last.Term + 1000: transaction.StatusUnknown, ledger.DrawFirstTerm(last.Term): transaction.StatusInvalid} {
		require.Equal(t, expected, s.successor.GetTransactionStatus(ledger.TransactionID{Term: term, Version: last.Version + 1000}))
	}
}
