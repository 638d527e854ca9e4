package httpapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
)

// serveBothServers serves listener with net/http, which executes plain
// transactions itself. It proxies every other request, such as the preload and
// the final scan of a benchmark, to fasthttp on a private loopback port.
func (s *Server) serveBothServers(listener net.Listener) error {
	private, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	// Shutdown closes private. A failure of Serve shows as status 502.
	go func() { _ = s.httpServer.Serve(taskListener{newLimitedListener(private, s), s}) }()

	errorLog := slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug)
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", private.Addr().String()
		},
		Transport: &http.Transport{MaxIdleConnsPerHost: s.admission.GetLimits().ConnectionCount, DisableCompression: true}, ErrorLog: errorLog,
	}
	transactionRoute, _, _ := s.findRoute([]byte(http.MethodPost), []byte("/v1/transactions"))
	server := &s.standardServer
	server.ConnContext = func(_ context.Context, connection net.Conn) context.Context { return getClient(connection) }
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.isPlainTransaction(request) {
			startTime := time.Now()
			transactionRoute.metrics.recordRequest(s.serveTransaction(writer, request), time.Since(startTime))
			return
		}
		// A stream outlasts the transfer timeout, and answers while it reads.
		controller := http.NewResponseController(writer)
		_ = errors.Join(controller.EnableFullDuplex(), controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{}))
		proxy.ServeHTTP(writer, request)
	})
	server.ReadTimeout, server.WriteTimeout, server.IdleTimeout = s.limits.transferTimeout, s.limits.transferTimeout+defaultTimeout, s.limits.idleTimeout
	server.MaxHeaderBytes, server.ErrorLog = maxHeaderBytes, errorLog
	if err := server.Serve(listener); s.shutdownContext.Err() == nil {
		return err
	}
	return nil
}

func (s *Server) shutDownBothServers(ctx context.Context) error {
	return errors.Join(s.standardServer.Shutdown(ctx), s.httpServer.ShutdownWithContext(ctx))
}

// isPlainTransaction reports whether request passes every check of dispatchRequest and has no parameters.
func (s *Server) isPlainTransaction(request *http.Request) bool {
	header := request.Header
	return request.Method == http.MethodPost && request.RequestURI == "/v1/transactions" &&
		request.ContentLength > 0 && request.ContentLength <= maxPooledBufferBytes &&
		header.Get("Content-Type") == "application/json" && header["Content-Encoding"] == nil &&
		header["Origin"] == nil && header["Sec-Fetch-Site"] == nil && (!s.loopbackOnly || isLoopbackHost([]byte(request.Host)))
}

// serveTransaction uses the product's pooled buffers, decoder and encoder, so
// that only the HTTP server differs. It returns the status code.
func (s *Server) serveTransaction(writer http.ResponseWriter, request *http.Request) int {
	e := exchangePool.Get().(*exchange)
	e.call.Start(admission.GetClient(request.Context()))
	defer func() { _ = e.Close() }()
	e.call.RestartTimeout(defaultTimeout)
	statusCode := http.StatusOK
	if failure := s.executeTransaction(e, request); failure != nil {
		statusCode = httpStatuses[failure.Code]
		e.output.writeError(failure, true)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Content-Length", strconv.Itoa(len(e.output.Buf)))
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(e.output.Buf) // net/http closes the connection after a failed write.
	return statusCode
}

func (s *Server) executeTransaction(e *exchange, request *http.Request) (failure *service.Error) {
	bodyBytes := int(request.ContentLength)
	if failure := e.call.ReserveMemory(bodyBytes); failure != nil {
		return failure
	}
	e.body = slices.Grow(e.body, bodyBytes)[:bodyBytes]
	if _, err := io.ReadFull(request.Body, e.body); err != nil {
		return e.convertTransferError(err)
	}
	decoded, failure := e.decoder.decodeTransaction(e.body)
	if failure == nil {
		failure = s.service.Authorize(e.call, service.OperationWrite)
	}
	if failure != nil {
		return failure
	}
	result, failure := s.service.SubmitTransaction(e.call, decoded, false)
	if failure == nil {
		e.output.writeStatus(result.ID, transaction.StatusCommitted)
	}
	return failure
}
