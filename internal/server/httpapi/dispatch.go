package httpapi

import (
	"bytes"
	"cmp"
	"net/http"
	"strings"

	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/usage"
)

const deletePrefixPattern = "/v1/delete-prefix"

// handleRequest gives e its response, and accounts for it.
func (s *Server) handleRequest(e *exchange) {
	failure := s.dispatchRequest(e)
	metrics, isWrite := s.metrics.unmatched, !e.isGetOrHead() && e.request.Method != http.MethodOptions
	if e.route != nil {
		metrics, isWrite = e.route.metrics, e.route.isWrite
	}
	if failure != nil {
		e.setError(failure, isWrite)
	} else if e.addETag(); s.rebalancer.shouldCloseConnection(e.connection.ID, e.connection.AcceptedAt, e.call.Trace.StartedAt) {
		e.closeAfterResponse()
	}
	s.recordUsage(e, failure)
	metrics.recordRequest(e.response.StatusCode, e.call.Trace.GetElapsed())
}

// dispatchRequest finds the route and checks the head of the request, before it runs the handler.
func (s *Server) dispatchRequest(e *exchange) (failure *service.Error) {
	defer s.recoverPanic(func() {
		failure = service.ErrInternal
		e.closeAfterResponse()
	})

	request := &e.request
	var allowedMethods []string
	path, _, hasFragment := bytes.Cut(request.Path, []byte("#"))
	e.route, e.argument, allowedMethods = s.findRoute(request.Method, path)
	if failure := checkBodyFraming(request, e.route); failure != nil {
		e.closeAfterResponse()
		return failure
	}
	if failure := s.checkOrigin(request); failure != nil {
		return failure
	}
	if failure := s.checkLedgerID(e); failure != nil {
		return failure
	}
	switch {
	case len(allowedMethods) > 0:
		e.response.AddField("Allow", strings.Join(allowedMethods, ", "))
		return service.NewError(service.CodeMethodNotAllowed, "method is %.40q, expected one of %v", request.Method, allowedMethods)
	case e.route == nil:
		return service.NewError(service.CodeNotFound, "no endpoint has the path %.40q", path)
	case hasFragment || bytes.IndexByte(request.Query, '#') >= 0:
		return service.NewError(service.CodeInvalidRequest, "the request target contains #, which must be written %%23").SetPart(service.PartQuery)
	}
	if failure := checkBodyHeaders(request, e.route); failure != nil {
		return failure
	}
	if e.query, failure = parseQuery(request.Query, e.route.parameters); failure != nil {
		return failure.SetPart(service.PartQuery)
	}
	e.selectScheduler()
	failure = s.runHandler(e)
	// A client asks for its principal's name with the value "?", and that answer is no refusal of access.
	if failure != nil && (failure.Principal == nil || string(request.Header.GetValue(headerPrincipal)) != "?") {
		s.refusals.recordFailure(failure, e.connection, e.route.pattern)
	}
	return failure
}

// runHandler calls the route's handler, and withholds a response that the service did not authorize.
func (s *Server) runHandler(e *exchange) *service.Error {
	e.call.RestartTimeout(e.query.timeout)
	e.call.CredentialFailure = s.readCredentials(e)
	failure := e.confirmCertificateRefusal(s.service, s.service.Authorize(e.call, e.route.operation))
	if e.call.GetPrincipal() != nil {
		e.connection.MarkAuthenticated()
		s.advertiseMembers(e)
		failure = cmp.Or(e.applyRequestScope(s.service), failure)
	}
	if e.call.Trace.EndStage(usage.StageAuthorize); failure == nil && e.route.pattern != streamPattern {
		failure = s.service.ApplyRateLimit(e.call, min(max(e.request.ContentLength, 0), e.route.maxBodyBytes))
	}
	if failure != nil {
		return cmp.Or(s.service.ConfirmServing(e.call, false), failure)
	}
	s.requestBody(e)
	if failure = e.route.handle(s, e); failure == nil {
		e.call.AssertKeysAuthorized()
	}
	switch {
	case e.route.isWrite && (e.route.operation != service.OperationWrite || e.route.pattern == deletePrefixPattern):
		// These answer from a read if they find nothing to change.
		return cmp.Or(s.service.ConfirmServing(e.call, true), failure)
	case e.route.isWrite && failure != nil && (failure.Code == service.CodePermissionDenied || failure.Code == service.CodeUnauthenticated):
		return cmp.Or(s.service.ConfirmServing(e.call, false), failure)
	case e.route.isWrite, e.bodyStream != nil:
		return failure
	}
	if refusal := cmp.Or(s.service.ConfirmPrincipalsRecent(e.call, failure, e.query.timeout), s.service.ConfirmAuthorization(e.call), e.confirmCertificate()); refusal != nil {
		return refusal
	}
	return failure
}
