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
	isAuthor := string(record.Principal) == principal.Name
	isHidden := func(write ledger.Write) bool {
		// The author knows what it wrote. It does not know the key's previous write, of
		// which the record has the version, and a hash that confirms a guess of the value.
		isKnown := isAuthor && !write.Replaces && write.PreviousVersion == 0
		return !isKnown && !principal.Allows(ledgerReadRights, write.Key)
	}
	if principal.Allows(access.Audit, nil) || len(record.Writes) > 0 && !slices.ContainsFunc(record.Writes, isHidden) {
		return nil
	}
	if isAuthor {
		return NewError(CodePermissionDenied, "principal %q wrote record %s, but its receipt also describes the previous write of a key on which the principal lacks the right read or audit", principal.Name, record.ID)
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
