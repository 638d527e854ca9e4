package httpapi

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/base/bufferpool"
	"hubbard.example/ledgerkv/internal/base/strictjson"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/usage"
)

const (
	// maxPooledBufferBytes bounds each buffer that a pooled exchange keeps.
	maxPooledBufferBytes = 16 << 10
	// bodyMemoryFactor covers a request body, its decoded form and the copies for the leader.
	bodyMemoryFactor = 4
	// exemptBodyBytes of a body need no reservation.
	exemptBodyBytes = admission.ExemptBytes / bodyMemoryFactor
	// maxDrainedBodyBytes is the largest unread body that leaves its connection reusable.
	maxDrainedBodyBytes = 64 << 10
	// chunkedLength is the content length that fasthttp reports for a chunked body.
	chunkedLength = -1
	// lingerTimeout bounds how long unread input is discarded before a close.
	lingerTimeout = 2 * time.Second
)

// exchange is the state of one request and its response. It lives until
// fasthttp has written the response and calls Close.
type exchange struct {
	*fasthttp.RequestCtx
	route *route
	// argument is the percent-encoded {key} or {id} of the path.
	argument    []byte
	query       query
	call        *service.Call
	certificate certificateValidity
	client      *admission.Client
	headers     *headerGuard
	// sharedSocket is set while any goroutine may read from it.
	sharedSocket *clientSocket
	// isBodyRead is set once the request body has been read to its end.
	isBodyRead bool
	// lingerConnection is set if the connection closes with input unread.
	lingerConnection net.Conn

	body    []byte
	decoder decoder
	output  encoder
	// pooledOutput is the memory of output that Close passes to package bufferpool.
	pooledOutput []byte
}

type exchangeKey struct{}

var exchangePool = sync.Pool{New: func() any {
	e := &exchange{call: new(service.Call)}
	e.call.GetBufferedBytes = func() int { return bodyMemoryFactor*len(e.body) + len(e.output.Buf) }
	return e
}}

func (s *Server) acquireExchange(ctx *fasthttp.RequestCtx) *exchange {
	e := exchangePool.Get().(*exchange)
	e.RequestCtx, e.client, e.headers = ctx, getClient(ctx.Conn()), &getSocket(ctx.Conn()).headers
	e.call.Start(e.client)
	ctx.SetUserValue(exchangeKey{}, e)
	ctx.Response.Header.SetContentType("application/json")
	ctx.Response.Header.SetCanonical([]byte("X-Content-Type-Options"), []byte("nosniff"))
	// Without this, a proxy may answer a later read from its cache (RFC 9111, section 4.2.2).
	if ctx.IsGet() || ctx.IsHead() {
		ctx.Response.Header.SetCanonical([]byte(fasthttp.HeaderCacheControl), []byte("no-store"))
	}
	return e
}

// Close releases the exchange. fasthttp calls it on every user value after the
// response is written or has failed, and before it closes the connection.
func (e *exchange) Close() error {
	connection := e.lingerConnection
	e.headers.releaseFields(&e.Request)
	if socket := e.sharedSocket; socket != nil {
		socket.SetReader(socket.task)
	}
	e.decoder.resetBuffers(maxPooledBufferBytes)
	body, output := resetBuffer(e.body), resetBuffer(e.output.Buf)
	bufferpool.ReleaseBuffer(e.pooledOutput)
	e.call.Finish()
	*e = exchange{call: e.call, body: body, decoder: e.decoder}
	e.output.Buf = output
	exchangePool.Put(e)
	if connection != nil {
		discardInput(connection)
	}
	return nil
}

// selectScheduler keeps a request for one key or one transaction on the reactor's worker.
// Any other may block, and may pass its call and its connection to other goroutines.
func (e *exchange) selectScheduler() {
	socket := getSocket(e.Conn())
	declaredBytes := e.Request.Header.ContentLength()
	isSmall := declaredBytes <= maxPooledBufferBytes && declaredBytes != chunkedLength && e.query.boundID == nil
	if isSmall && (e.route.pattern == keyPattern || e.route.pattern == transactionsPattern) {
		e.call.SetTask(socket.task)
		return
	}
	socket.task.Detach()
	socket.SetReader(nil)
	e.sharedSocket = socket
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxPooledBufferBytes {
		return nil
	}
	return buffer[:0]
}

// discardInput reads until the client closes. Closing a socket with unread
// input resets it, and the client can then lose the response. Errors are
// ignored because the connection is closed next in any case.
func discardInput(connection net.Conn) {
	_ = connection.SetDeadline(time.Now().Add(lingerTimeout))
	if halfCloser, ok := connection.(interface{ CloseWrite() error }); ok {
		_ = halfCloser.CloseWrite()
	}
	_, _ = io.Copy(io.Discard, connection)
}

// closeAfterResponse ends a connection whose input is not fully read.
func (e *exchange) closeAfterResponse() {
	e.SetConnectionClose()
	e.lingerConnection = e.Conn()
}

