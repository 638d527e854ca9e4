package httpapi

import "hubbard.example/ledgerkv/internal/server/service"

func (s *Server) handleRejoinPlan(e *exchange) *service.Error {
	plan, failure := s.service.GetRejoinPlan(e.call)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, plan)
}

func (s *Server) handleConfirmDisks(e *exchange) *service.Error {
	var body struct {
		NoDiskRestored bool `json:"no_disk_restored"`
	}
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	plan, failure := s.service.ConfirmDisks(e.call, body.NoDiskRestored)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, plan)
}
