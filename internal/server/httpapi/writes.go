package httpapi

import (
	"bytes"
	"net/http"
	"net/url"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/http1"
	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	headerClientID      = "Ledger-Client-Id"
	headerRequestNumber = "Ledger-Request-Number"
)

// writeHeaders state the request ID and the conditions of a PUT or DELETE.
var writeHeaders = []string{headerClientID, headerRequestNumber, headerIfMatch, headerIfNoneMatch}

// checkNoWriteHeaders applies to every other write, which would otherwise execute
// without the condition or the request ID that its sender intended.
func checkNoWriteHeaders(header *http1.Header) *service.Error {
	for _, name := range writeHeaders {
		if header.HasField(name) {
			return newHeaderError("header %s: applies to PUT, POST and DELETE of a key only; a transaction has the fields conditions, client_id and request_number, and a principal has transaction_id", name)
		}
	}
	return nil
}

func (s *Server) handleTransaction(e *exchange) *service.Error {
	if failure := checkContentType(&e.request.Header); failure != nil {
		return failure
	}
	var request transaction.Request
	if failure := e.decodeBody(func() (failure *service.Error) {
		request, failure = e.decoder.decodeTransaction(e.body)
		return failure
	}); failure != nil {
		return failure
	}
	return s.submitRequest(e, request)
}

// handleKeyWrite serves PUT, POST and DELETE.
func (s *Server) handleKeyWrite(e *exchange) *service.Error {
	key, failure := e.decodePathKey()
	if failure != nil {
		return failure
	}
	request, failure := parseWriteHeaders(&e.request.Header, key)
	if failure != nil {
		return failure
	}
	write := transaction.Write{Key: key, Delete: e.request.Method == http.MethodDelete}
	switch {
	case write.Delete:
		failure = e.readEmptyBody()
	case e.request.Method == http.MethodPost:
		write.Add, failure = e.readAddition()
	default:
		failure = e.readBody()
		write.Value = e.body
	}
	if failure != nil {
		return failure
	}
	request.Writes = []transaction.Write{write}
	return s.submitRequest(e, request)
}

func (s *Server) submitRequest(e *exchange, request transaction.Request) *service.Error {
	result, failure := s.service.SubmitTransaction(e.call, request, e.query.waitAccepted)
	if failure != nil {
		return failure
	}
	if result.Code == transaction.Accepted {
		e.response.StatusCode = http.StatusAccepted
	}
	e.output.writeResult(request.Writes, result)
	return nil
}

func (e *exchange) decodePathKey() ([]byte, *service.Error) {
	key, failure := decodePercent(e.argument, url.PathUnescape)
	if failure == nil {
		failure = service.CheckKey(key)
	}
	return key, failure.AddPrefix("key")
}

// parseWriteHeaders returns the request ID and the conditions of a PUT or DELETE.
func parseWriteHeaders(header *http1.Header, key []byte) (transaction.Request, *service.Error) {
	var request transaction.Request
	for _, name := range writeHeaders {
		var failure *service.Error
		switch value, count := header.GetValues(name); count {
		case 0:
		case 1:
			failure = applyWriteHeader(&request, name, value, key)
		default:
			failure = service.NewError(service.CodeInvalidRequest, ": occurs %d times, expected at most once", count)
		}
		if failure != nil {
			return request, failure.AddPrefix("header " + name).SetPart(service.PartHeader)
		}
	}
	if (len(request.ClientID) == 0) != (request.Number == 0) {
		return request, newHeaderError("headers %s and %s must be given together", headerClientID, headerRequestNumber)
	}
	return request, nil
}

func applyWriteHeader(request *transaction.Request, name string, value, key []byte) (failure *service.Error) {
	switch name {
	case headerClientID:
		request.ClientID, failure = value, service.CheckClientID(value)
	case headerRequestNumber:
		request.Number, failure = parseRequestNumber(value)
	case headerIfMatch:
		condition := transaction.Condition{Kind: transaction.KeyExists, Key: key}
		if string(value) != "*" {
			condition.Kind = transaction.IDEquals
			condition.ID, failure = parseTransactionID(removeQuotes(value))
		}
		request.Conditions = append(request.Conditions, condition)
	case headerIfNoneMatch:
		if string(value) != "*" {
			return service.NewError(service.CodeInvalidRequest, ": is %.40q, expected *", value)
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
