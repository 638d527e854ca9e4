package httpapi

import (
	"io"
	"net"
	"net/http"
	"time"

	"hubbard.example/ledgerkv/internal/server/clientport"
	"hubbard.example/ledgerkv/internal/server/http1"
	"hubbard.example/ledgerkv/internal/server/service"
)

// maxDrainedBodyBytes is the largest unread body that leaves its connection reusable.
const maxDrainedBodyBytes = 64 << 10

// connection is a client's connection, with what its earlier requests have proved. Its requests use it one at a time.
//
// The deadline calls in this file fail only on a closed connection, which the next read or write reports.
type connection struct {
	*clientport.Connection
	// certificate is nil until a request has used it.
	certificate *clientCertificate
	token       hashedToken
	cache       service.ConnectionCache
}

// serveConnection answers requests in order. Each response is sent before the next request is read.
func (s *Server) serveConnection(accepted *clientport.Connection) {
	c := &connection{Connection: accepted}
	err := c.WaitForRequest(s.limits.transferTimeout)
	if isTimeout(err) {
		_ = c.SetWriteDeadline(time.Now().Add(s.limits.transferTimeout))
		refuseConnection(c, convertTransferError(err), true)
		c.DiscardInput()
	}
	for ; err == nil; err = c.WaitForRequest(s.limits.idleTimeout) {
		e := acquireExchange(c)
		err := s.serveRequest(e)
		isLast, hasUnreadInput, unreadBytes := e.response.IsLast, e.hasUnreadInput, e.request.Body.CountUnreadBytes()
		isAcceptedWrite := e.call.GetPrincipal() != nil && !e.isGetOrHead() && e.response.StatusCode == http.StatusOK
		e.releaseExchange()
		if hasUnreadInput {
			c.DiscardInput()
		}
		if err != nil || isLast {
			return
		}
		if _, err := c.Input.Discard(unreadBytes); err != nil {
			return
		}
		if !isAcceptedWrite {
			c.YieldPeriodically()
		}
	}
}

// serveRequest reads one request and answers it. It returns an error if the response was not sent completely.
func (s *Server) serveRequest(e *exchange) error {
	_ = e.connection.SetReadDeadline(time.Now().Add(s.limits.transferTimeout))
	err := e.request.ReadHead(e.connection.Input)
	if e.startCall(); err != nil {
		// It may have been a write, so the body has an outcome.
		e.setError(convertTransferError(err), true)
		e.closeAfterResponse()
		s.metrics.unmatched.countRequest(e.response.StatusCode)
	} else {
		s.handleRequest(e)
	}
	_ = e.connection.SetWriteDeadline(e.call.Trace.GetTime().Add(s.limits.transferTimeout))
	if e.call.GetPrincipal() == nil {
		s.paceAnonymousRequest(e)
	}
	if e.bodyStream != nil && e.response.StatusCode == http.StatusOK {
		return s.sendBodyStream(e)
	}
	s.selectLastResponse(e)
	e.retainResponse()
	return e.response.Write(e.connection.Conn, &e.request, e.output.Buf)
}

// paceAnonymousRequest may delay the response to a request for which no principal was found.
func (s *Server) paceAnonymousRequest(e *exchange) {
	if e.response.IsLast {
		return
	}
	bodyBytes := max(e.request.ContentLength, 0)
	if e.request.ContentLength == http1.Chunked {
		bodyBytes = exemptBodyBytes
	}
	hasCredential := func() bool { return s.readCredentials(e) == nil && s.service.HasKnownCredential(e.call) }
	if e.connection.PaceAnonymousRequest(bodyBytes, hasCredential) {
		deadline := time.Now().Add(s.limits.transferTimeout)
		_ = e.connection.SetReadDeadline(deadline)
		_ = e.connection.SetWriteDeadline(deadline)
	}
}

// selectLastResponse decides whether the connection ends after the response.
func (s *Server) selectLastResponse(e *exchange) {
	e.response.IsLast = e.response.IsLast || e.request.IsLast || e.connection.Client.ShouldClose() || s.shutdownContext.Err() != nil
	// A client that still expects "100 Continue" may or may not send its body.
	unreadBytes := e.request.Body.CountUnreadBytes()
	if unreadBytes != 0 && (e.response.IsLast || e.request.ExpectsContinue || unreadBytes == http1.Chunked || unreadBytes > maxDrainedBodyBytes) {
		e.closeAfterResponse()
	}
}

// requestBody answers "Expect: 100-continue". It follows the checks of the headers, so that a client need not send a body in vain.
func (s *Server) requestBody(e *exchange) {
	if e.request.ExpectsContinue {
		e.request.ExpectsContinue = false
		_ = e.connection.SetWriteDeadline(time.Now().Add(s.limits.transferTimeout))
		_ = http1.WriteContinue(e.connection.Conn) // The read of the body reports a broken connection.
	}
}

// sendBodyStream omits the end of the body after a failure, so that the client sees it as truncated.
func (s *Server) sendBodyStream(e *exchange) (err error) {
	defer s.recoverPanic(func() { err = io.ErrClosedPipe })
	output := e.response.StartStream(e.connection.Conn, &e.request)
	if e.request.Method != http.MethodHead {
		if _, err := e.bodyStream.WriteTo(output); err != nil {
			return err
		}
	}
	return output.Close()
}

// refusePlaintext answers a client that speaks HTTP to a port with TLS.
func refusePlaintext(socket net.Conn) {
	refuseConnection(socket, service.NewError(service.CodeInvalidRequest, "this port requires TLS; use an https:// URL").SetPart(service.PartHTTP), false)
}

// refuseConnection sends failure to a client from which no request has been read.
func refuseConnection(output io.Writer, failure *service.Error, hasOutcome bool) {
	var body encoder
	body.writeError(failure, hasOutcome)
	response := http1.Response{StatusCode: httpStatuses[failure.Code], ContentType: jsonContentType, IsLast: true}
	response.AddField(headerContentTypeOptions, "nosniff")
	_ = response.Write(output, new(http1.Request), body.Buf) // The connection is closed next.
}
