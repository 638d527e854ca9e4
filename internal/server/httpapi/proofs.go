package httpapi

import (
	"strconv"

	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

func (s *Server) handleReceipt(e *exchange) *service.Error {
	id, failure := parseTransactionID(e.argument)
	if failure != nil {
		return failure.AddPrefix("path")
	}
	receipt, failure := s.service.GetReceipt(e.call, id)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, receipt)
}

func (s *Server) handleConsistencyProof(e *exchange) *service.Error {
	proof, failure := s.service.ProveConsistency(e.call, e.query.fromVersion)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, proof)
}

func parseTreeSize(text []byte) (ledger.Version, *service.Error) {
	size, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil {
		return 0, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected the tree size of a checkpoint", text)
	}
	return ledger.Version(size), nil
}
