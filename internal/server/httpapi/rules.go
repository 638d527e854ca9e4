package httpapi

import "hubbard.example/ledgerkv/internal/server/service"

// maxRulesBodyBytes holds the largest valid rules, with escape sequences.
const maxRulesBodyBytes = 128 << 10

func (s *Server) handleGetRules(e *exchange) *service.Error {
	rules, failure := s.service.GetRules(e.call)
	if failure != nil {
		return failure
	}
	return s.writePrincipalJSON(e, rules)
}

func (s *Server) handlePutRules(e *exchange) *service.Error {
	var body service.RuleSet
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	return e.writeCommitted(s.service.PutRules(e.call, &body))
}
