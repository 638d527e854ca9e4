package service

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/ledger"
)

// GetReceipt returns the record id with its proof, once a checkpoint covers it.
func (s *Service) GetReceipt(call *Call, id ledger.TransactionID) (*ledger.Receipt, *Error) {
	body, err := s.ledger.ReadRecord(call, id)
	for err == nil && !call.tryReserveMemory(pageMemoryFactor*len(body)) {
		if failure := call.waitForMemory(pageMemoryFactor * len(body)); failure != nil {
			return nil, failure
		}
		body, err = s.ledger.ReadRecord(call, id)
	}
	var record ledger.Record
	if err == nil {
		err = record.DecodeBody(body)
	}
	if err != nil {
		return nil, s.ConvertError(err)
	}
	call.hasAuthorizedKeys = true
	if failure := s.authorizeWith(call, func(principal *access.Principal) *Error { return checkRecordRights(principal, &record) }); failure != nil {
		return nil, failure
	}
	receipt, err := s.ledger.ProveRecord(call, id, body)
	if err != nil {
		return nil, s.ConvertError(err)
	}
	return receipt, call.AcquireWorker(len(body))
}

// checkRecordRights authorizes the disclosure of a whole record. Its refusal
// names no key, since the principal may not know them.
func checkRecordRights(principal *access.Principal, record *ledger.Record) *Error {
	isHidden := func(write ledger.Write) bool { return !principal.Allows(ledgerReadRights, write.Key) }
	if principal.Allows(access.Audit, nil) || len(record.Writes) > 0 && !slices.ContainsFunc(record.Writes, isHidden) {
		return nil
	}
	return NewError(CodePermissionDenied, "principal %q lacks the right read or audit on a part of record %s, and a receipt discloses all of it", principal.Name, record.ID)
}

// ProveConsistency proves that the newest checkpoint extends the tree of size from.
func (s *Service) ProveConsistency(call *Call, from ledger.Version) (*ledger.ConsistencyProof, *Error) {
	proof, err := s.ledger.ProveConsistency(call, from)
	if err == nil && proof.Note == "" {
		return nil, NewError(CodeNotFound, "the ledger has no signed checkpoint")
	}
	return proof, s.ConvertError(err)
}

// GetCheckpoint returns this node's newest checkpoint and its signed note.
func (s *Service) GetCheckpoint(call *Call) (ledger.Checkpoint, []byte, *Error) {
	checkpoint, note, err := s.backend.GetCheckpoint(call)
	if err == nil && note == nil {
		return checkpoint, nil, NewError(CodeNotFound, "this node has no signed checkpoint yet")
	}
	return checkpoint, note, s.ConvertError(err)
}
