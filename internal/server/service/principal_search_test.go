package service

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// mockRequestTable has an expired outcome for every request of the principal "other", but lists only listedID.
type mockRequestTable struct {
	LedgerBackend
	listedID  string
	scanError error
	scanCount int
}

func (m *mockRequestTable) ListClients(isSelected func(string) bool) ([]RequestKey, error) {
	if m.scanCount++; !isSelected(m.listedID) {
		return nil, m.scanError
	}
	return []RequestKey{{Principal: []byte("other"), ClientID: []byte(m.listedID)}}, m.scanError
}

func (m *mockRequestTable) GetRequestStates(context.Context, []RequestKey) ([]transaction.RequestState, error) {
	return []transaction.RequestState{transaction.RequestEvicted}, nil
}

func TestOpeningIsSearchedOnce(t *testing.T) {
	synctest.Test(t, checkOpeningSearches)
}

func checkOpeningSearches(t *testing.T) {
	defer time.Sleep(time.Second) // The scanning goroutine ends after its pause.
	table := &mockRequestTable{listedID: "shared.7@tag"}
	s := &Service{ledger: table, principals: access.NewTable(access.Record{Name: "other", Grants: []access.Grant{{Rights: access.Write}}})}
	call := &Call{lazyContext: lazyContext{parent: t.Context(), deadline: time.Now().Add(time.Minute)}, principal: &access.Principal{Record: access.Record{Name: "gate"}}}
	isUsed := func(clientID string, isClaimExpired bool) bool {
		request := transaction.Request{Principal: []byte("gate"), ClientID: []byte(clientID), Number: minOutboxRequestNumber, Writes: []transaction.Write{{Key: []byte("key")}}}
		result, err := s.isUsedByAnotherPrincipal(call, &request, isClaimExpired)
		require.NoError(t, err)
		return result
	}
	table.scanError = cluster.ErrUnavailable
	_, err := s.openings.findPrincipals(t.Context(), table, "gate", "shared")
	require.ErrorIs(t, err, cluster.ErrUnavailable)
	table.scanError, table.scanCount = nil, 0
	for index := range 32 {
		require.False(t, isUsed(fmt.Sprintf("own.%d@tag%d", index, index%3), false))
		require.True(t, isUsed(fmt.Sprint("shared.", index), false), "a shared opening")
	}
	require.Equal(t, 2, table.scanCount, "scans for two openings")
	require.True(t, isUsed("own.0", true), "a request whose claim has expired")
	table.listedID = "own.3"
	time.Sleep(minOpeningLifetime)
	require.True(t, isUsed("own.0", false), "a later use without a claim")
	require.False(t, isUsed("image.0", false))
	table.listedID, call.principal.Name = "image.1", "second"
	require.True(t, isUsed("image.1", false), "the first search of a second principal")
}
