package httpapi

import (
	"net/http"

	"hubbard.example/ledgerkv/internal/server/service"
)

// maxRetentionBodyBytes holds three of the longest keys, with escape sequences.
const maxRetentionBodyBytes = 32 << 10

func newRetentionRoutes() []*route {
	parameters := []string{parameterTimeout}
	return []*route{
		{method: http.MethodGet, pattern: "/v1/retention", parameters: parameters, operation: service.OperationReadRules, handle: (*Server).handleGetRetention},
		{method: http.MethodPut, pattern: "/v1/retention", parameters: parameters, maxBodyBytes: maxRetentionBodyBytes, isWrite: true, operation: service.OperationChangeRules, handle: (*Server).handlePutRetention},
		{method: http.MethodPost, pattern: "/v1/delete-prefix", parameters: parameters, maxBodyBytes: maxRetentionBodyBytes, isWrite: true, operation: service.OperationWrite, handle: (*Server).handleDeletePrefix},
	}
}

func (s *Server) handleGetRetention(e *exchange) *service.Error {
	list, failure := s.service.GetRetention(e.call)
	if failure != nil {
		return failure
	}
	return s.writePrincipalJSON(e, list)
}

func (s *Server) handlePutRetention(e *exchange) *service.Error {
	var body service.RetentionChange
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	return e.writeCommitted(s.service.PutRetention(e.call, &body))
}

func (s *Server) handleDeletePrefix(e *exchange) *service.Error {
	var body service.PrefixDelete
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	result, failure := s.service.DeletePrefix(e.call, &body)
	if failure == nil && result.DeletedCount == 0 {
		// Such a request was only a read.
		failure = e.confirmCertificate()
	}
	if failure != nil {
		return failure
	}
	return s.writePrincipalJSON(e, result)
}
