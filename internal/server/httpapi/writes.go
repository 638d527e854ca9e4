package httpapi

import (
	"bytes"
	"net/http"
	"net/url"
	"time"

	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

const (
	headerClientID      = "Ledger-Client-Id"
	headerRequestNumber = "Ledger-Request-Number"
)

// writeHeaders state the request ID and the conditions of a PUT or DELETE.
var writeHeaders = []string{headerClientID, headerRequestNumber, fasthttp.HeaderIfMatch, fasthttp.HeaderIfNoneMatch}

// checkNoWriteHeaders applies to every other write, which would otherwise execute
// without the condition or the request ID that its sender intended.
func checkNoWriteHeaders(header *fasthttp.RequestHeader) *apiError {
	for _, name := range writeHeaders {
		if len(header.PeekAll(name)) > 0 {
			return newError(codeInvalidRequest, "header %s: applies to PUT and DELETE of a key only; a transaction has the fields conditions, client_id and request_number, and a principal has transaction_id", name)
		}
	}
	return nil
}

func (s *Server) handleTransaction(e *exchange) *apiError {
	if failure := checkContentType(&e.Request.Header); failure != nil {
		return failure
	}
	if failure := e.readBody(); failure != nil {
		return failure
	}
	request, failure := e.decoder.decodeTransaction(e.body)
	if failure != nil {
		return failure
	}
	return s.submitRequest(e, request)
}

// handleKeyWrite serves PUT and DELETE.
func (s *Server) handleKeyWrite(e *exchange) *apiError {
	key, failure := e.decodePathKey()
	if failure != nil {
		return failure
	}
	request, failure := parseWriteHeaders(&e.Request.Header, key)
	if failure != nil {
		return failure
	}
	write := transaction.Write{Key: key, Delete: e.IsDelete()}
	if write.Delete {
		failure = e.readEmptyBody()
	} else {
		failure = e.readBody()
		write.Value = e.body
	}
	if failure != nil {
		return failure
	}
	request.Writes = []transaction.Write{write}
	return s.submitRequest(e, request)
}

func (s *Server) submitRequest(e *exchange, request transaction.Request) *apiError {
	if e.query.waitAccepted && request.Number == 0 {
		return newError(codeInvalidRequest, "query parameter wait=accepted needs a request ID: client_id and request_number")
	}
	e.requests[0], e.hasAuthorizedKeys = request, true
	result, failure := s.submitAuthorized(e, func(principal *access.Principal) *apiError {
		return checkTransactionRights(principal, &e.requests[0])
	})
	if failure != nil {
		return failure
	}
	if failure := getResultError(result); failure != nil {
		return failure
	}
	status := transaction.StatusCommitted
	if result.Code == transaction.Accepted {
		status = transaction.StatusPending
		e.SetStatusCode(http.StatusAccepted)
	}
	e.output.writeStatus(result.ID, status)
	return nil
}

// submitAuthorized submits e.requests[0] if check accepts the principal. If the
// principal changes before the request is ordered, it checks the new version.
func (s *Server) submitAuthorized(e *exchange, check func(*access.Principal) *apiError) (transaction.Result, *apiError) {
	for deadline := e.getDeadline(); ; {
		if failure := s.authorizeWith(e, check); failure != nil {
			return transaction.Result{}, failure
		}
		if s.attributeRequests(e.principal, e.requests[:]) {
			s.backend.SubmitRequests(e.requests[:], e.results[:], deadline, e.query.waitAccepted)
			if e.results[0].Code != transaction.PrincipalChanged {
				return e.results[0], nil
			}
		}
		if !time.Now().Before(deadline) {
			return transaction.Result{}, errPrincipalChanged
		}
		if failure := s.refreshPrincipal(e); failure != nil {
			return transaction.Result{}, failure
		}
	}
}

func (e *exchange) decodePathKey() ([]byte, *apiError) {
	key, failure := decodePercent(e.argument, url.PathUnescape)
	if failure == nil {
		failure = checkKey(key)
	}
	return key, failure.addPrefix("key")
}

// parseWriteHeaders returns the request ID and the conditions of a PUT or DELETE.
func parseWriteHeaders(header *fasthttp.RequestHeader, key []byte) (transaction.Request, *apiError) {
	var request transaction.Request
	for _, name := range writeHeaders {
		var failure *apiError
		switch values := header.PeekAll(name); len(values) {
		case 0:
		case 1:
			failure = applyWriteHeader(&request, name, values[0], key)
		default:
			failure = newError(codeInvalidRequest, ": occurs %d times, expected at most once", len(values))
		}
		if failure != nil {
			return request, failure.addPrefix("header " + name)
		}
	}
	if (len(request.ClientID) == 0) != (request.Number == 0) {
		return request, newError(codeInvalidRequest, "headers %s and %s must be given together", headerClientID, headerRequestNumber)
	}
	return request, nil
}

func applyWriteHeader(request *transaction.Request, name string, value, key []byte) (failure *apiError) {
	switch name {
	case headerClientID:
		request.ClientID, failure = value, checkClientID(value)
	case headerRequestNumber:
		request.Number, failure = parseRequestNumber(value)
	case fasthttp.HeaderIfMatch:
		condition := transaction.Condition{Kind: transaction.KeyExists, Key: key}
		if string(value) != "*" {
			condition.Kind = transaction.IDEquals
			condition.ID, failure = parseTransactionID(removeQuotes(value))
		}
		request.Conditions = append(request.Conditions, condition)
	case fasthttp.HeaderIfNoneMatch:
		if string(value) != "*" {
			return newError(codeInvalidRequest, ": is %.40q, expected *", value)
		}
		request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.KeyAbsent, Key: key})
	}
	return failure
}

func removeQuotes(text []byte) []byte {
	quote := []byte(`"`)
	if len(text) >= 2 && bytes.HasPrefix(text, quote) && bytes.HasSuffix(text, quote) {
		return text[1 : len(text)-1]
	}
	return text
}
