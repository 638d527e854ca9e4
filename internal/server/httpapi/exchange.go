package httpapi

import (
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/bufferpool"
	"hubbard.example/ledgerkv/internal/server/http1"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

const (
	jsonContentType          = "application/json"
	headerContentTypeOptions = "X-Content-Type-Options"
)

// exchange is the state of one request and its response.
type exchange struct {
	requestState
	// These keep their buffers for the next request.
	request  http1.Request
	response http1.Response
	call     *service.Call
	body     []byte
	decoder  decoder
	output   encoder
}

// requestState is the part of an exchange that is zero at the start of a request.
type requestState struct {
	connection *connection
	route      *route
	// argument is the percent-encoded {key} or {id} of the path.
	argument    []byte
	query       query
	certificate certificateValidity
	// isShared is set while any goroutine may read from the connection.
	isShared bool
	// hasUnreadInput is set if the connection closes without a read of all that the client may have sent.
	hasUnreadInput bool

	// bodyStream, unless nil, writes the body of the response in place of output. It is closed if it is an io.Closer.
	bodyStream io.WriterTo
	// entityTag, unless zero, is sent as the header ETag if the request succeeds.
	entityTag ledger.TransactionID
	// pooledOutput is the memory of output that releaseExchange passes to package bufferpool.
	pooledOutput []byte
}

var exchangePool = sync.Pool{New: func() any {
	e := &exchange{call: new(service.Call)}
	e.call.GetBufferedBytes = func() int { return bodyMemoryFactor*len(e.body) + len(e.output.Buf) }
	return e
}}

func acquireExchange(c *connection) *exchange {
	e := exchangePool.Get().(*exchange)
	e.connection = c
	return e
}

// startCall follows the read of the request's head.
func (e *exchange) startCall() {
	e.call.Start(e.connection.Client)
	e.call.Cache = &e.connection.cache
	e.response.Reset(jsonContentType)
	e.response.AddField(headerContentTypeOptions, "nosniff")
	// Without this, a proxy may answer a later read from its cache (RFC 9111, section 4.2.2).
	if e.isGetOrHead() {
		e.response.AddField("Cache-Control", "no-store")
	}
}

func (e *exchange) isGetOrHead() bool {
	return e.request.Method == http.MethodGet || e.request.Method == http.MethodHead
}

// releaseExchange follows the response, or the failure to send it.
func (e *exchange) releaseExchange() {
	if closer, needsClose := e.bodyStream.(io.Closer); needsClose {
		_ = closer.Close() // It releases memory only.
	}
	if e.isShared {
		e.connection.EndSharing()
	}
	e.decoder.resetBuffers(maxPooledBufferBytes)
	e.body, e.output.Buf = resetBuffer(e.body), resetBuffer(e.output.Buf)
	bufferpool.ReleaseBuffer(e.pooledOutput)
	e.call.Finish()
	e.requestState, e.request.Body = requestState{}, http1.Body{}
	exchangePool.Put(e)
}

// selectScheduler keeps a request for one key or one transaction on the reactor's worker.
// Any other may block, and may pass its call and its connection to other goroutines.
func (e *exchange) selectScheduler() {
	declaredBytes := e.request.ContentLength
	isSmall := declaredBytes <= maxPooledBufferBytes && declaredBytes != http1.Chunked && e.query.boundID == nil
	if isSmall && (e.route.pattern == keyPattern || e.route.pattern == transactionsPattern) {
		e.call.SetTask(e.connection.Task)
		return
	}
	e.connection.Share()
	e.isShared = true
}

// closeAfterResponse ends a connection whose input is not fully read.
func (e *exchange) closeAfterResponse() {
	e.response.IsLast, e.hasUnreadInput = true, true
}

// setError replaces the response with failure.
func (e *exchange) setError(failure *service.Error, hasOutcome bool) {
	e.output.Buf = resetBuffer(e.output.Buf)
	e.output.writeError(failure, hasOutcome)
	status := httpStatuses[failure.Code]
	e.response.StatusCode, e.response.ContentType = status, jsonContentType
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		e.response.AddField("Retry-After", strconv.Itoa(int(failure.RetryAfter/time.Second)+1))
	}
	if failure.Code == service.CodeUnauthenticated {
		e.response.AddField("WWW-Authenticate", `Bearer realm="ledgerkv"`)
	}
}

func (e *exchange) addETag() {
	if !e.entityTag.IsZero() {
		e.response.AddField("ETag", `"`+e.entityTag.String()+`"`)
	}
}

// retainResponse releases all but the output, which the client may be slow to read.
func (e *exchange) retainResponse() {
	e.body = resetBuffer(e.body)
	e.decoder.resetBuffers(maxPooledBufferBytes)
	e.call.RetainResponse(cap(e.output.Buf))
}
