package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// mockRequestTable gives every key the same state.
type mockRequestTable struct {
	LedgerBackend
	state      transaction.RequestState
	queryCount int
}

func (m *mockRequestTable) HasClients(context.Context, []RequestKey) ([]bool, error) {
	m.queryCount++
	return []bool{m.state != transaction.RequestNew}, nil
}

func (m *mockRequestTable) GetRequestStates(context.Context, []RequestKey) ([]transaction.RequestState, error) {
	return []transaction.RequestState{m.state}, nil
}

func TestUnsharedClientIDIsSearchedOnce(t *testing.T) {
	table := &mockRequestTable{state: transaction.RequestNew}
	s := &Service{ledger: table, principals: access.NewTable(access.Record{Name: "other", Grants: []access.Grant{{Rights: access.Write}}})}
	call := &Call{principal: &access.Principal{Record: access.Record{Name: "gate"}}}
	number := uint64(minOutboxRequestNumber)
	isUsed := func(clientID string, isClaimExpired bool) bool {
		number++
		request := transaction.Request{Principal: []byte("gate"), ClientID: []byte(clientID), Number: number, Writes: []transaction.Write{{Key: []byte("key")}}}
		result, err := s.isUsedByAnotherPrincipal(call, &request, isClaimExpired)
		require.NoError(t, err)
		return result
	}
	for range 3 {
		require.False(t, isUsed("first.0", false))
	}
	require.Equal(t, 1, table.queryCount, "searches of one client ID")
	table.state = transaction.RequestEvicted
	require.True(t, isUsed("first.0", true), "a request whose claim has expired")
	for range 2 {
		require.True(t, isUsed("second.0", false), "a shared client ID")
	}
}
