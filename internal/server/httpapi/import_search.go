package httpapi

import "hubbard.example/ledgerkv/internal/server/service"

const maxImportSearchBodyBytes = 64 << 10

func (s *Server) handleImportSearch(e *exchange) *service.Error {
	var body service.ImportSearch
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	result, failure := s.service.SearchImport(e.call, &body)
	if failure != nil {
		return failure
	}
	return s.writePrincipalJSON(e, result)
}