// readBody reads the request body into e.body. It reserves memory once the first
// bytes have arrived, so a declared length alone takes nothing from other clients.
func (e *exchange) readBody() *service.Error {
	defer e.call.Trace.EndStage(usage.StageReceive)
	reader := getBodyReader(e.RequestCtx)
	// The extra byte detects a chunked body above the limit.
	endOffset := e.route.maxBodyBytes + 1
	if declaredBytes := e.Request.Header.ContentLength(); declaredBytes >= 0 {
		endOffset = declaredBytes
	}
	for capacity := min(exemptBodyBytes, endOffset); len(e.body) < endOffset; {
		isEnd, failure := e.fillBody(&reader, capacity)
		if failure != nil {
			return failure
		}
		if isEnd {
			break
		}
		// A body of known length reserves all of it at once, and so never waits while it holds memory.
		if capacity = min(2*capacity, endOffset); e.Request.Header.ContentLength() >= 0 {
			capacity = endOffset
		}
	}
	if len(e.body) > e.route.maxBodyBytes {
		return service.NewError(service.CodeTooLarge, "body: exceeds the limit of %d bytes", e.route.maxBodyBytes)
	}
	e.isBodyRead = true
	// The transfer timeout has bounded the time so far.
	e.call.RestartTimeout(e.query.timeout)
	return cmp.Or(checkTrailers(&e.Request.Header), e.confirmCertificate())
}

// fillBody reads until e.body has capacity bytes, or the body ends.
func (e *exchange) fillBody(reader *bodyReader, capacity int) (isEnd bool, failure *service.Error) {
	isReserved := capacity > exemptBodyBytes
	if isReserved {
		e.call.RestartTimeout(e.query.timeout)
		if failure := e.call.ReserveMemory(bodyMemoryFactor * (capacity - len(e.body))); failure != nil {
			return false, failure
		}
		defer e.client.FinishTransfer(admission.Receiving)
	}
	e.body = growBuffer(e.body, capacity-len(e.body))
	for transferEnd := 0; len(e.body) < capacity; {
		if isReserved && len(e.body) >= transferEnd {
			transferEnd = len(e.body) + admission.TransferBytes
			e.client.StartTransfer(admission.Receiving)
		}
		byteCount, err := reader.Read(e.body[len(e.body):capacity])
		e.body = e.body[:len(e.body)+byteCount]
		if errors.Is(err, io.EOF) {
			return true, nil
		}
		if err != nil {
			e.closeAfterResponse()
			return false, e.convertTransferError(err)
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
	if failure := checkContentType(&e.Request.Header); failure != nil {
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

// bodyReader reports a body that ends before its Content-Length as
// io.ErrUnexpectedEOF. fasthttp reports io.EOF, which would store a truncated value.
type bodyReader struct {
	stream io.Reader
	// remainingBytes is negative for a chunked body.
	remainingBytes int
}

func getBodyReader(ctx *fasthttp.RequestCtx) bodyReader {
	return bodyReader{stream: ctx.RequestBodyStream(), remainingBytes: ctx.Request.Header.ContentLength()}
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.stream == nil {
		return 0, io.EOF
	}
	byteCount, err := r.stream.Read(buffer)
	r.remainingBytes -= byteCount
	if r.remainingBytes > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return byteCount, err
}

// convertTransferError maps a failure to receive or parse an HTTP request.
func (e *exchange) convertTransferError(err error) *service.Error {
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		return service.NewError(service.CodeTooLarge, "the request line and headers exceed the limit of %d bytes", maxHeaderBytes).SetPart(service.PartHeader)
	}
	if errors.Is(err, errTooManyLargeHeaders) {
		return service.NewError(service.CodeOverloaded, "%v", errTooManyLargeHeaders)
	}
	if isTimeout(err) {
		return service.NewError(service.CodeRequestTimeout, "the request was not received within the transfer timeout")
	}
	// An incomplete request says nothing about its transaction, so it is not refused.
	if _, isBroken := errors.AsType[*net.OpError](err); isBroken || e.headers.hasInputEnded {
		return service.NewError(service.CodeUnavailable, "the connection ended within the request; send the same request again: %.200q", err.Error())
	}
	return service.NewError(service.CodeInvalidRequest, "malformed HTTP request: %.200q", err.Error()).SetPart(service.PartHTTP)
}

func isTimeout(err error) bool {
	var timeoutError interface{ Timeout() bool }
	return errors.As(err, &timeoutError) && timeoutError.Timeout()
}

// setError replaces the response with failure.
func (e *exchange) setError(failure *service.Error, hasOutcome bool) {
	e.output.Buf = resetBuffer(e.output.Buf)
	e.output.writeError(failure, hasOutcome)
	status := httpStatuses[failure.Code]
	e.SetStatusCode(status)
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		e.Response.Header.Set(fasthttp.HeaderRetryAfter, strconv.Itoa(int(failure.RetryAfter/time.Second)+1))
	}
	if failure.Code == service.CodeUnauthenticated {
		e.Response.Header.Set(fasthttp.HeaderWWWAuthenticate, `Bearer realm="ledgerkv"`)
	}
}

// finishResponse passes the output to fasthttp, without copying it.
func (e *exchange) finishResponse() {
	if e.Response.IsBodyStream() {
		return
	}
	if e.client.ShouldClose() {
		e.SetConnectionClose()
	}
	declaredBytes := e.Request.Header.ContentLength()
	if !e.isBodyRead && (declaredBytes > 0 || declaredBytes == chunkedLength) {
		// fasthttp drains an unread body only from a connection that stays open.
		isLastRequest := e.Request.Header.ConnectionClose() || e.Response.ConnectionClose()
		if isLastRequest || declaredBytes == chunkedLength || declaredBytes > maxDrainedBodyBytes {
			e.closeAfterResponse()
		}
	}
	e.body = resetBuffer(e.body)
	e.decoder.resetBuffers(maxPooledBufferBytes)
	e.call.RetainResponse(cap(e.output.Buf))
	e.Response.SetBodyRaw(e.output.Buf)
}
