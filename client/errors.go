package client

import (
	"errors"
	"fmt"
	"strings"
)

// Outcome states what became of a write that returned an error.
type Outcome string

// The outcomes.
const (
	// OutcomeRefused is final: the request never commits.
	OutcomeRefused Outcome = "refused"
	// OutcomeNotSubmitted means that no attempt entered a log. If the caller supplied the request ID, an earlier call
	// may have committed it, so the outcome is OutcomeUnknown instead, except for ErrRequestConflict and an invalid ID.
	OutcomeNotSubmitted Outcome = "not_submitted"
	// OutcomeUnknown means that the request may have committed, or may yet.
	// Commit the same transaction under Error.RequestID to resolve it.
	OutcomeUnknown Outcome = "unknown"
)

// Code is an error code of the HTTP API. It is a target for errors.Is.
type Code string //nolint:errname // Code is the name of the field in the HTTP API.

func (c Code) Error() string { return string(c) }

// The error codes of the HTTP API.
const (
	// ErrConditionFailed is a transaction with a condition that does not hold; see Error.ConditionIndex.
	ErrConditionFailed Code = "condition_failed"
	// ErrNotAnInteger is an Addition to a value that is not a decimal int64; see Error.WriteIndex.
	ErrNotAnInteger Code = "not_an_integer"
	// ErrIntegerOverflow is an Addition whose sum is not an int64.
	ErrIntegerOverflow Code = "integer_overflow"
	// ErrOutOfBounds is an Addition whose sum is below its Min or above its Max.
	ErrOutOfBounds Code = "out_of_bounds"
	// ErrAlreadyExists is a put of a key that has a value, by a principal with only RightCreate on it; see Error.WriteIndex.
	ErrAlreadyExists Code = "already_exists"
	// ErrRuleViolated is a write that a Rule forbids; see Error.WriteIndex.
	ErrRuleViolated Code = "rule_violated"
	// ErrRulesConflict is a change of the rules that names another version than the current one.
	ErrRulesConflict Code = "rules_conflict"
	// ErrRetentionConflict is a change of the retention policies that names another version than the current one.
	ErrRetentionConflict Code = "retention_conflict"
	// ErrConfirmationRequired is a request that would remove keys, and that does not name their prefix in its confirmation.
	ErrConfirmationRequired Code = "confirmation_required"
	// ErrUpgradeRequired is a request that needs a higher cluster version, or nodes of a later release.
	ErrUpgradeRequired Code = "upgrade_required"
	// ErrInvalidRequest is a malformed request.
	ErrInvalidRequest Code = "invalid_request"
	// ErrTooLarge is a request that exceeds a size limit.
	ErrTooLarge Code = "too_large"
	// ErrOverloaded is a node with too many requests in flight.
	ErrOverloaded Code = "overloaded"
	// ErrUnavailable is a node that cannot be reached, is not serving, or has no leader.
	ErrUnavailable Code = "unavailable"
	// ErrUnauthenticated is a missing or invalid credential.
	ErrUnauthenticated Code = "unauthenticated"
	// ErrPermissionDenied is an operation outside the principal's rights.
	ErrPermissionDenied Code = "permission_denied"
	// ErrPrincipalConflict is a change that contradicts the current principals.
	ErrPrincipalConflict Code = "principal_conflict"
	// ErrChangeRefused is a membership change that is invalid or would lose the majority.
	ErrChangeRefused Code = "change_refused"
	// ErrRequestConflict is a request ID that was used for a transaction with other content.
	ErrRequestConflict Code = "request_conflict"
	// ErrTimeout is a request that was not answered within its timeout.
	ErrTimeout Code = "timeout"
	// ErrQuorumLost is a write whose node lost the majority after submitting it.
	ErrQuorumLost Code = "quorum_lost"
	// ErrRequestExpired is a request ID whose outcome is no longer retained.
	ErrRequestExpired Code = "request_expired"
	// ErrRequestSuperseded is an entry of an outbox or a stream that never executes, because a later one already has.
	ErrRequestSuperseded Code = "request_superseded"
	// ErrOutOfOrder is an ordered request whose predecessor has no outcome yet.
	ErrOutOfOrder Code = "out_of_order"
	// ErrLedgerRestored is a request that may have been sent before a restore, and has no effect in the restored ledger.
	ErrLedgerRestored Code = "ledger_restored"
	// ErrHistoryUnavailable is a read of records that the restore which created the ledger did not have.
	ErrHistoryUnavailable Code = "history_unavailable"
	// ErrTimeUncertain is a read by a time that lies within the error bound of a record's time.
	ErrTimeUncertain Code = "time_uncertain"
	// ErrWrongLedger is a node that serves another ledger than the client's.
	ErrWrongLedger Code = "wrong_ledger"
	// ErrRequestTimeout is a request that arrived too slowly.
	ErrRequestTimeout Code = "request_timeout"
	// ErrInternal is a failure of the node, whose log has the cause.
	ErrInternal Code = "internal"
	// ErrNotFound is a key or other resource that does not exist.
	ErrNotFound Code = "not_found"
	// ErrTransactionInvalid is a transaction ID that can never commit.
	ErrTransactionInvalid Code = "transaction_invalid"
)

