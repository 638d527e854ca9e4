package httpapi

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"

	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/server/service"
)

// A library takes over a connection at its first transaction, and takes every later request for one. It checks no
// header but the token, so these variants understate its cost, and serve only the handoffs of the plain driver.

func (c *connection) startsWithTransaction() bool {
	received, _ := c.Input.Peek(c.Input.Buffered())
	return bytes.HasPrefix(received, []byte("POST /v1/transactions "))
}

// bufferedConnection reads the input that the product has buffered. It is also a listener that returns itself once.
type bufferedConnection struct {
	*connection
	isAccepted bool
	closed     chan struct{}
}

func (c *bufferedConnection) Read(buffer []byte) (int, error) { return c.Input.Read(buffer) }

func (c *bufferedConnection) Addr() net.Addr { return c.LocalAddr() }

func (c *bufferedConnection) Accept() (net.Conn, error) {
	if c.isAccepted {
		<-c.closed
		return nil, net.ErrClosed
	}
	c.isAccepted = true
	return c, nil
}

func (s *Server) serveWithFastHTTP(c *connection) {
	server := fasthttp.Server{ReadTimeout: s.limits.transferTimeout, WriteTimeout: s.limits.transferTimeout, IdleTimeout: s.limits.idleTimeout}
	server.Handler = func(ctx *fasthttp.RequestCtx) {
		e := acquireExchange(c)
		defer e.releaseExchange()
		e.call.SetTask(c.Task)
		s.executeTransaction(e, ctx.Request.Header.Peek("Authorization"), ctx.PostBody())
		ctx.SetStatusCode(e.response.StatusCode)
		ctx.SetContentType(jsonContentType)
		ctx.SetBody(e.output.Buf)
	}
	_ = server.ServeConn(&bufferedConnection{connection: c}) // The client sees the failure.
}

func (s *Server) serveWithNetHTTP(c *connection) {
	c.Share()
	listener := &bufferedConnection{connection: c, closed: make(chan struct{})}
	server := http.Server{ReadTimeout: s.limits.transferTimeout, WriteTimeout: s.limits.transferTimeout, IdleTimeout: s.limits.idleTimeout}
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			close(listener.closed)
		}
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		e := acquireExchange(c)
		defer e.releaseExchange()
		e.body = slices.Grow(e.body, int(request.ContentLength))[:request.ContentLength]
		_, _ = io.ReadFull(request.Body, e.body) // A truncated body fails to decode.
		s.executeTransaction(e, []byte(request.Header.Get("Authorization")), e.body)
		writer.Header().Set("Content-Type", jsonContentType)
		writer.WriteHeader(e.response.StatusCode)
		_, _ = writer.Write(e.output.Buf) // net/http closes the connection after a failed write.
	})
	_ = server.Serve(listener) // It returns once the connection has closed.
}

// executeTransaction uses the product's decoder, service and encoder, so that only the HTTP server differs.
func (s *Server) executeTransaction(e *exchange, authorization, body []byte) {
	e.startCall()
	e.call.RestartTimeout(defaultTimeout)
	e.call.Credentials[0] = access.Credential{TokenSHA256: e.connection.token.computeHash(bytes.TrimPrefix(authorization, []byte("Bearer ")))}
	request, failure := e.decoder.decodeTransaction(body)
	if failure == nil {
		failure = s.service.Authorize(e.call, service.OperationWrite)
	}
	if failure == nil {
		e.connection.MarkAuthenticated()
		failure = s.submitRequest(e, request)
	}
	if failure != nil {
		e.setError(failure, true)
	}
}
