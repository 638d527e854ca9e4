//go:build process

package tests

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
)

// faultyGateway is a reverse proxy in front of one plain HTTP node at a time.
type faultyGateway struct {
	url          string
	upstream     atomic.Pointer[string]
	requestCount atomic.Int64
	// maxBodyBytes, unless 0, is the limit beyond which a request gets 413.
	maxBodyBytes atomic.Int64
	// dropsWriteResponses lets the node execute each write, and then closes the client's connection.
	dropsWriteResponses atomic.Bool
	droppedCount        atomic.Int64
}

func startGateway(t *testing.T, upstream string) *faultyGateway {
	g := &faultyGateway{}
	g.upstream.Store(&upstream)
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host, _ = strings.Cut(*g.upstream.Load(), "://")
			g.requestCount.Add(1)
		},
		ErrorLog:     log.New(io.Discard, "", 0),
		Transport:    &http.Transport{},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch maxBodyBytes := g.maxBodyBytes.Load(); {
		case maxBodyBytes > 0 && request.ContentLength > maxBodyBytes:
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
		case request.Method == http.MethodPost && g.dropsWriteResponses.Load():
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			g.droppedCount.Add(1)
			panic(http.ErrAbortHandler)
		default:
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	g.url = server.URL
	return g
}

// crashAfterFirstBatch kills the client once the cluster has executed a batch whose outcomes the client lacks.
func (g *faultyGateway) crashAfterFirstBatch(d *driverProcess) {
	g.dropsWriteResponses.Store(true)
	d.sendCommand(flushCommand)
	waitUntil(newContext(d.t), d.t, "a response is dropped", func() bool { return g.droppedCount.Load() > 0 })
	d.killProcess()
	g.dropsWriteResponses.Store(false)
}
