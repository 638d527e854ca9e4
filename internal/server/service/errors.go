package service

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/successor"
	"hubbard.example/ledgerkv/ledger"
)

// Outcome tells a client whether a failed write can have committed.
type Outcome string

const (
	outcomeRefused      Outcome = "refused"
	outcomeNotSubmitted Outcome = "not_submitted"
	outcomeUnknown      Outcome = "unknown"
)

// Code is one row of the error table in docs/reference/api.md.
type Code struct {
	Name    string
	Outcome Outcome
}

var (
	CodeConditionFailed      = &Code{"condition_failed", outcomeRefused}
	CodeNotAnInteger         = &Code{"not_an_integer", outcomeRefused}
	CodeIntegerOverflow      = &Code{"integer_overflow", outcomeRefused}
	CodeOutOfBounds          = &Code{"out_of_bounds", outcomeRefused}
	CodeAlreadyExists        = &Code{"already_exists", outcomeRefused}
	CodeRuleViolated         = &Code{"rule_violated", outcomeRefused}
	CodeRequestSuperseded    = &Code{"request_superseded", outcomeRefused}
	CodeInvalidRequest       = &Code{"invalid_request", outcomeRefused}
	CodeTooLarge             = &Code{"too_large", outcomeRefused}
	CodeOverloaded           = &Code{"overloaded", outcomeNotSubmitted}
	CodeUnavailable          = &Code{"unavailable", outcomeNotSubmitted}
	CodeUnauthenticated      = &Code{"unauthenticated", outcomeNotSubmitted}
	CodePermissionDenied     = &Code{"permission_denied", outcomeNotSubmitted}
	CodePrincipalConflict    = &Code{"principal_conflict", outcomeNotSubmitted}
	CodeRulesConflict        = &Code{"rules_conflict", outcomeNotSubmitted}
	CodeRetentionConflict    = &Code{"retention_conflict", outcomeNotSubmitted}
	CodeConfirmationRequired = &Code{"confirmation_required", outcomeNotSubmitted}
	CodeChangeRefused        = &Code{"change_refused", outcomeNotSubmitted}
	CodeRequestConflict      = &Code{"request_conflict", outcomeNotSubmitted}
	CodeNotFound             = &Code{"not_found", outcomeNotSubmitted}
	CodeMethodNotAllowed     = &Code{"method_not_allowed", outcomeNotSubmitted}
	CodeRequestTimeout       = &Code{"request_timeout", outcomeNotSubmitted}
	CodeTransactionInvalid   = &Code{"transaction_invalid", outcomeNotSubmitted}
	CodeHistoryUnavailable   = &Code{"history_unavailable", outcomeNotSubmitted}
	CodeTimeUncertain        = &Code{"time_uncertain", outcomeNotSubmitted}
	CodeUpgradeRequired      = &Code{"upgrade_required", outcomeNotSubmitted}
	CodeWrongLedger          = &Code{"wrong_ledger", outcomeNotSubmitted}
	CodeTimeout              = &Code{"timeout", outcomeUnknown}
	CodeQuorumLost           = &Code{"quorum_lost", outcomeUnknown}
	CodeRequestExpired       = &Code{"request_expired", outcomeUnknown}
	CodeLedgerRestored       = &Code{"ledger_restored", outcomeUnknown}
	CodeOutOfOrder           = &Code{"out_of_order", outcomeUnknown}
	CodeInternal             = &Code{"internal", outcomeUnknown}
	// CodeUpgradeRequiredForKey is CodeUpgradeRequired for a request that a node of release 0.2.0 executes without its Idempotency-Key.
	CodeUpgradeRequiredForKey = &Code{"upgrade_required", outcomeUnknown}
)

// Part is the part of a request that CodeInvalidRequest or CodeTooLarge rejects. A proxy can
// alter any but PartContent in one attempt, so only that is a verdict on all attempts.
type Part string

// The parts.
const (
	PartHTTP    Part = "http"
	PartQuery   Part = "query"
	PartHeader  Part = "header"
	PartSyntax  Part = "syntax"
	PartContent Part = "content"
)

// Error is the content of an error response.
type Error struct {
	Code    *Code
	Message string
	// ConditionIndex is set for CodeConditionFailed.
	ConditionIndex uint32
	// WriteIndex is set if a write refused the request.
	WriteIndex *uint32
	// Failures lists the failed checks of a refusal, from the first on. AreFailuresComplete is set if there are no others.
	Failures            []FailedCheck
	AreFailuresComplete bool
	// CommittedID is set for CodeRequestExpired if the request ID has committed, with content that is no longer known.
	CommittedID ledger.TransactionID
	// LastNumber is set for CodeOutOfOrder.
	LastNumber uint64
	// Principal is set if the credential belongs to another principal than the request expects.
	Principal *string
	// Statement is set for CodeWrongLedger if the ledger has a successor. It saves each client a connection to ask for it.
	Statement succession.SignedStatement
	part      Part
	// RetryAfter, unless 0, is the time until a rate limit admits the request.
	RetryAfter time.Duration
	// ReadAt is set if a read found no key.
	ReadAt *ledger.TransactionID
}

