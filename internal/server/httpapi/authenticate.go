package httpapi

import (
	"bytes"
	"time"

	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

var (
	errNoCredential      = newError(codeUnauthenticated, "the request has no credential: send the header Authorization: Bearer TOKEN, or a client certificate")
	errMalformedToken    = newError(codeUnauthenticated, "header Authorization is malformed or repeated, expected Bearer and a token of at least %d characters", access.MinTokenBytes)
	errUnknownCredential = newError(codeUnauthenticated, "the credential belongs to no principal: it was never issued, or has been revoked or replaced")
)

// readCredentials sets e.credentials. A token takes precedence over the
// connection's certificate, so that a gateway can act for several principals.
func (e *exchange) readCredentials() *apiError {
	if headers := e.Request.Header.PeekAll(fasthttp.HeaderAuthorization); len(headers) > 0 {
		scheme, token, _ := bytes.Cut(headers[0], []byte(" "))
		if token = bytes.TrimSpace(token); len(headers) > 1 || !bytes.EqualFold(scheme, []byte("Bearer")) || len(token) < access.MinTokenBytes {
			return errMalformedToken
		}
		e.credentials[0] = access.Credential{TokenSHA256: access.ComputeHash(token)}
		return nil
	}
	return e.readCertificate()
}

// findPrincipal returns the holder of the request's credentials in this node's table, or nil.
func (s *Server) findPrincipal(e *exchange) *access.Principal {
	for _, credential := range e.credentials {
		if principal := s.principals.FindPrincipal(credential); principal != nil {
			return principal
		}
	}
	return nil
}

// authenticateRequest sets e.principal. A known credential costs one table lookup.
func (s *Server) authenticateRequest(e *exchange) *apiError {
	if failure := e.readCredentials(); failure != nil {
		return failure
	}
	switch e.principal = s.findPrincipal(e); {
	case e.principal == nil:
		return s.refreshPrincipal(e)
	case e.principal.ID.IsZero() && e.route.needs.scope != scopeLocal:
		if failure := s.recordFirstAdmin(e); failure != nil {
			return failure
		}
		return s.refreshPrincipal(e)
	}
	return nil
}

// recordFirstAdmin makes the first admin's record precede everything that it does.
func (s *Server) recordFirstAdmin(e *exchange) *apiError {
	e.requests[0] = access.PlanFirstRecord(e.principal)
	s.backend.SubmitRequests(e.requests[:], e.results[:], e.getDeadline(), false)
	if code := e.results[0].Code; code != transaction.Committed && code != transaction.ConditionFailed {
		return newError(codeUnavailable, "this node reached no leader to record the first admin; send the same request again to any node")
	}
	return nil
}

// refreshPrincipal sets e.principal from a table that holds every change committed before the call.
func (s *Server) refreshPrincipal(e *exchange) *apiError {
	if failure := s.syncPrincipals(e.getDeadline()); failure != nil {
		return failure
	}
	principal := s.findPrincipal(e)
	if principal == nil {
		return errUnknownCredential
	}
	e.principal = principal
	return nil
}

// syncPrincipals waits until the table holds every change committed before the call.
func (s *Server) syncPrincipals(deadline time.Time) *apiError {
	if _, err := s.backend.GetItems(nil, 0, Consistency{}, deadline); err != nil {
		return newError(codeUnavailable, "this node cannot check the credential now (%s); send the same request again to any node", s.convertError(err).message)
	}
	return nil
}
