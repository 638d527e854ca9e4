package service

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// staleRequestTable is empty, while its relay has an outcome of each request with parentTag.
type staleRequestTable struct{ mockOutcomeTable }

func (staleRequestTable) GetRelayedRequestStates(_ context.Context, keys []RequestKey) ([]transaction.RequestState, error) {
	states := make([]transaction.RequestState, len(keys))
	for index, key := range keys {
		if strings.HasSuffix(string(key.ClientID), parentTag) {
			states[index] = transaction.RequestDecided
		}
	}
	return states, nil
}

func TestRelayingNodeSearchesTagsOnItsRelay(t *testing.T) {
	for keepsClientIDs, expectedTag := range map[bool]string{true: parentTag, false: currentTag} {
		_, _, call := startGateCall(t, OperationWrite)
		genesis := &ledger.Genesis{LedgerID: currentTag[1:], Parent: &ledger.Parent{LedgerID: parentTag[1:], Genesis: &ledger.Genesis{}, KeepsClientIDs: keepsClientIDs}}
		s := &Service{backend: relayingBackend{}, ledger: staleRequestTable{}, genesis: genesis, clientTags: listClientTags(genesis)}
		call.Matching = RequestMatching{IncludesTags: true, ClaimsIDs: true, BatchTag: currentTag}
		requests := []transaction.Request{{ClientID: []byte("outbox.0" + currentTag), Number: minEarlierOutboxRequestNumber}}
		permittedCount, err := s.matchRequests(call, requests, nil)
		require.NoError(t, err)
		require.Equal(t, 1, permittedCount)
		require.Equal(t, "outbox.0"+expectedTag, string(requests[0].ClientID), "client ID on a relaying node")
	}
}
