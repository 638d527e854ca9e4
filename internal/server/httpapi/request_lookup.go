package httpapi

import (
	"strconv"

	"hubbard.example/ledgerkv/internal/server/service"
)

// findOwnRequest reports false without headerFindRequest.
func (s *Server) findOwnRequest(e *exchange) (hasExecuted bool, failure *service.Error) {
	text := e.Request.Header.PeekCanonical([]byte(headerFindRequest))
	if len(text) == 0 {
		return false, nil
	}
	number, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || number == 0 || e.call.Matching.ClientPrefix == "" {
		return false, service.NewError(service.CodeInvalidRequest, "header %s is %.40q, expected a request number, and a client_id in the header %s", headerFindRequest, text, headerMatchTags)
	}
	return s.service.HasExecutedRequest(e.call, e.call.Matching.ClientPrefix, number)
}
