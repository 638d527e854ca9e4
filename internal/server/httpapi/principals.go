package httpapi

import (
	"errors"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// maxPrincipalBodyBytes holds the largest valid record, with escape sequences.
const maxPrincipalBodyBytes = 512 << 10

var errNoPrincipals = newError(codeInvalidRequest, "the cluster was created with --insecure and has no principals")

// principalBody is a principal in a request or a response. In a request,
// TransactionID is the version to replace, and is absent for a new principal.
type principalBody struct {
	access.Record
	TransactionID ledger.TransactionID `json:"transaction_id,omitzero"`
}

func (s *Server) writePrincipalJSON(e *exchange, body any) *apiError {
	if err := json.MarshalWrite(&e.output, body); err != nil {
		return s.convertError(err)
	}
	e.output.RawStr("\n")
	return e.reserveMemory(0)
}

// handleOwnPrincipal is the one linearizable read that needs no right.
func (s *Server) handleOwnPrincipal(e *exchange) *apiError {
	page, err := s.backend.GetItems(nil, 0, Consistency{}, e.getDeadline())
	if err != nil {
		return s.convertError(err)
	}
	if s.principals != nil {
		if e.principal = s.findPrincipal(e); e.principal == nil {
			return errUnknownCredential
		}
	}
	return s.writePrincipalJSON(e, struct {
		principalBody
		ReadAt ledger.TransactionID `json:"read_at"`
	}{principalBody{e.principal.Record, e.principal.ID}, page.ReadAt})
}

// syncAdmin brings the table and the caller up to date, which makes a read linearizable.
func (s *Server) syncAdmin(e *exchange) *apiError {
	if s.principals == nil {
		return errNoPrincipals
	}
	if failure := s.refreshPrincipal(e); failure != nil {
		return failure
	}
	return e.route.needs.checkPrincipal(e.principal)
}

func (s *Server) handleListPrincipals(e *exchange) *apiError {
	if failure := s.syncAdmin(e); failure != nil {
		return failure
	}
	var page struct {
		Items   []principalBody `json:"items"`
		HasMore bool            `json:"has_more"`
	}
	pageBytes := 0
	for _, principal := range s.principals.ListPrincipals() {
		if principal.Name <= string(e.query.startAfter) || !e.principal.CanManage(&principal.Record) {
			continue
		}
		if page.HasMore = len(page.Items) == e.query.limit || pageBytes >= maxPageBytes; page.HasMore {
			break
		}
		page.Items = append(page.Items, principalBody{principal.Record, principal.ID})
		pageBytes += len(principal.Encode())
	}
	return s.writePrincipalJSON(e, page)
}

func (e *exchange) decodePathName() (string, *apiError) {
	name, failure := decodePercent(e.argument, url.PathUnescape)
	if failure != nil {
		return "", failure.addPrefix("name")
	}
	if err := access.CheckName(string(name)); err != nil {
		return "", newError(codeInvalidRequest, "%v", err)
	}
	return string(name), nil
}

func newUnknownPrincipalError(name string) *apiError {
	return newError(codeNotFound, "no principal that the caller manages has the name %q", name)
}

func (s *Server) handleGetPrincipal(e *exchange) *apiError {
	name, failure := e.decodePathName()
	if failure == nil {
		failure = s.syncAdmin(e)
	}
	if failure != nil {
		return failure
	}
	principal := s.principals.GetPrincipal(name)
	if principal == nil || !e.principal.CanManage(&principal.Record) {
		return newUnknownPrincipalError(name)
	}
	return s.writePrincipalJSON(e, principalBody{principal.Record, principal.ID})
}

func (s *Server) handlePutPrincipal(e *exchange) *apiError {
	name, failure := e.decodePathName()
	body := principalBody{Record: access.Record{Name: name}}
	if failure == nil {
		failure = e.decodeJSONBody(&body)
	}
	if failure != nil {
		return failure
	}
	var err error
	switch {
	case body.Name != name:
		err = errors.New("name differs from the name in the path")
	case body.Revoked:
		err = errors.New("revoked is true; use DELETE to revoke a principal")
	default:
		err = body.Validate()
	}
	if err != nil {
		return newError(codeInvalidRequest, "body: %v", err)
	}
	return s.changePrincipal(e, &body)
}

func (s *Server) handleRevokePrincipal(e *exchange) *apiError {
	name, failure := e.decodePathName()
	if failure == nil {
		failure = e.readEmptyBody()
	}
	if failure != nil {
		return failure
	}
	return s.changePrincipal(e, &principalBody{Record: access.Record{Name: name, Revoked: true}})
}

// changePrincipal needs no request ID. A repeated request finds its record and
// succeeds, and a delayed copy fails because it names the version that it replaces.
func (s *Server) changePrincipal(e *exchange, change *principalBody) *apiError {
	// Changes conflict with one another, so this node sends one at a time.
	deadline := e.getDeadline()
	select {
	case s.principalChangeSlot <- struct{}{}:
		defer func() { <-s.principalChangeSlot }()
	case <-time.After(time.Until(deadline)):
	}
	for time.Now().Before(deadline) {
		if failure := s.syncAdmin(e); failure != nil {
			return failure
		}
		result, failure := s.attemptChange(e, change, deadline)
		if failure != nil {
			return failure
		}
		if result.Code == transaction.ConditionFailed || result.Code == transaction.PrincipalChanged {
			continue
		}
		if failure := getResultError(result); failure != nil {
			return failure
		}
		e.output.writeStatus(result.ID, transaction.StatusCommitted)
		return nil
	}
	return newError(codeOverloaded, "other changes of principals took the whole timeout; send the same request again")
}

func (s *Server) attemptChange(e *exchange, change *principalBody, deadline time.Time) (result transaction.Result, failure *apiError) {
	previous := s.principals.GetPrincipal(change.Name)
	var previousID ledger.TransactionID
	switch {
	case previous == nil && change.Revoked:
		return result, newUnknownPrincipalError(change.Name)
	case previous != nil && previous.IsEqual(&change.Record) && (change.Revoked || e.principal.CanManage(&change.Record)):
		return transaction.Result{Code: transaction.Committed, ID: previous.ID}, nil
	case previous != nil:
		previousID = previous.ID
	}
	request, err := s.principals.PlanChange(e.principal, previous, &change.Record)
	switch {
	case errors.Is(err, access.ErrNotManaged):
		return result, newError(codePermissionDenied, "%v", err)
	case err != nil:
		return result, newError(codePrincipalConflict, "%v", err)
	case change.Revoked || change.TransactionID == previousID:
	case change.TransactionID.IsZero():
		return result, newError(codePrincipalConflict, "principal %q exists; to replace it, give its transaction_id, which is %s", change.Name, previousID)
	default:
		return result, newError(codePrincipalConflict, "transaction_id is %s, but that is not the current version of principal %q", change.TransactionID, change.Name)
	}
	if e.requests[0] = request; !s.attributeRequests(e.principal, e.requests[:]) {
		return transaction.Result{Code: transaction.PrincipalChanged}, nil
	}
	s.backend.SubmitRequests(e.requests[:], e.results[:], deadline, false)
	return e.results[0], nil
}
