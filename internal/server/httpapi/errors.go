package httpapi

import (
	"errors"
	"fmt"
	"net/http"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// writeOutcome tells a client whether a failed write can have committed.
type writeOutcome string

const (
	outcomeRefused      writeOutcome = "refused"
	outcomeNotSubmitted writeOutcome = "not_submitted"
	outcomeUnknown      writeOutcome = "unknown"
)

// errorCode is one row of the error table in docs/api.md.
type errorCode struct {
	name       string
	httpStatus int
	outcome    writeOutcome
}

var (
	codeConditionFailed    = &errorCode{"condition_failed", http.StatusConflict, outcomeRefused}
	codeInvalidRequest     = &errorCode{"invalid_request", http.StatusBadRequest, outcomeRefused}
	codeTooLarge           = &errorCode{"too_large", http.StatusRequestEntityTooLarge, outcomeRefused}
	codeOverloaded         = &errorCode{"overloaded", http.StatusTooManyRequests, outcomeNotSubmitted}
	codeUnavailable        = &errorCode{"unavailable", http.StatusServiceUnavailable, outcomeNotSubmitted}
	codeUnauthenticated    = &errorCode{"unauthenticated", http.StatusUnauthorized, outcomeNotSubmitted}
	codePermissionDenied   = &errorCode{"permission_denied", http.StatusForbidden, outcomeNotSubmitted}
	codePrincipalConflict  = &errorCode{"principal_conflict", http.StatusConflict, outcomeNotSubmitted}
	codeChangeRefused      = &errorCode{"change_refused", http.StatusConflict, outcomeNotSubmitted}
	codeRequestConflict    = &errorCode{"request_conflict", http.StatusUnprocessableEntity, outcomeNotSubmitted}
	codeNotFound           = &errorCode{"not_found", http.StatusNotFound, outcomeNotSubmitted}
	codeMethodNotAllowed   = &errorCode{"method_not_allowed", http.StatusMethodNotAllowed, outcomeNotSubmitted}
	codeRequestTimeout     = &errorCode{"request_timeout", http.StatusRequestTimeout, outcomeNotSubmitted}
	codeTransactionInvalid = &errorCode{"transaction_invalid", http.StatusConflict, outcomeNotSubmitted}
	codeWrongLedger        = &errorCode{"wrong_ledger", http.StatusMisdirectedRequest, outcomeNotSubmitted}
	codeTimeout            = &errorCode{"timeout", http.StatusGatewayTimeout, outcomeUnknown}
	codeQuorumLost         = &errorCode{"quorum_lost", http.StatusServiceUnavailable, outcomeUnknown}
	codeRequestExpired     = &errorCode{"request_expired", http.StatusGone, outcomeUnknown}
	codeLedgerRestored     = &errorCode{"ledger_restored", http.StatusGone, outcomeUnknown}
	codeInternal           = &errorCode{"internal", http.StatusInternalServerError, outcomeUnknown}
)

// apiError is the content of an error response.
type apiError struct {
	code    *errorCode
	message string
	// conditionIndex is set for codeConditionFailed.
	conditionIndex uint32
	// readAt is set if a read found no key.
	readAt *ledger.TransactionID
}

// newError formats a message. Client text must use %.40q, which bounds its
// length and escapes control characters and invalid UTF-8.
func newError(code *errorCode, format string, arguments ...any) *apiError {
	return &apiError{code: code, message: fmt.Sprintf(format, arguments...)}
}

// addPrefix prepends the location of the error to its message. It accepts nil.
func (e *apiError) addPrefix(prefix string) *apiError {
	if e != nil {
		e.message = prefix + e.message
	}
	return e
}

var errInternal = newError(codeInternal, "internal error; the node's log has the cause")

// resultErrors holds the results whose error does not depend on the request.
var resultErrors = map[transaction.ResultCode]*apiError{
	transaction.RequestConflict:  newError(codeRequestConflict, "this client_id and request_number were used for a transaction with other content"),
	transaction.RequestExpired:   newError(codeRequestExpired, "the outcome of this client_id and request_number is no longer retained; the request was not executed again"),
	transaction.LedgerRestored:   newError(codeLedgerRestored, "the ledger was restored, and this client_id is older: the request has no effect here, and any earlier outcome is lost; send new requests under a new client_id"),
	transaction.Overloaded:       newError(codeOverloaded, "too many requests are in flight; send the same request again"),
	transaction.Unavailable:      newError(codeUnavailable, "this node is not serving, or reached no leader in time; send the same request again to any node"),
	transaction.PrincipalChanged: errPrincipalChanged,
	transaction.Timeout:          newError(codeTimeout, "the transaction was not decided within the timeout; send the same request again to learn its outcome"),
	transaction.QuorumLost:       newError(codeQuorumLost, "the majority was lost after submission; send the same request again to learn its outcome"),
}

// getResultError returns nil if result is Committed or Accepted.
func getResultError(result transaction.Result) *apiError {
	switch result.Code {
	case transaction.Committed, transaction.Accepted:
		return nil
	case transaction.ConditionFailed:
		failure := newError(codeConditionFailed, "condition %d does not hold", result.ConditionIndex)
		failure.conditionIndex = result.ConditionIndex
		return failure
	}
	if failure, found := resultErrors[result.Code]; found {
		return failure
	}
	return newError(codeInternal, "the backend returned the undefined result code %d", result.Code)
}

// convertError maps the read errors of a Backend. The text of an unexpected
// error can name files, so it goes to the log only.
func (s *Server) convertError(err error) *apiError {
	var code *errorCode
	switch {
	case errors.Is(err, cluster.ErrUnavailable):
		code = codeUnavailable
	case errors.Is(err, cluster.ErrTimeout):
		code = codeTimeout
	case errors.Is(err, cluster.ErrOverloaded):
		code = codeOverloaded
	case errors.Is(err, cluster.ErrTransactionInvalid):
		code = codeTransactionInvalid
	case durable.IsDiskFull(err):
		// A read of the ledger first writes the open chunk's buffer.
		return newError(codeUnavailable, "this node's disk is full; send the same request again to another node")
	default:
		s.logger.Error("request failed", "error", err)
		return errInternal
	}
	return newError(code, "%v", err)
}
