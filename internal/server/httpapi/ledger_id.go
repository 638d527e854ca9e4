package httpapi

import "hubbard.example/ledgerkv/internal/server/service"

const (
	// headerLedgerID names the only ledger that may serve a request.
	headerLedgerID = "Ledger-Id"
	// anyLedgerID accepts every ledger, and requests its ID in the response.
	anyLedgerID = "*"
	// headerAuthenticates tells a client without a credential that its writes need headerPrincipal, since a proxy may add a credential.
	headerAuthenticates = "Ledger-Authenticates"
)

// checkLedgerID precedes authentication, since a restored ledger and its parent share only some principals.
func (s *Server) checkLedgerID(e *exchange) *service.Error {
	switch expected, count := e.request.Header.GetValues(headerLedgerID); {
	case count > 1:
		return newHeaderError("header %s: occurs %d times, expected at most once", headerLedgerID, count)
	case len(expected) == 0:
		return nil
	case string(expected) == anyLedgerID:
		e.response.AddField(headerLedgerID, s.getLedgerID())
	case string(expected) != s.getLedgerID():
		return service.NewError(service.CodeWrongLedger, "header %s is %.40q, but this node serves ledger %s", headerLedgerID, expected, s.getLedgerID())
	}
	if s.service.HasPrincipals() {
		e.response.AddField(headerAuthenticates, "true")
	}
	return nil
}
