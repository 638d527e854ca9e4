package httpapi

import (
	"cmp"
	"errors"
	"io"
	"strings"

	"hubbard.example/ledgerkv/internal/base/strictjson"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/http1"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/usage"
)

const (
	// bodyMemoryFactor covers a request body, its decoded form and the copies for the leader.
	bodyMemoryFactor = 4
	// exemptBodyBytes of a body need no reservation.
	exemptBodyBytes = admission.ExemptBytes / bodyMemoryFactor
)

// readBody reads the request body into e.body. It reserves memory once the first
// bytes have arrived, so a declared length alone takes nothing from other clients.
func (e *exchange) readBody() *service.Error {
	defer e.call.Trace.EndStage(usage.StageReceive)
	// The extra byte detects a chunked body above the limit.
	endOffset := e.route.maxBodyBytes + 1
	if declaredBytes := e.request.ContentLength; declaredBytes >= 0 {
		endOffset = declaredBytes
	}
	for capacity := min(exemptBodyBytes, endOffset); len(e.body) < endOffset; {
		isEnd, failure := e.fillBody(capacity)
		if failure != nil {
			return failure
		}
		if isEnd {
			break
		}
		// A body of known length reserves all of it at once, and so never waits while it holds memory.
		if capacity = min(2*capacity, endOffset); e.request.ContentLength >= 0 {
			capacity = endOffset
		}
	}
	if len(e.body) > e.route.maxBodyBytes {
		return service.NewError(service.CodeTooLarge, "body: exceeds the limit of %d bytes", e.route.maxBodyBytes)
	}
	// The transfer timeout has bounded the time so far.
	e.call.RestartTimeout(e.query.timeout)
	return cmp.Or(checkTrailers(e.request.Body.GetTrailerNames()), e.confirmCertificate())
}

// fillBody reads until e.body has capacity bytes, or the body ends.
func (e *exchange) fillBody(capacity int) (isEnd bool, failure *service.Error) {
	isReserved := capacity > exemptBodyBytes
	if isReserved {
		e.call.RestartTimeout(e.query.timeout)
		if failure := e.call.ReserveMemory(bodyMemoryFactor * (capacity - len(e.body))); failure != nil {
			return false, failure
		}
		defer e.connection.Client.FinishTransfer(admission.Receiving)
	}
	e.body = growBuffer(e.body, capacity-len(e.body))
	for transferEnd := 0; len(e.body) < capacity; {
		if isReserved && len(e.body) >= transferEnd {
			transferEnd = len(e.body) + admission.TransferBytes
			e.connection.Client.StartTransfer(admission.Receiving)
		}
		byteCount, err := e.request.Body.Read(e.body[len(e.body):capacity])
		e.body = e.body[:len(e.body)+byteCount]
		if errors.Is(err, io.EOF) {
			return true, nil
		}
		if err != nil {
			e.closeAfterResponse()
			return false, convertTransferError(err)
		}
	}
	return false, nil
}

// decodeBody reads the request body and passes it to decode, as a worker if it is large.
func (e *exchange) decodeBody(decode func() *service.Error) *service.Error {
	if failure := e.readBody(); failure != nil {
		return failure
	}
	if failure := e.call.AcquireWorker(len(e.body)); failure != nil {
		return failure
	}
	defer e.call.ReleaseWorker()
	return decode()
}

// readEmptyBody refuses the body of a DELETE, whose sender may intend a condition.
func (e *exchange) readEmptyBody() *service.Error {
	failure := e.readBody()
	if failure == nil && len(e.body) > 0 {
		return service.NewError(service.CodeInvalidRequest, "body: has %d bytes, but DELETE takes none; a condition on a key goes in If-Match", len(e.body))
	}
	return failure
}

// decodeJSONBody reads and decodes by reflection, for the endpoints where speed does not matter.
func (e *exchange) decodeJSONBody(body any) *service.Error {
	if failure := checkContentType(&e.request.Header); failure != nil {
		return failure
	}
	if failure := e.readBody(); failure != nil {
		return failure
	}
	if err := strictjson.Unmarshal(e.body, body); err != nil {
		return service.NewError(service.CodeInvalidRequest, "body: %.300s", strings.ToValidUTF8(err.Error(), "?"))
	}
	return nil
}

// convertTransferError maps a failure to receive or parse an HTTP request.
func convertTransferError(err error) *service.Error {
	switch {
	case errors.Is(err, http1.ErrHeadTooLarge):
		return service.NewError(service.CodeTooLarge, "%v of %d bytes", err, maxHeaderBytes).SetPart(service.PartHeader)
	case errors.Is(err, http1.ErrAmbiguousBody):
		return newHeaderError("%v", err)
	case errors.Is(err, http1.ErrMalformed):
		return service.NewError(service.CodeInvalidRequest, "%v", err).SetPart(service.PartHTTP)
	case isTimeout(err):
		return service.NewError(service.CodeRequestTimeout, "the request was not received within the transfer timeout")
	}
	// An incomplete request says nothing about its transaction, so it is not refused.
	return service.NewError(service.CodeUnavailable, "the connection ended within the request; send the same request again: %.200q", err.Error())
}

func isTimeout(err error) bool {
	var timeoutError interface{ Timeout() bool }
	return errors.As(err, &timeoutError) && timeoutError.Timeout()
}
