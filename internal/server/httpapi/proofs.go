package httpapi

import (
	"slices"
	"strconv"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/ledger"
)

func (s *Server) handleReceipt(e *exchange) *apiError {
	id, failure := parseTransactionID(e.argument)
	if failure != nil {
		return failure.addPrefix("path")
	}
	deadline := e.getDeadline()
	body, err := s.ledger.ReadRecord(id, deadline)
	var record ledger.Record
	if err == nil {
		err = record.DecodeBody(body)
	}
	if err != nil {
		return s.convertError(err)
	}
	// This covers the body and its base64 encoding.
	if failure := e.reserveMemory(3 * len(body)); failure != nil {
		return failure
	}
	e.hasAuthorizedKeys = true
	if failure := s.authorizeWith(e, func(principal *access.Principal) *apiError { return checkRecordRights(principal, &record) }); failure != nil {
		return failure
	}
	receipt, err := s.ledger.ProveRecord(id, body, deadline)
	if err != nil {
		return s.convertError(err)
	}
	return s.writeJSON(e, receipt)
}

// checkRecordRights authorizes the disclosure of a whole record. Its refusal
// names no key, since the principal may not know them.
func checkRecordRights(principal *access.Principal, record *ledger.Record) *apiError {
	isHidden := func(write ledger.Write) bool { return !principal.Allows(ledgerReadRights, write.Key) }
	if principal.Allows(access.Audit, nil) || len(record.Writes) > 0 && !slices.ContainsFunc(record.Writes, isHidden) {
		return nil
	}
	return newError(codePermissionDenied, "principal %q lacks the right read or audit on a part of record %s, and a receipt discloses all of it", principal.Name, record.ID)
}

func (s *Server) handleConsistencyProof(e *exchange) *apiError {
	proof, err := s.ledger.ProveConsistency(e.query.fromVersion, e.getDeadline())
	if err != nil {
		return s.convertError(err)
	}
	if proof.Note == "" {
		return newError(codeNotFound, "the ledger has no signed checkpoint")
	}
	return s.writeJSON(e, proof)
}

func parseTreeSize(text []byte) (ledger.Version, *apiError) {
	size, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil {
		return 0, newError(codeInvalidRequest, ": is %.40q, expected the tree size of a checkpoint", text)
	}
	return ledger.Version(size), nil
}
