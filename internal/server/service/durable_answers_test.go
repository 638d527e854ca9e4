package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// versionedBackend has committed one more version at each linearizable read, and applies none without such a read.
type versionedBackend struct {
	Backend
	version ledger.Version
}

func (b *versionedBackend) GetItems(_ context.Context, _ [][]byte, _ int, consistency Consistency) (transaction.Page, error) {
	if !consistency.Session {
		b.version++
	}
	return transaction.Page{ReadAt: ledger.TransactionID{Term: 2, Version: b.version}}, nil
}

func TestRefusalsWithoutAVersionShareOneLinearizableRead(t *testing.T) {
	s, _, call := startGateCall(t, OperationWrite)
	s.backend = &versionedBackend{version: 7}
	expectedDeadline, _ := call.Deadline()
	for range 3 {
		_, refusal := s.completeResult(call, &transaction.Request{}, transaction.Result{Code: transaction.ConditionFailed})
		require.Equal(t, &ledger.TransactionID{Term: 2, Version: 8}, refusal.ReadAt, "read_at of the refusal")
	}
	actualDeadline, _ := call.Deadline()
	require.Equal(t, expectedDeadline, actualDeadline)
}

func TestCredentialIsRefusedOnlyAfterThePrincipalsAreSaved(t *testing.T) {
	s, backend, call := startGateCall(t, OperationWrite)
	backend.pendingRecords = []access.Record{{Name: "gate-old", Revoked: true}}
	// The first write began before the revocation, so only the second one holds it.
	writeCount := 0
	s.requestSave = func(ledger.Version) <-chan struct{} {
		if writeCount == 2 {
			return nil
		}
		writeCount++
		ended := make(chan struct{})
		close(ended)
		return ended
	}
	require.Equal(t, errUnknownCredential, s.refreshPrincipal(call))
	require.Equal(t, 2, writeCount, "the writes before the refusal")

	s.requestSave = func(ledger.Version) <-chan struct{} { return make(chan struct{}) }
	require.Equal(t, errUnknownCredential, s.refreshPrincipal(call), "the refusal on a stalled disk")
}
