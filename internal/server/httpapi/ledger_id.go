package httpapi

import "hubbard.example/ledgerkv/internal/server/service"

const (
	// headerLedgerID names the only ledger that may serve a request.
	headerLedgerID = "Ledger-Id"
	// anyLedgerID accepts every ledger, and requests its ID in the response.
	anyLedgerID = "*"
)

// checkLedgerID precedes authentication, since a restored ledger and its parent share only some principals.
func (s *Server) checkLedgerID(e *exchange) *service.Error {
	expected := e.Request.Header.PeekCanonical([]byte(headerLedgerID))
	switch count := len(e.Request.Header.PeekAll(headerLedgerID)); {
	case count > 1:
		return service.NewError(service.CodeInvalidRequest, "header %s: occurs %d times, expected at most once", headerLedgerID, count)
	case len(expected) == 0:
	case string(expected) == anyLedgerID:
		e.Response.Header.Set(headerLedgerID, s.getLedgerID())
	case string(expected) != s.getLedgerID():
		return service.NewError(service.CodeWrongLedger, "header %s is %.40q, but this node serves ledger %s", headerLedgerID, expected, s.getLedgerID())
	}
	return nil
}
