package httpapi

import (
	"bytes"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// handleHistoryByQuery serves the HTTP libraries that would remove the key . or .. from a path.
func (s *Server) handleHistoryByQuery(e *exchange) *service.Error {
	e.argument = bytes.ReplaceAll(e.query.encodedKey, []byte("+"), []byte("%20"))
	return s.handleHistory(e)
}

func (s *Server) handleHistory(e *exchange) *service.Error {
	key, failure := e.decodePathKey()
	if failure != nil {
		return failure
	}
	if failure := s.resolveTimes(e, key); failure != nil {
		return failure
	}
	e.output.RawStr(`{"key":`)
	e.output.ByteStr(key)
	e.output.RawStr(`,"items":[`)
	itemsOffset := len(e.output.Buf)
	query := service.HistoryQuery{Key: key, Consistency: e.query.consistency, Bound: e.query.boundID, IncludesBound: !e.query.boundTime.IsZero()}
	page, failure := s.service.ReadHistory(e.call, query, e.query.limit, func(record *ledger.Record, write *ledger.Write) int {
		if len(e.output.Buf) > itemsOffset {
			e.output.RawStr(",")
		}
		e.output.Buf = audit.AppendHistoryJSON(e.output.Buf, record, write)
		return len(e.output.Buf)
	})
	e.output.RawStr(`],"has_more":`)
	e.output.Bool(page.HasMore)
	if page.Incomplete != "" {
		e.output.RawStr(`,"incomplete":`)
		e.output.Str(page.Incomplete)
	}
	e.output.writeReadAt(page.ReadAt)
	return failure
}
