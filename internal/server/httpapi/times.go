package httpapi

import (
	"time"

	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// parseIDOrTime returns a zero instant for a transaction ID.
func parseIDOrTime(text []byte) (id ledger.TransactionID, instant time.Time, failure *service.Error) {
	if !ledger.ResemblesTime(string(text)) {
		id, failure = parseTransactionID(text)
		return id, instant, failure
	}
	instant, err := ledger.ParseTime(string(text))
	if err != nil {
		failure = service.NewError(service.CodeInvalidRequest, ": %v", err)
	}
	return id, instant, failure
}

// resolveTimes sets each ID that the query gave as a time, for a read of keys or of those prefixes.
func (s *Server) resolveTimes(e *exchange, keys ...[]byte) (failure *service.Error) {
	if !e.query.boundTime.IsZero() {
		*e.query.boundID, failure = s.service.FindLastID(e.call, e.query.boundTime, keys...)
	}
	if !e.query.minTime.IsZero() && failure == nil {
		e.query.consistency.MinID, failure = s.service.FindLastID(e.call, e.query.minTime, keys...)
	}
	return failure
}
