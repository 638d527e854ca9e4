package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// claimingBackend grants every claim, and answers any other request with writeCode.
type claimingBackend struct {
	*laggingBackend
	writeCode transaction.ResultCode
}

func (b claimingBackend) SubmitRequests(_ context.Context, requests []transaction.Request, results []transaction.Result, _ bool) {
	if results[0].Code = b.writeCode; string(requests[0].Principal) == claimPrincipal {
		results[0].Code = claimGranted
	}
}

func TestFailureAfterAClaimHasAnUnknownOutcome(t *testing.T) {
	for _, writeCode := range []transaction.ResultCode{transaction.PrincipalChanged, transaction.Overloaded} {
		for claimsIDs, expected := range map[bool]Outcome{true: outcomeUnknown, false: outcomeNotSubmitted} {
			s, backend, call := startGateCall(t, OperationWrite)
			s.backend, backend.pendingRecords = claimingBackend{backend, writeCode}, []access.Record{{Name: "gate-old", Revoked: true}}
			call.Matching.ClaimsIDs = claimsIDs
			request := transaction.Request{ClientID: []byte("outbox.0"), Number: minOutboxRequestNumber, Writes: []transaction.Write{{Key: []byte("key")}}}
			_, failure := s.SubmitTransaction(call, request, false)
			require.NotNil(t, failure)
			require.Equal(t, expected, failure.GetOutcome(), "outcome of %s with ClaimsIDs=%t", failure.Code.Name, claimsIDs)
		}
	}
}
