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
	// OutcomeNotSubmitted means that no attempt of this call entered a log.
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
	ErrConditionFailed    Code = "condition_failed"
	ErrInvalidRequest     Code = "invalid_request"
	ErrTooLarge           Code = "too_large"
	ErrOverloaded         Code = "overloaded"
	ErrUnavailable        Code = "unavailable"
	ErrUnauthenticated    Code = "unauthenticated"
	ErrPermissionDenied   Code = "permission_denied"
	ErrRequestConflict    Code = "request_conflict"
	ErrTimeout            Code = "timeout"
	ErrQuorumLost         Code = "quorum_lost"
	ErrRequestExpired     Code = "request_expired"
	ErrLedgerRestored     Code = "ledger_restored"
	ErrWrongLedger        Code = "wrong_ledger"
	ErrRequestTimeout     Code = "request_timeout"
	ErrInternal           Code = "internal"
	ErrNotFound           Code = "not_found"
	ErrTransactionInvalid Code = "transaction_invalid"
)

// The error codes that originate in the client.
const (
	// ErrInvalidResponse is a response that does not follow the HTTP API.
	ErrInvalidResponse Code = "invalid_response"
	// ErrCanceled is a call whose context was canceled.
	ErrCanceled Code = "canceled"
	// ErrClosed is a call on a closed Client or Stream.
	ErrClosed Code = "closed"
)

// Error describes a failed call. errors.Is matches its Code and, if the call
// timed out or was canceled, the context's error and the last attempt's error.
type Error struct {
	Code    Code
	Message string
	// Outcome covers every attempt of a write. It is empty for a read.
	Outcome Outcome
	// RequestID is zero for a read and for a write that was assigned none.
	RequestID RequestID
	// ConditionIndex is the first failed condition, for ErrConditionFailed.
	ConditionIndex int
	// ReadAt is the version at which the key was absent, for ErrNotFound.
	ReadAt TransactionID

	causes []error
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