// The error codes that originate in the client.
const (
	// ErrInvalidResponse is a response that does not follow the HTTP API.
	ErrInvalidResponse Code = "invalid_response"
	// ErrCanceled is a call whose context was canceled.
	ErrCanceled Code = "canceled"
	// ErrClosed is a call on a closed Client, Stream or Outbox.
	ErrClosed Code = "closed"
	// ErrPrincipalChanged is never returned, since an outbox entry executes once under any principal. It remains for programs that name it.
	ErrPrincipalChanged Code = "principal_changed"
	// ErrOutboxCopied is an outbox entry that another copy of the directory may have sent, and whose outcome is unknown.
	ErrOutboxCopied Code = "outbox_copied"
	// ErrAbandoned is an outbox entry that AbandonEntry removed.
	ErrAbandoned Code = "abandoned"
)

// Error describes a failed call. errors.Is matches its Code and, if the call
// timed out or was canceled, the context's error and the last attempt's error.
type Error struct {
	Code    Code
	Message string
	// Outcome covers every attempt of a write. It is empty for a read.
	Outcome Outcome
	// DependsOnEarlierCall is set if Outcome is OutcomeUnknown although no attempt of this call entered a log.
	DependsOnEarlierCall bool
	// RequestID is zero for a read and for a write that was assigned none.
	RequestID RequestID
	// Transaction is set if Commit, or a method that calls it, has OutcomeUnknown. It includes the RequestID, so committing it resolves the outcome.
	Transaction *Transaction
	// ConditionIndex is the first failed condition, for ErrConditionFailed.
	ConditionIndex int
	// WriteIndex is the first refused write, for ErrAlreadyExists, ErrRuleViolated, ErrNotAnInteger, ErrIntegerOverflow and ErrOutOfBounds.
	WriteIndex int
	// Failures lists the failed checks for ErrConditionFailed, ErrAlreadyExists and ErrRuleViolated, from the first on. The list is
	// empty below cluster version 3, and may end early at a limit. AreFailuresComplete is set if it has all of them.
	Failures            []FailedCheck
	AreFailuresComplete bool
	// ReadAt is the version at which the key was absent, for ErrNotFound. With Failures, it is zero or includes the state that they show.
	ReadAt TransactionID

	causes []error
	// These are fields of a node's error that only the client interprets.
	part              string
	principalName     *string
	lastRequestNumber uint64
	committedID       TransactionID
	statement         string
}

func newError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string {
	var details []string
	if e.Code == ErrConditionFailed {
		details = append(details, fmt.Sprintf("condition_index=%d", e.ConditionIndex))
	}
	if e.Outcome != "" {
		details = append(details, "outcome="+string(e.Outcome))
	}
	if e.Outcome == OutcomeUnknown && e.RequestID.Number != 0 {
		details = append(details, fmt.Sprintf("client_id=%q request_number=%d", e.RequestID.ClientID, e.RequestID.Number))
	}
	if len(details) == 0 {
		return fmt.Sprintf("%s: %s", e.Code, e.Message)
	}
	return fmt.Sprintf("%s: %s (%s)", e.Code, e.Message, strings.Join(details, " "))
}

// Unwrap returns the code and the causes.
func (e *Error) Unwrap() []error {
	return append([]error{e.Code}, e.causes...)
}

// GetOutcome returns the Outcome of the Error in err's chain, if there is one.
func GetOutcome(err error) Outcome {
	if failure, found := errors.AsType[*Error](err); found {
		return failure.Outcome
	}
	return ""
}

// isRetryable reports whether another attempt can have a different result.
func (c Code) isRetryable() bool {
	switch c {
	case ErrOverloaded, ErrUnavailable, ErrTimeout, ErrQuorumLost, ErrRequestTimeout, ErrInternal, ErrWrongLedger:
		return true
	default:
		return false
	}
}

// includeEarlierCalls takes a result of attributeToWrite for a request ID that the caller supplied, which an earlier call may have committed.
// A conflict stays as it is, since it proves that no call has executed this content.
func (e *Error) includeEarlierCalls() *Error {
	if e.Outcome == OutcomeNotSubmitted && e.Code != ErrRequestConflict {
		e.Outcome, e.DependsOnEarlierCall = OutcomeUnknown, true
	}
	return e
}

// attributeToWrite returns a copy of e that describes a whole write call.
// A refusal is final; any other failure is unknown if an attempt may be in a log.
func (e *Error) attributeToWrite(requestID RequestID, maybeSubmitted bool) *Error {
	failure := *e
	failure.RequestID = requestID
	switch {
	case e.Outcome == OutcomeRefused || e.Outcome == OutcomeUnknown:
	case maybeSubmitted:
		failure.Outcome = OutcomeUnknown
	default:
		failure.Outcome = OutcomeNotSubmitted
	}
	return &failure
}
