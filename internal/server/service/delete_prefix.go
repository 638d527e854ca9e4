package service

import (
	"bytes"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/prefixdelete"
	"hubbard.example/ledgerkv/ledger"
)

// One request starts no further transaction after maxPrefixDeleteTime, or a quarter of its timeout.
const maxPrefixDeleteTime = 100 * time.Millisecond

// PrefixDelete requests the deletion of the keys with Prefix, after StartAfter, whose last put is not after Through.
type PrefixDelete struct {
	Prefix string `json:"prefix"`
	// Confirm must equal Prefix.
	Confirm    string               `json:"confirm"`
	Through    ledger.TransactionID `json:"through"`
	StartAfter string               `json:"start_after"`
}

// PrefixDeleteResult describes one request. TransactionID is its last transaction, and absent if it deleted no key.
type PrefixDeleteResult struct {
	DeletedCount   int                  `json:"deleted_count"`
	HasMore        bool                 `json:"has_more"`
	NextStartAfter string               `json:"next_start_after,omitzero"`
	TransactionID  ledger.TransactionID `json:"transaction_id,omitzero"`
}

// DeletePrefix deletes some of the keys of request, in transactions of its principal. The request may be repeated after any failure.
// After some progress it fails only with an unknown outcome, when no count would be certain. So a rule's refusal follows the page that ends before the protected key.
func (s *Service) DeletePrefix(call *Call, request *PrefixDelete) (result PrefixDeleteResult, _ *Error) {
	if failure := s.checkPrefixDelete(call, request); failure != nil {
		return result, failure
	}
	deletion := prefixdelete.Deletion{Prefix: []byte(request.Prefix), Through: request.Through.Version, StartAfter: []byte(request.StartAfter)}
	deadline, _ := call.Deadline()
	for end, hasProgress := time.Now().Add(min(maxPrefixDeleteTime, time.Until(deadline)/4)), false; !deletion.IsComplete && (!hasProgress || time.Now().Before(end)); {
		id, isPassed, failure := s.deletePage(call, &deletion)
		if failure != nil && (!hasProgress || failure.Code.Outcome == outcomeUnknown) {
			return result, failure
		} else if failure != nil {
			break
		}
		if hasProgress = hasProgress || isPassed; !id.IsZero() {
			result.TransactionID = id
		}
	}
	if result.DeletedCount, result.HasMore = deletion.DeletedCount, !deletion.IsComplete; result.HasMore {
		result.NextStartAfter = string(deletion.StartAfter)
	}
	return result, nil
}

func (s *Service) checkPrefixDelete(call *Call, request *PrefixDelete) *Error {
	prefix := []byte(request.Prefix)
	if failure := CheckKey(prefix).AddPrefix("body: prefix"); failure != nil {
		return failure
	} else if failure := CheckSize([]byte(request.StartAfter), transaction.MaxKeyBytes).AddPrefix("body: start_after"); failure != nil {
		return failure
	}
	for _, right := range []access.Rights{access.Write, access.Read} {
		if failure := s.authorizeKey(call, right, prefix); failure != nil {
			return failure
		}
	}
	// After this read the node knows every committed ID.
	page, err := s.backend.GetItems(call, nil, 0, Consistency{})
	if err != nil {
		return s.ConvertError(err)
	} else if failure := s.ConfirmAuthorization(call); failure != nil {
		return failure
	}
	if request.Confirm != request.Prefix || request.Through.IsZero() {
		return NewError(CodeConfirmationRequired, "this request deletes every key that begins with %.200q; to confirm that, send the prefix in confirm, "+
			"and in through the read_at of a scan that lists those keys, such as %s", request.Prefix, page.ReadAt)
	}
	status, failure := s.GetTransactionStatus(call, request.Through)
	if failure == nil && status != transaction.StatusCommitted {
		return NewError(CodeTransactionInvalid, "through: %s is %s, expected a committed ID, such as the read_at of a scan", request.Through, status)
	}
	return failure
}

// deletePage reports false if a key has changed since the scan.
func (s *Service) deletePage(call *Call, deletion *prefixdelete.Deletion) (id ledger.TransactionID, isPassed bool, _ *Error) {
	page, failure := s.ScanItems(call, deletion.GetScan(), Consistency{}, nil)
	if call.ReleaseWorker(); failure != nil {
		return id, false, failure
	}
	// A page without due keys submits nothing, so no leader checks the principal, and the response names its last key.
	if failure := s.ConfirmAuthorization(call); failure != nil {
		return id, false, failure
	}
	for {
		requests := []transaction.Request{deletion.BuildRequest(page)}
		if len(requests[0].Writes) == 0 {
			deletion.CompletePage(page, &requests[0])
			return id, true, nil
		}
		if !s.attributeRequests(call, requests) {
			return id, false, ErrPrincipalChanged
		}
		result := s.submitRequest(call, requests[0], false)
		switch writeFailure, index := transaction.SplitConditionIndex(result.ConditionIndex); {
		case result.Code == transaction.Committed:
			deletion.CompletePage(page, &requests[0])
			return result.ID, true, nil
		case result.Code != transaction.ConditionFailed:
			return id, false, getResultError(result)
		case writeFailure == 0:
			return id, false, nil
		case index == 0:
			key := requests[0].Writes[0].Key
			refusal := NewError(CodeRuleViolated, "a rule forbids the deletion of key %.200q; no later key was deleted, and start_after can pass it", key)
			refusal.WriteIndex = &index
			return id, false, refusal
		default:
			page.Items = page.Items[:slices.IndexFunc(page.Items, func(item transaction.Item) bool { return bytes.Equal(item.Key, requests[0].Writes[index].Key) })]
			page.HasMore = true
		}
	}
}
