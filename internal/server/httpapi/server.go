// Package httpapi serves the client HTTP API that docs/reference/api.md describes. It
// decodes requests, passes them to a service.Service and encodes the results.
package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/usage"
	"hubbard.example/ledgerkv/ledger"
)

// Options configures a Server. All but LoopbackOnly and the functions are required.
type Options struct {
	Service   *service.Service
	Admission *admission.Controller
	// Registry receives the request metrics and is served at /metrics.
	Registry *prometheus.Registry
	Logger   *slog.Logger
	// LoopbackOnly states that the listener is on loopback. The server then
	// refuses any other Host header, which prevents DNS rebinding.
	LoopbackOnly bool
	// IsMemberReady asks another member, and may block. If it is nil, connections are not rebalanced.
	IsMemberReady func(ledger.NodeID) bool
	// GetAdvertisement must not block. If it is nil, clients discover no members.
	GetAdvertisement func() *cluster.Advertisement
}

// Server serves the client API.
type Server struct {
	service          *service.Service
	registry         *prometheus.Registry
	logger           *slog.Logger
	loopbackOnly     bool
	limits           serverLimits
	admission        *admission.Controller
	metrics          *serverMetrics
	refusals         *refusalLog
	rebalancer       *rebalancer
	routes           []*route
	httpServer       *fasthttp.Server
	getLedgerID      func() string
	getAdvertisement func() *cluster.Advertisement
	// shutdownContext is canceled when Shutdown starts.
	shutdownContext context.Context
	startShutdown   context.CancelFunc
}

// NewServer returns a server and registers its metrics.
func NewServer(options Options) *Server {
	return newServerWithLimits(options, defaultLimits)
}

func newServerWithLimits(options Options, limits serverLimits) *Server {
	s := &Server{
		service:      options.Service,
		registry:     options.Registry,
		logger:       options.Logger,
		loopbackOnly: options.LoopbackOnly,
		limits:       limits,
		admission:    options.Admission,

		getAdvertisement: options.GetAdvertisement,
	}
	s.getLedgerID = sync.OnceValue(func() string { return s.service.GetStatus().LedgerID })
	s.rebalancer = newRebalancer(s.service.GetStatus, options.IsMemberReady)
	s.shutdownContext, s.startShutdown = context.WithCancel(context.Background())
	s.httpServer = &fasthttp.Server{
		Handler:       s.handleRequest,
		ExpectHandler: s.handleExpect,
		ErrorHandler:  s.handleProtocolError,
		ConnState:     observeConnectionState,
		// fasthttp logs only errors of single connections, which clients cause.
		Logger: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		// With streaming, MaxRequestBodySize is what fasthttp buffers before it
		// calls the handler. The minimum leaves all buffering to admission.
		StreamRequestBody:            true,
		MaxRequestBodySize:           1,
		DisablePreParseMultipartForm: true,
		ReadBufferSize:               maxHeaderBytes,
		WriteBufferSize:              2 << 10,
		ReadTimeout:                  limits.transferTimeout,
		WriteTimeout:                 limits.transferTimeout,
		IdleTimeout:                  limits.idleTimeout,
		CloseOnShutdown:              true,
		NoDefaultServerHeader:        true,
		SecureErrorLogMessage:        true,
	}
	s.metrics, s.refusals = newServerMetrics(s), newRefusalLog(s.logger, s.registry)
	s.routes = newRoutes(s.metrics)
	return s
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	limited := newLimitedListener(listener, s)
	// fasthttp ignores a Shutdown that precedes its Serve.
	stop := context.AfterFunc(s.shutdownContext, func() { _ = limited.Close() })
	defer stop()
	if err := s.httpServer.Serve(taskListener{limited, s}); err != nil {
		_ = limited.Close()
		return fmt.Errorf("serve clients on %s: %w", listener.Addr(), err)
	}
	return nil
}

// Shutdown closes the listeners and idle connections, and waits until every
// request in flight has its response or ctx is done. The Backend must keep
// working until then.
func (s *Server) Shutdown(ctx context.Context) error {
	s.startShutdown()
	if err := s.httpServer.ShutdownWithContext(ctx); err != nil {
		return fmt.Errorf("drain client connections: %w", err)
	}
	return nil
}

func (s *Server) handleRequest(ctx *fasthttp.RequestCtx) {
	if !getSocket(ctx.Conn()).headers.admitHeader(&ctx.Request.Header) {
		s.handleProtocolError(ctx, errTooManyLargeHeaders)
		return
	}
	e := s.acquireExchange(ctx)
	failure := s.dispatchRequest(e)
	metrics, isWrite := s.metrics.unmatched, !ctx.IsGet() && !ctx.IsHead() && !ctx.IsOptions()
	if e.route != nil {
		metrics, isWrite = e.route.metrics, e.route.isWrite
	}
	if failure != nil {
		e.setError(failure, isWrite)
	} else if s.rebalancer.shouldCloseConnection(ctx.ConnID(), ctx.ConnTime(), e.call.Trace.StartedAt) {
		e.closeAfterResponse()
	}
	s.recordUsage(e, failure)
	e.finishResponse()
	s.setResponseDeadline(ctx)
	metrics.recordRequest(ctx.Response.StatusCode(), e.call.Trace.GetElapsed())
	if ctx.Response.IsBodyStream() && !ctx.Request.Header.IsHTTP11() {
		s.sendCloseDelimited(ctx)
	}
}

