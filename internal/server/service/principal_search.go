package service

import (
	"errors"
	"slices"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// listPossibleSenders returns the principals that may have sent request, apart from those whose claim is retained.
func (s *Service) listPossibleSenders(call *Call, request *transaction.Request, isClaimExpired bool) (senders []*access.Principal, _ error) {
	if isClaimExpired {
		return s.principals.ListPrincipals(), nil
	}
	names, err := s.openings.findPrincipals(call, s.ledger, call.principal.Name, getOpeningID(string(request.ClientID)))
	for _, name := range names {
		if principal := s.principals.GetPrincipal(name); principal != nil {
			senders = append(senders, principal)
		}
	}
	return senders, err
}

// isUsedByAnotherPrincipal ignores those that could never write the key of request, who must not be able to block it.
func (s *Service) isUsedByAnotherPrincipal(call *Call, request *transaction.Request, isClaimExpired bool) (bool, error) {
	others, err := s.listPossibleSenders(call, request, isClaimExpired)
	others = slices.DeleteFunc(others, func(other *access.Principal) bool { return other.Name == call.principal.Name })
	if err != nil || len(others) == 0 {
		return false, err
	}
	var keys []RequestKey
	clientIDs := s.listClientIDs(call.Matching, request)
	for _, other := range others {
		for _, clientID := range clientIDs {
			keys = append(keys, RequestKey{other.GetNameBytes(), clientID, request.Number})
		}
	}
	states, err := s.ledger.GetRequestStates(call, keys)
	if err != nil {
		return false, err
	}
	for index, other := range others {
		if findRecordedState(states[index*len(clientIDs):][:len(clientIDs)]) >= 0 {
			if wasWriter, err := s.wasEverWriter(call, other, request.Writes[0].Key); wasWriter || err != nil {
				return wasWriter, err
			}
		}
	}
	return false, nil
}

// wasEverWriter reports false only if the whole history of principal's grants shows no right to write key.
func (s *Service) wasEverWriter(call *Call, principal *access.Principal, key []byte) (wasWriter bool, err error) {
	if principal.Allows(access.Write, key) {
		return true, nil
	}
	query := HistoryQuery{Key: transaction.GetPrincipalKey(principal.Name)}
	_, err = s.ledger.VisitHistory(call, query, func(record *ledger.Record, write *ledger.Write, _ bool) bool {
		earlier, err := access.DecodeRecord(write.Value)
		wasWriter = err != nil || s.isRestoredRecord(record.ID) || access.NewPrincipal(earlier, record.ID).Allows(access.Write, key)
		return !wasWriter
	})
	if errors.Is(err, cluster.ErrHistoryUnavailable) {
		return true, nil
	}
	return wasWriter, err
}