// NewError formats a message. Client text must use %.40q, which bounds its
// length and escapes control characters and invalid UTF-8.
func NewError(code *Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// AddPrefix prepends the location of the error to its message. It accepts nil.
func (e *Error) AddPrefix(prefix string) *Error {
	if e != nil {
		e.Message = prefix + e.Message
	}
	return e
}

// SetPart does nothing if e is nil, has a part already, or has a code without parts.
func (e *Error) SetPart(part Part) *Error {
	if e != nil && e.part == "" && e.GetPart() != "" {
		e.part = part
	}
	return e
}

// GetPart returns "" for a code without parts.
func (e *Error) GetPart() Part {
	if e.Code != CodeInvalidRequest && e.Code != CodeTooLarge {
		return ""
	}
	return cmp.Or(e.part, PartContent)
}

var ErrInternal = NewError(CodeInternal, "internal error; the node's log has the cause")

// resultErrors holds the results whose error does not depend on the request.
var resultErrors = map[transaction.ResultCode]*Error{
	transaction.RequestConflict: NewError(CodeRequestConflict, "this client_id and request_number were used for a transaction with other content"),
	transaction.RequestExpired: NewError(CodeRequestExpired, "the outcome of this client_id and request_number is no longer retained; the request was not executed again. "+
		"If the request is new and client_id has a date, check the client's clock"),
	transaction.LedgerRestored:   NewError(CodeLedgerRestored, "the ledger was restored, and this client_id is older: the request has no effect here, and any earlier outcome is lost; send new requests under a new client_id"),
	transaction.RequestVoid:      NewError(CodeRequestSuperseded, "a higher request_number of this client was decided first, so the request has no effect and never will"),
	transaction.UpgradeRequired:  NewError(CodeUpgradeRequired, "another principal or another copy of the outbox has used this request ID, and only cluster version 3 can find its outcome; "+finalizeRemedy),
	transaction.Overloaded:       NewError(CodeOverloaded, "too many requests are in flight; send the same request again"),
	transaction.Unavailable:      NewError(CodeUnavailable, "this node is not serving, or reached no leader in time; send the same request again to any node"),
	transaction.PrincipalChanged: ErrPrincipalChanged,
	transaction.Timeout:          NewError(CodeTimeout, "the transaction was not decided within the timeout; send the same request again to learn its outcome"),
	transaction.QuorumLost:       NewError(CodeQuorumLost, "the majority was lost after submission; send the same request again to learn its outcome"),
}

// getResultError returns nil if result is Committed or Accepted.
func getResultError(result transaction.Result) *Error {
	switch result.Code {
	case transaction.Committed, transaction.Accepted:
		return nil
	case transaction.ConditionFailed:
		return newRefusal(result.ConditionIndex)
	case transaction.OutOfOrder:
		failure := NewError(CodeOutOfOrder, "the request number in after is not decided; send again from the first request without a result")
		failure.LastNumber = result.LastNumber
		return failure
	}
	if result.HasUnprovenOwner {
		return NewError(CodeTimeout, "another principal has an outcome for this Idempotency-Key and content, and the ledger does not show whether it held this credential then; "+
			"the request was not executed again. Check whether it has taken effect, and send a new request with another key")
	}
	if failure, found := resultErrors[result.Code]; found {
		return failure
	}
	return NewError(CodeInternal, "the backend returned the undefined result code %d", result.Code)
}

// ConvertError maps the read errors of a Backend, and nil to nil. The text of an unexpected
// error can name files, so it goes to the log only.
func (s *Service) ConvertError(err error) *Error {
	var code *Code
	switch {
	case err == nil:
		return nil
	case errors.Is(err, cluster.ErrUnavailable):
		code = CodeUnavailable
	case errors.Is(err, successor.ErrSuperseded):
		return &Error{Code: CodeWrongLedger, Message: err.Error(), Statement: s.succession.GetView().SignedSuccessor}
	case errors.Is(err, cluster.ErrTimeout):
		code = CodeTimeout
	case errors.Is(err, cluster.ErrOverloaded):
		code = CodeOverloaded
	case errors.Is(err, cluster.ErrTransactionInvalid):
		code = CodeTransactionInvalid
	case errors.Is(err, cluster.ErrHistoryUnavailable):
		code = CodeHistoryUnavailable
	case errors.Is(err, ledger.ErrTimeUncertain):
		code = CodeTimeUncertain
	case errors.Is(err, cluster.ErrFutureTime):
		code = CodeInvalidRequest
	case durable.IsDiskFull(err):
		// A read of the ledger first writes the open chunk's buffer.
		return NewError(CodeUnavailable, "this node's disk is full; send the same request again to another node")
	case iofault.Classify(err) == iofault.Exhausted:
		return NewError(CodeUnavailable, "this node has reached its open-file limit; send the same request again to any node")
	default:
		s.logger.Error("request failed", "error", err)
		return ErrInternal
	}
	return NewError(code, "%v", err)
}
