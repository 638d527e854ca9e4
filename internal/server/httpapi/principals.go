package httpapi

import (
	"net/url"

	"github.com/go-json-experiment/json"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// maxPrincipalBodyBytes holds the largest valid record, with escape sequences.
const maxPrincipalBodyBytes = 512 << 10

// writePrincipalJSON follows the reservation of the memory for body.
func (s *Server) writePrincipalJSON(e *exchange, body any) *service.Error {
	if err := json.MarshalWrite(&e.output, body); err != nil {
		return s.service.ConvertError(err)
	}
	e.output.RawStr("\n")
	return nil
}

// writePrincipal writes body, which holds record.
func (s *Server) writePrincipal(e *exchange, record *access.Record, body any) *service.Error {
	if failure := e.call.ReserveMemory(len(record.Encode())); failure != nil {
		return failure
	}
	return s.writePrincipalJSON(e, body)
}

func (s *Server) handleOwnPrincipal(e *exchange) *service.Error {
	own, readAt, failure := s.service.GetOwnPrincipal(e.call, string(e.request.Header.GetValue(headerPrincipal)) == anyPrincipal)
	if failure != nil {
		return failure
	}
	return s.writePrincipal(e, &own.Record, struct {
		service.VersionedPrincipal
		ReadAt ledger.TransactionID `json:"read_at,omitzero"`
	}{own, readAt})
}

func (s *Server) handleListPrincipals(e *exchange) *service.Error {
	page, failure := s.service.ListPrincipals(e.call, string(e.query.startAfter), e.query.changedAfter.Version, e.query.limit)
	if failure != nil {
		return failure
	}
	return s.writePrincipalJSON(e, page)
}

func (e *exchange) decodePathName() (string, *service.Error) {
	name, failure := decodePercent(e.argument, url.PathUnescape)
	if failure != nil {
		return "", failure.AddPrefix("name")
	}
	if err := access.CheckName(string(name)); err != nil {
		return "", service.NewError(service.CodeInvalidRequest, "%v", err)
	}
	return string(name), nil
}

func (s *Server) handleGetPrincipal(e *exchange) *service.Error {
	name, failure := e.decodePathName()
	if failure != nil {
		return failure
	}
	principal, failure := s.service.GetPrincipal(e.call, name)
	if failure != nil {
		return failure
	}
	return s.writePrincipal(e, &principal.Record, principal)
}

func (s *Server) handlePutPrincipal(e *exchange) *service.Error {
	name, failure := e.decodePathName()
	var body service.PrincipalChange
	body.Name = name
	if failure == nil {
		failure = e.decodeJSONBody(&body)
	}
	if failure != nil {
		return failure
	}
	return e.writeCommitted(s.service.PutPrincipal(e.call, name, &body))
}

func (s *Server) handleRevokePrincipal(e *exchange) *service.Error {
	name, failure := e.decodePathName()
	if failure == nil {
		failure = e.readEmptyBody()
	}
	if failure != nil {
		return failure
	}
	return e.writeCommitted(s.service.RevokePrincipal(e.call, name))
}

func (e *exchange) writeCommitted(id ledger.TransactionID, failure *service.Error) *service.Error {
	if failure == nil {
		e.output.writeStatus(id, transaction.StatusCommitted)
	}
	return failure
}
