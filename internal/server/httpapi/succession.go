package httpapi

import (
	"net/http"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	maxSuccessionBodyBytes = 64 << 10
	// maxStatementBodyBytes needs no reservation, which a caller without a credential must not hold. It holds 14 addresses of the greatest length.
	maxStatementBodyBytes = exemptBodyBytes - 1
	// maxPromotionBodyBytes holds the largest trust.json.
	maxPromotionBodyBytes = 8 << 20
)

// newSuccessionRoutes returns the routes of standbys and of their promotion.
func newSuccessionRoutes() []*route {
	timeoutParameters := []string{parameterTimeout}
	return []*route{
		{method: http.MethodGet, pattern: succession.StatementsPath, operation: service.OperationCheckHealth, handle: (*Server).handleListStatements},
		{method: http.MethodPut, pattern: succession.StatementsPath, maxBodyBytes: maxStatementBodyBytes, isWrite: true, operation: service.OperationCheckHealth, handle: (*Server).handleStatement},
		{method: http.MethodGet, pattern: "/v1/succession/settings", parameters: timeoutParameters, operation: service.OperationChangeSuccession, handle: (*Server).handleGetSuccession},
		{method: http.MethodPut, pattern: "/v1/succession/settings", parameters: timeoutParameters, maxBodyBytes: maxSuccessionBodyBytes, isWrite: true, operation: service.OperationChangeSuccession, handle: (*Server).handleChangeSuccession},
		{method: http.MethodPut, pattern: "/v1/succession/fence", parameters: timeoutParameters, maxBodyBytes: maxSuccessionBodyBytes, isWrite: true, operation: service.OperationChangeSuccession, handle: (*Server).handleFence},
		{method: http.MethodGet, pattern: "/v1/backup/position", parameters: []string{parameterBarrier, parameterTimeout}, operation: service.OperationBackUp, handle: (*Server).handlePosition},
		{method: http.MethodGet, pattern: standby.RefusalsPath, parameters: timeoutParameters, operation: service.OperationBackUp, handle: (*Server).handleRefusals},
		{method: http.MethodGet, pattern: standby.RecordsPath, parameters: []string{parameterFrom, parameterTimeout}, operation: service.OperationCheckHealth, handle: (*Server).handlePromotionRecords},
		{method: http.MethodPut, pattern: "/v1/promotion/steps/{step}", parameters: timeoutParameters, maxBodyBytes: maxPromotionBodyBytes, isWrite: true, operation: service.OperationCheckHealth, handle: (*Server).handlePromotionStep},
	}
}

func (s *Server) writeResult(e *exchange, body any, failure *service.Error) *service.Error {
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, body)
}

func (s *Server) handleListStatements(e *exchange) *service.Error {
	if ledgerID := s.service.GetStandbyLedgerID(); ledgerID != "" {
		e.response.AddField(succession.StandbyLedgerHeader, ledgerID)
	}
	return s.writeJSON(e, s.service.ListStatements())
}

func (s *Server) handleStatement(e *exchange) *service.Error {
	var body struct {
		Statement succession.SignedStatement `json:"statement"`
	}
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	failure := s.service.AcceptStatement(body.Statement)
	return s.writeResult(e, s.service.ListStatements(), failure)
}

func (s *Server) handleGetSuccession(e *exchange) *service.Error {
	state, failure := s.service.GetSuccession(e.call)
	return s.writeResult(e, state, failure)
}

func (s *Server) handleChangeSuccession(e *exchange) *service.Error {
	var change succession.SettingsChange
	if failure := e.decodeJSONBody(&change); failure != nil {
		return failure
	}
	state, failure := s.service.ChangeSuccession(e.call, change)
	return s.writeResult(e, state, failure)
}

func (s *Server) handleFence(e *exchange) *service.Error {
	var body succession.FenceChange
	if failure := e.decodeJSONBody(&body); failure != nil {
		return failure
	}
	state, failure := s.service.SetFence(e.call, body)
	return s.writeResult(e, state, failure)
}

func (s *Server) handlePosition(e *exchange) *service.Error {
	position, failure := s.service.ReadPosition(e.call, e.query.hasBarrier)
	return s.writeResult(e, position, failure)
}

func (s *Server) handleRefusals(e *exchange) *service.Error {
	return e.writeBinary(s.service.ReadRefusals(e.call))
}

// authorizePromotion treats a signature by the succession key as the connection's credential.
func (s *Server) authorizePromotion(e *exchange, proof string) *service.Error {
	failure := s.service.AuthorizePromotion(proof)
	if failure == nil {
		e.connection.MarkAuthenticated()
	}
	return failure
}

func (s *Server) handlePromotionRecords(e *exchange) *service.Error {
	if failure := s.authorizePromotion(e, string(e.request.Header.GetValue(standby.ProofHeader))); failure != nil {
		return failure
	}
	return e.writeBinary(s.service.ReadBackupFrames(e.call, e.query.fromVersion))
}

func (s *Server) handlePromotionStep(e *exchange) *service.Error {
	proof := string(e.request.Header.GetValue(standby.ProofHeader))
	if decision := s.service.GetDecision(proof); decision != nil && standby.Step(e.argument) == standby.StepQuery {
		e.connection.MarkAuthenticated()
		return s.writeJSON(e, decision)
	}
	if failure := s.authorizePromotion(e, proof); failure != nil {
		return failure
	}
	var request standby.StepRequest
	if failure := e.decodeJSONBody(&request); failure != nil {
		return failure
	}
	report, failure := s.service.ExecutePromotionStep(e.call, standby.Step(e.argument), &request, proof)
	return s.writeResult(e, report, failure)
}
