package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const currentTag, parentTag, discardedTag = "@cccccccc", "@aaaaaaaa", "@dddddddd"

// mockClaimTable retains the first claim of one request ID, and has no outcome of any other request.
type mockClaimTable struct {
	Backend
	claimKey  string
	isExpired bool
}

func (m *mockClaimTable) GetItems(context.Context, [][]byte, int, Consistency) (transaction.Page, error) {
	return transaction.Page{}, nil
}

func (m *mockClaimTable) SubmitRequests(_ context.Context, requests []transaction.Request, results []transaction.Result, _ bool) {
	switch key := string(requests[0].Writes[0].Key); {
	case m.isExpired:
		results[0].Code = transaction.RequestExpired
	case m.claimKey == "" || m.claimKey == key:
		m.claimKey, results[0].Code = key, claimGranted
	default:
		results[0].Code = transaction.RequestConflict
	}
}

// mockOutcomeTable has an outcome only for decidedClientID.
type mockOutcomeTable struct {
	LedgerBackend
	decidedClientID string
}

func (m mockOutcomeTable) GetRequestStates(_ context.Context, keys []RequestKey) ([]transaction.RequestState, error) {
	states := make([]transaction.RequestState, len(keys))
	for index, key := range keys {
		if string(key.ClientID) == m.decidedClientID {
			states[index] = transaction.RequestDecided
		}
	}
	return states, nil
}

func TestClaimsOfARestoredLedger(t *testing.T) {
	// An empty batchTag stands for a client of release 0.2.0-dev.
	type attempt struct {
		principal, tag, batchTag string
		isPermitted              bool
	}
	for name, test := range map[string]struct {
		keepsClientIDs, isExpired bool
		decidedClientID           string
		attempts                  []attempt
	}{
		"upgrade with a retired batch":  {attempts: []attempt{{"gate", parentTag, "", true}, {"gate", parentTag, parentTag, true}, {"other", parentTag, parentTag, false}}},
		"earlier client with two tags":  {attempts: []attempt{{"gate", parentTag, "", true}, {"gate", currentTag, "", true}, {"gate", parentTag, currentTag, true}, {"other", currentTag, "", false}}},
		"ordinary claim comes first":    {decidedClientID: "outbox.0" + currentTag, attempts: []attempt{{"gate", currentTag, "", true}, {"gate", parentTag, "", true}, {"other", parentTag, "", false}, {"gate", parentTag, parentTag, false}}},
		"outcome under a retired tag":   {decidedClientID: "outbox.0" + parentTag, attempts: []attempt{{"gate", discardedTag, currentTag, true}, {"gate", discardedTag, "", false}, {"gate", parentTag, "", true}}},
		"earlier image, retired batch":  {attempts: []attempt{{"gate", parentTag, parentTag, true}, {"gate", parentTag, "", false}}},
		"image of a retired batch":      {attempts: []attempt{{"gate", parentTag, parentTag, true}, {"gate", parentTag, currentTag, false}}},
		"expired claim":                 {isExpired: true, attempts: []attempt{{"gate", parentTag, currentTag, false}, {"gate", parentTag, parentTag, true}, {"gate", currentTag, currentTag, true}}},
		"batch of a discarded ledger":   {keepsClientIDs: true, attempts: []attempt{{"gate", discardedTag, discardedTag, true}, {"gate", currentTag, currentTag, false}, {"gate", discardedTag, currentTag, true}}},
		"append in a discarded ledger":  {attempts: []attempt{{"gate", discardedTag, currentTag, true}, {"gate", currentTag, currentTag, true}}},
		"batch of an ancestor, kept ID": {keepsClientIDs: true, attempts: []attempt{{"gate", parentTag, parentTag, true}, {"gate", currentTag, currentTag, true}}},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, call := startGateCall(t, OperationWrite)
			genesis := &ledger.Genesis{LedgerID: currentTag[1:], Parent: &ledger.Parent{LedgerID: parentTag[1:], Genesis: &ledger.Genesis{}, KeepsClientIDs: test.keepsClientIDs}}
			s := &Service{backend: &mockClaimTable{isExpired: test.isExpired}, ledger: mockOutcomeTable{decidedClientID: test.decidedClientID}, genesis: genesis, clientTags: listClientTags(genesis)}
			for index, sent := range test.attempts {
				call.Matching = RequestMatching{ClaimsIDs: sent.batchTag != "", BatchTag: sent.batchTag}
				request := transaction.Request{Principal: []byte(sent.principal), ClientID: []byte("outbox.0" + sent.tag), Number: minEarlierOutboxRequestNumber}
				count, _ := s.countClaimedRequests(call, []transaction.Request{request})
				require.Equal(t, sent.isPermitted, count == 1, "permission of attempt %d", index)
			}
		})
	}
}

func TestEarlierOutboxFindsItsOutcomeUnderAnotherTag(t *testing.T) {
	for untaggedID, expectedTag := range map[string]string{"abcdefghijklmnop.0": parentTag, "gate.0": ""} {
		_, _, call := startGateCall(t, OperationWrite)
		genesis := &ledger.Genesis{LedgerID: currentTag[1:], Parent: &ledger.Parent{LedgerID: parentTag[1:], Genesis: &ledger.Genesis{}, KeepsClientIDs: true}}
		s := &Service{backend: relayingBackend{}, ledger: staleRequestTable{}, genesis: genesis, clientTags: listClientTags(genesis)}
		requests := []transaction.Request{{ClientID: []byte(untaggedID), Number: minEarlierOutboxRequestNumber}}
		permittedCount, err := s.matchRequests(call, requests, nil)
		require.NoError(t, err)
		require.Equal(t, 1, permittedCount)
		require.Equal(t, untaggedID+expectedTag, string(requests[0].ClientID), "client ID of a request without matching")
	}
}
