// Package httpapi serves the client HTTP API that docs/reference/api.md describes. It
// decodes requests, passes them to a service.Service and encodes the results.
package httpapi

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/clientport"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// Options configures a Server. All but Identity, LoopbackOnly and the functions are required.
type Options struct {
	Service   *service.Service
	Admission *admission.Controller
	// Registry receives the request metrics and is served at /metrics.
	Registry *prometheus.Registry
	Logger   *slog.Logger
	// Identity enables TLS, unless it is nil.
	Identity *pki.Identity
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
	port             *clientport.Port
	identity         *pki.Identity
	getLedgerID      func() string
	getAdvertisement func() *cluster.Advertisement
	// shutdownContext is canceled when Shutdown starts.
	shutdownContext context.Context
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
		identity:     options.Identity,
		admission:    options.Admission,

		getAdvertisement: options.GetAdvertisement,
	}
	s.getLedgerID = sync.OnceValue(func() string { return s.service.GetStatus().LedgerID })
	s.rebalancer = newRebalancer(s.service.GetStatus, options.IsMemberReady)
	s.port = clientport.New(clientport.Options{
		Admission: s.admission, Logger: s.logger, Identity: s.identity, TLSLimits: limits.tls,
		ServeConnection: s.serveConnection, RefusePlaintext: refusePlaintext,
	})
	s.shutdownContext = s.port.GetShutdownContext()
	s.metrics, s.refusals = newServerMetrics(s), newRefusalLog(s.logger, s.registry)
	s.routes = newRoutes(s.metrics)
	return s
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	if err := s.port.Serve(listener); err != nil {
		return fmt.Errorf("serve clients on %s: %w", listener.Addr(), err)
	}
	return nil
}

// Shutdown closes the listeners and idle connections, and waits until every
// request in flight has its response or ctx is done. The Backend must keep
// working until then.
func (s *Server) Shutdown(ctx context.Context) error {
	if err := s.port.Shutdown(ctx); err != nil {
		return fmt.Errorf("drain client connections: %w", err)
	}
	return nil
}

// recoverPanic must be deferred. It logs a panic and then calls onPanic.
func (s *Server) recoverPanic(onPanic func()) {
	if value := recover(); value != nil {
		s.logger.Error("request handler panicked", "panic", fmt.Sprint(value), "stack", string(debug.Stack()))
		onPanic()
	}
}