// setResponseDeadline also makes fasthttp flush the response before it reads the next pipelined request, and then clear
// the deadline. Otherwise the response waits for that request, and a later "100 Continue" meets an expired deadline.
func (s *Server) setResponseDeadline(ctx *fasthttp.RequestCtx) {
	_ = ctx.SetWriteDeadline(time.Now().Add(s.limits.transferTimeout)) // The write reports a closed connection.
}

func (s *Server) dispatchRequest(e *exchange) (failure *service.Error) {
	defer s.recoverPanic(func() { failure = service.ErrInternal })

	// Path would be normalized and decoded, which changes keys such as a//b and a%2Fb.
	header, path := &e.Request.Header, e.URI().PathOriginal()
	var allowedMethods []string
	e.route, e.argument, allowedMethods = s.findRoute(header.Method(), path)
	if failure := checkBodyFraming(header, e.route); failure != nil {
		e.closeAfterResponse()
		return failure
	}
	if failure := s.checkOrigin(header); failure != nil {
		return failure
	}
	if failure := s.checkLedgerID(e); failure != nil {
		return failure
	}
	switch {
	case len(allowedMethods) > 0:
		e.Response.Header.Set(fasthttp.HeaderAllow, strings.Join(allowedMethods, ", "))
		return service.NewError(service.CodeMethodNotAllowed, "method is %.40q, expected one of %v", header.Method(), allowedMethods)
	case e.route == nil:
		return service.NewError(service.CodeNotFound, "no endpoint has the path %.40q", path)
	case bytes.IndexByte(header.RequestURI(), '#') >= 0:
		return service.NewError(service.CodeInvalidRequest, "the request target contains #, which must be written %%23").SetPart(service.PartQuery)
	}
	if failure := checkBodyHeaders(header, e.route); failure != nil {
		return failure
	}
	if e.query, failure = parseQuery(e.URI().QueryString(), e.route.parameters); failure != nil {
		return failure.SetPart(service.PartQuery)
	}
	e.selectScheduler()
	failure = s.runHandler(e)
	// A client asks for its principal's name with the value "?", and that answer is no refusal of access.
	if failure != nil && (failure.Principal == nil || string(e.Request.Header.Peek(headerPrincipal)) != "?") {
		s.refusals.recordFailure(failure, e.Conn(), e.route.pattern)
	}
	return failure
}

// runHandler calls the route's handler, and withholds a response that the service did not authorize.
func (s *Server) runHandler(e *exchange) *service.Error {
	e.call.RestartTimeout(e.query.timeout)
	e.call.CredentialFailure = e.readCredentials(s.service)
	failure := e.confirmCertificateRefusal(s.service, s.service.Authorize(e.call, e.route.operation))
	if e.call.GetPrincipal() != nil {
		e.markAuthenticated()
		s.advertiseMembers(e)
		failure = cmp.Or(e.applyRequestScope(s.service), failure)
	}
	if e.call.Trace.EndStage(usage.StageAuthorize); failure == nil && e.route.pattern != streamPattern {
		failure = s.service.ApplyRateLimit(e.call, min(max(e.Request.Header.ContentLength(), 0), e.route.maxBodyBytes))
	}
	if failure != nil {
		return failure
	}
	if failure = e.route.handle(s, e); failure == nil {
		e.call.AssertKeysAuthorized()
	}
	if e.route.isWrite || e.Response.IsBodyStream() {
		return failure
	}
	if refusal := cmp.Or(s.service.ConfirmPrincipalsRecent(e.call, failure, e.query.timeout), s.service.ConfirmAuthorization(e.call), e.confirmCertificate()); refusal != nil {
		e.Response.Header.Del("ETag")
		return refusal
	}
	return failure
}

// handleExpect answers "Expect: 100-continue", so that a client need not send an oversized body.
func (s *Server) handleExpect(ctx *fasthttp.RequestCtx) int {
	route, _, _ := s.findRoute(ctx.Method(), ctx.URI().PathOriginal())
	if route == nil || !route.isBodyTooLarge(&ctx.Request.Header) {
		if !getSocket(ctx.Conn()).headers.admitHeader(&ctx.Request.Header) {
			s.handleProtocolError(ctx, errTooManyLargeHeaders)
			return ctx.Response.StatusCode()
		}
		s.setResponseDeadline(ctx)
		return http.StatusContinue
	}
	s.handleRequest(ctx) // It fails in checkBodyHeaders at the latest.
	return ctx.Response.StatusCode()
}

// handleProtocolError answers a request that fasthttp could not receive or
// parse. It may have been a write, so the body has an outcome.
func (s *Server) handleProtocolError(ctx *fasthttp.RequestCtx, err error) {
	e := s.acquireExchange(ctx)
	e.setError(e.convertTransferError(err), true)
	e.closeAfterResponse()
	e.finishResponse()
	freeHeader(&ctx.Request) // The client may never read the response.
	s.setResponseDeadline(ctx)
	s.metrics.unmatched.countRequest(ctx.Response.StatusCode())
}

// recoverPanic must be deferred. It logs a panic and then calls onPanic.
func (s *Server) recoverPanic(onPanic func()) {
	if value := recover(); value != nil {
		s.logger.Error("request handler panicked", "panic", fmt.Sprint(value), "stack", string(debug.Stack()))
		onPanic()
	}
}
