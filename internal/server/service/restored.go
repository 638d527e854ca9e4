package service

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

var (
	errVoidAfterRestore = NewError(CodeLedgerRestored, "the ledger was restored, and the old cluster may have answered this request; it has no effect here and never will. "+
		"Read the keys, decide again, and send what is still needed as a new request")
	errVoidInOtherLedger = NewError(CodeLedgerRestored, "first_ledger names another ledger, which may have answered this request; it has no effect here and never will. "+
		"Send it to that ledger, or read the keys and decide again")
	errIdempotencyKeyReused = NewError(CodeRequestConflict, "this Idempotency-Key was used for a request with other content; give each request a key of its own")
)

// convertResult is getResultError for a client's request. It tells that client how to continue after a restore.
func (s *Service) convertResult(call *Call, request *transaction.Request, result transaction.Result) *Error {
	switch {
	case result.Code == transaction.RequestConflict && len(call.Scope.IdempotencyKey) > 0:
		return errIdempotencyKeyReused
	case result.Code == transaction.RequestVoid && (s.retiresRequests() || s.isRestored() && len(request.FirstLedger) > 0):
		return errVoidAfterRestore
	case result.Code == transaction.RequestVoid && request.Origin == transaction.OriginEarlier:
		return errVoidInOtherLedger
	case result.Code != transaction.LedgerRestored || s.genesis == nil || s.genesis.AcceptsClient(nil, nil):
		return getResultError(result)
	}
	return NewError(CodeLedgerRestored, "the ledger was restored, and the old cluster may have answered this request; it has no effect here. "+
		"Read the keys, decide again, and send what is still needed under a client_id that contains %[1]s, such as gate-17%[1]s", ledger.GetClientTag(s.genesis.LedgerID))
}

// checkRestoredConditions fails unless the conditions of request held just before record. A restore rebuilds outcomes from records, which have
// no conditions. Without this check, a request that reuses an ID would be reported as committed although its condition was false.
func (s *Service) checkRestoredConditions(call *Call, request *transaction.Request, record *ledger.Record) *Error {
	call.detachTask()
	for _, condition := range request.Conditions {
		switch isSatisfied, err := s.evaluateConditionBefore(call, &condition, record); {
		case errors.Is(err, cluster.ErrHistoryUnavailable):
			// The restore lacked the key's earlier records, so only the writes identify the request.
		case err != nil:
			return NewError(CodeTimeout, "the conditions could not be compared with transaction %s; send the same request again: %s", record.ID, s.ConvertError(err).Message)
		case !isSatisfied:
			return s.convertResult(call, request, transaction.Result{Code: transaction.RequestConflict})
		}
	}
	return nil
}

// evaluateConditionBefore reads the ledger only for a key that record does not write.
func (s *Service) evaluateConditionBefore(call *Call, condition *transaction.Condition, record *ledger.Record) (bool, error) {
	if condition.IsOnPrefix() {
		exists, err := s.hasPrefixBefore(call, condition.Key, record)
		return exists == (condition.Kind == transaction.PrefixExists), err
	}
	index := slices.IndexFunc(record.Writes, func(write ledger.Write) bool { return bytes.Equal(write.Key, condition.Key) })
	if index < 0 {
		page, err := s.ledger.GetItemsAsOf(call, [][]byte{condition.Key}, MaxPageBytes, record.ID)
		if err != nil || len(page.Items) == 0 {
			return condition.Kind == transaction.KeyAbsent, err
		}
		return condition.IsSatisfiedBy(transaction.Entry{ID: page.Items[0].ID, Value: page.Items[0].Value}), nil
	}
	switch write := &record.Writes[index]; {
	case !write.Replaces:
		return condition.Kind == transaction.KeyAbsent, nil
	case condition.Kind == transaction.ValueEquals:
		return write.ReplacedHash == ledger.HashEntry(write.Key, write.PreviousVersion, condition.Value), nil
	case condition.Kind == transaction.IDEquals && condition.ID.Version == write.PreviousVersion:
		status, err := s.backend.GetTransactionStatus(call, condition.ID)
		return status == transaction.StatusCommitted, err
	default:
		return condition.Kind == transaction.KeyExists, nil
	}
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
