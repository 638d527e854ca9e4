package service

import (
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// SubmitTransaction returns a result that is Committed or, if waitAccepted, Accepted.
// If the principal changes before the request is ordered, it checks the new version.
func (s *Service) SubmitTransaction(call *Call, request transaction.Request, waitAccepted bool) (transaction.Result, *Error) {
	if failure := ValidateTransaction(&request); failure != nil {
		return transaction.Result{}, failure
	}
	if failure := s.resolveIdentity(call, &request); failure != nil {
		return transaction.Result{}, failure
	}
	if waitAccepted && request.Number == 0 {
		return transaction.Result{}, NewError(CodeInvalidRequest, "query parameter wait=accepted needs a request ID: client_id and request_number").SetPart(PartQuery)
	}
	call.hasAuthorizedKeys = true
	for {
		if failure := s.authorizeWith(call, func(principal *access.Principal) *Error { return checkTransactionRights(principal, &request) }); failure != nil {
			return transaction.Result{}, failure
		}
		if failure := s.checkFeatureSupport(call, &request); failure != nil {
			return transaction.Result{}, failure
		}
		if requests := ([1]transaction.Request{request}); s.attributeRequests(call, requests[:]) {
			if result := s.submitRequest(call, requests[0], waitAccepted); result.Code != transaction.PrincipalChanged {
				return s.completeResult(call, &request, result)
			}
		}
		if call.Err() != nil {
			return transaction.Result{}, ErrPrincipalChanged
		}
		if failure := s.refreshPrincipal(call); failure != nil {
			return transaction.Result{}, failure
		}
	}
}

func (s *Service) submitRequest(call *Call, request transaction.Request, waitAccepted bool) transaction.Result {
	call.requests[0] = request
	s.submitAdmitted(call, call.requests[:], call.results[:], waitAccepted)
	call.requests[0] = transaction.Request{}
	return call.results[0]
}
