package httpapi

const (
	// headerLedgerID names the only ledger that may serve a request.
	headerLedgerID = "Ledger-Id"
	// anyLedgerID accepts every ledger, and requests its ID in the response.
	anyLedgerID = "*"
)

// checkLedgerID precedes authentication, since a restored ledger and its parent share only some principals.
func (s *Server) checkLedgerID(e *exchange) *apiError {
	expected := e.Request.Header.PeekCanonical([]byte(headerLedgerID))
	switch {
	case len(expected) == 0:
	case string(expected) == anyLedgerID:
		e.Response.Header.Set(headerLedgerID, s.getLedgerID())
	case string(expected) != s.getLedgerID():
		return newError(codeWrongLedger, "header %s is %.40q, but this node serves ledger %s", headerLedgerID, expected, s.getLedgerID())
	}
	return nil
}
