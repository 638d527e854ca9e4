package httpapi

import (
	"net/http"

	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/usage"
)

const parameterBy = "by"

func (s *Server) handleUsage(e *exchange) *service.Error {
	report, failure := s.service.GetUsage(e.call, e.query.metric, e.query.limit)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, report)
}

func parseMetric(text []byte) (usage.Metric, *service.Error) {
	index := findName(usage.MetricNames, text)
	if index < 0 {
		return 0, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected one of %v", text, usage.MetricNames)
	}
	return usage.Metric(index), nil
}

// countRefusal returns 1 for a failure that the request itself caused, apart from a missing key, and the answer from which a client learns its principal.
func countRefusal(failure *service.Error) int {
	if failure == nil || failure.Code == service.CodeNotFound || failure.Principal != nil || httpStatuses[failure.Code] >= http.StatusInternalServerError {
		return 0
	}
	return 1
}

// recordUsage follows the encoding of the response. A stream counts its lines itself.
func (s *Server) recordUsage(e *exchange, failure *service.Error) {
	lastStage := usage.StageRespond
	if e.route != nil && !e.route.isWrite {
		lastStage = usage.StageRead
	}
	if e.call.Trace.EndStage(lastStage); e.call.GetPrincipal() == nil || e.route.pattern == streamPattern && failure == nil {
		return
	}
	s.service.RecordUsage(e.call, 1, countRefusal(failure), len(e.body)+len(e.output.Buf))
	// A receipt waits for a checkpoint, and the operations without keys include backups and profiles.
	if e.call.Trace.GetElapsed() >= usage.SlowDuration && e.route.operation.Scope == service.ScopeKeys && e.route.operation != service.OperationGetReceipt {
		request := usage.SlowRequest{Route: e.route.method + " " + e.route.pattern, RemoteAddress: e.connection.RemoteAddr().String(), Traceparent: e.request.Header.GetValue("Traceparent")}
		if failure != nil {
			request.Code = failure.Code.Name
		}
		s.service.LogSlowRequest(e.call, request)
	}
}
