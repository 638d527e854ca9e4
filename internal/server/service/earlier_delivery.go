package service

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// CheckEarlierDeliveries returns failure, which may be nil. If that refuses the expected principal of a write, its outcome stays
// not_submitted only if no earlier delivery of the same message has used a request ID as that principal. A proxy can repeat a message
// without the client's knowledge, and the client sends a request that was not submitted again as the new principal.
//
// readRequests returns the request IDs of the message, or false if they are unknown.
func (s *Service) CheckEarlierDeliveries(call *Call, failure *Error, readRequests func() ([]transaction.Request, bool)) *Error {
	if failure == nil || failure.Code != CodeUnauthenticated || s.principals == nil || call.operation != OperationWrite || call.checkExpectedPrincipal() == nil {
		return failure
	}
	former := s.principals.GetPrincipal(call.expectedPrincipal)
	if former == nil {
		return failure
	}
	call.detachTask()
	// Only a former holder of the credential is searched, since a request ID can disclose data.
	if wasHolder, err := s.wasCredentialHolder(call, former); err != nil {
		return failure.withUnknownOutcome()
	} else if !wasHolder {
		return failure
	}
	requests, isComplete := readRequests()
	// The leader orders no request of former after the change of its record, so the states after this read are final.
	if !isComplete || s.syncPrincipals(call) != nil {
		return failure.withUnknownOutcome()
	}
	var keys []RequestKey
	for index := range requests {
		request := &requests[index]
		if request.Number == 0 {
			continue
		}
		for _, clientID := range s.listClientIDs(call.Matching, request) {
			keys = append(keys, RequestKey{former.GetNameBytes(), clientID, request.Number})
		}
		if call.Matching.ClaimsIDs && hasOutboxID(request) {
			claim := s.newClaim(request)
			keys = append(keys, RequestKey{claim.Principal, claim.ClientID, claim.Number})
		}
	}
	call.detachTask()
	if states, err := s.ledger.GetRequestStates(call, keys); err != nil || findRecordedState(states) >= 0 {
		return failure.withUnknownOutcome()
	}
	return failure
}

// wasCredentialHolder reports whether any version of principal's record has a credential of call.
func (s *Service) wasCredentialHolder(call *Call, principal *access.Principal) (wasHolder bool, err error) {
	isPresented := func(credential access.Credential) bool { return slices.Contains(call.Credentials[:], credential) }
	if slices.ContainsFunc(principal.Credentials, isPresented) {
		return true, nil
	}
	var decodeErr error
	_, err = s.ledger.VisitHistory(call, HistoryQuery{Key: transaction.GetPrincipalKey(principal.Name)}, func(_ *ledger.Record, write *ledger.Write, _ bool) bool {
		var earlier access.Record
		earlier, decodeErr = access.DecodeRecord(write.Value)
		wasHolder = slices.ContainsFunc(earlier.Credentials, isPresented)
		return !wasHolder && decodeErr == nil
	})
	if err == nil {
		err = decodeErr
	}
	return wasHolder, err
}
