package service

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// convertResult is getResultError for a request with a client's own ID. It tells that client how to continue after a restore.
func (s *Service) convertResult(result transaction.Result) *Error {
	if result.Code != transaction.LedgerRestored || s.genesis == nil || s.genesis.AcceptsClient(nil, nil) {
		return getResultError(result)
	}
	return NewError(CodeLedgerRestored, "the ledger was restored, and the old cluster may have answered this request; it has no effect here. "+
		"Read the keys, decide again, and send what is still needed under a client_id that contains %[1]s, such as gate-17%[1]s", ledger.GetClientTag(s.genesis.LedgerID))
}

// describeCopiedParent returns why the oldest write in this ledger may not be a key's first, or "".
func (s *Service) describeCopiedParent() string {
	if s.genesis == nil || s.genesis.GetCopiedParent() == nil {
		return ""
	}
	copied := s.genesis.GetCopiedParent()
	return fmt.Sprintf("release 0.1.0 restored this ledger without its history; any writes through %s are in the files of ledger %s", copied.TransactionID, copied.LedgerID)
}

// isRestoredRecord reports whether release 0.1.0 wrote id in place of a key's earlier writes.
func (s *Service) isRestoredRecord(id ledger.TransactionID) bool {
	return s.genesis != nil && s.genesis.GetCopiedParent() != nil && id.Term == s.genesis.GetCopiedParent().FirstTerm
}

// checkStateComplete refuses a version at which release 0.1.0 had copied only a part of the parent's keys.
func (s *Service) checkStateComplete(id ledger.TransactionID) error {
	if s.isRestoredRecord(id) && uint64(id.Version) <= s.genesis.GetCopiedParent().KeyCount+s.genesis.CountSnapshots(id.Version) {
		return fmt.Errorf("%w: %s precedes the last restored key: %s", cluster.ErrHistoryUnavailable, id, s.describeCopiedParent())
	}
	return nil
}
