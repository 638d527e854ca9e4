//go:build process

package tests

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

const (
	matrixNodeCount = 5
	// matrixOutageContactCount exceeds the failures after which a call gives up on unsuitable endpoints.
	matrixOutageContactCount = 12
)

type operationKind string

const (
	kindWrite        operationKind = "write"
	kindRead         operationKind = "read"
	kindNewRead      operationKind = "read with a new option"
	kindNewWatch     operationKind = "new watch"
	kindStartedWatch operationKind = "started watch"
	kindSender       operationKind = "sender"
)

var everyOperationKind = []operationKind{kindWrite, kindRead, kindNewRead, kindNewWatch, kindStartedWatch, kindSender}

// matrixFault is a row of the table of actions in docs/internals/clients.md.
type matrixFault struct {
	name string
	// kinds are the operations that must continue. With expectedCode, they must fail instead.
	kinds        []operationKind
	expectedCode string
	// isOutage affects every node for matrixOutageContactCount contacts. Otherwise the first two nodes have the fault for good.
	isOutage bool
	// One of these three is set.
	isPaused    bool
	isUntrusted bool
	respond     http.HandlerFunc
}

func formatMockError(code string) string {
	return fmt.Sprintf(`{"error":{"code":%q,"message":"unknown query parameter or field"},"outcome":"not_submitted"}`, code)
}

func newErrorHandler(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // A truncated request has no reader for its response.
		// The status 400 stands for release 0.2.0, which serves a probe, and puts the error of a stream in its first line.
		switch {
		case status == http.StatusBadRequest && request.URL.Path == "/healthz":
			serveHealthyRequest(writer, request)
		case status == http.StatusBadRequest && request.URL.Path == "/v1/transactions/stream":
			fmt.Fprintln(writer, body)
		default:
			http.Error(writer, body, status)
		}
	}
}

func newErrorEventHandler(code string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, "event: progress\ndata: {\"transaction_id\":%q}\n\nevent: error\ndata: %s\n\n", request.URL.Query().Get("after"), formatMockError(code))
	}
}

var matrixFaults = []matrixFault{
	{name: "paused", kinds: everyOperationKind, isPaused: true},
	{name: "untrusted", kinds: everyOperationKind, isUntrusted: true},
	{name: "reset", kinds: everyOperationKind, respond: func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }},
	{name: "unavailable", kinds: everyOperationKind, respond: newErrorHandler(http.StatusServiceUnavailable, formatMockError("unavailable"))},
	{name: "wrong ledger", kinds: everyOperationKind, respond: newErrorHandler(http.StatusMisdirectedRequest, formatMockError("wrong_ledger"))},
	{name: "old release", kinds: []operationKind{kindWrite, kindNewRead, kindSender}, respond: newErrorHandler(http.StatusBadRequest, formatMockError("invalid_request"))},
	{name: "transient error event", kinds: []operationKind{kindNewWatch, kindStartedWatch}, respond: newErrorEventHandler("internal")},
	{name: "final error event", kinds: []operationKind{kindStartedWatch}, isOutage: true, expectedCode: "permission_denied", respond: newErrorEventHandler("permission_denied")},
	{name: "captive portal", kinds: []operationKind{kindStartedWatch, kindSender}, isOutage: true, isUntrusted: true},
	{name: "gateway page", kinds: []operationKind{kindStartedWatch, kindSender}, isOutage: true, respond: newErrorHandler(http.StatusNotFound, "<html>no route</html>")},
}

// matrixCluster is a set of mock nodes, which are healthy until startFault.
type matrixCluster struct {
	fault        matrixFault
	servers      []*httptest.Server
	isStarted    atomic.Bool
	contactCount atomic.Int64
}

func (c *matrixCluster) recordContact(nodeIndex int) (isFaulty bool) {
	if c.fault.isOutage {
		return c.isStarted.Load() && c.contactCount.Add(1) <= matrixOutageContactCount
	}
	return c.isStarted.Load() && nodeIndex < matrixNodeCount/2
}

// startFault closes the connections only if the operation would not meet the fault otherwise, since a client avoids a node that has closed one.
func (c *matrixCluster) startFault(kind operationKind) {
	c.isStarted.Store(true)
	for _, server := range c.servers {
		if c.fault.isUntrusted || kind == kindStartedWatch && !c.fault.isPaused {
			server.CloseClientConnections()
		}
	}
}

func serveHealthyRequest(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // A truncated request has no reader for its response.
	switch request.URL.Path {
	case "/v1/transactions", "/v1/transactions/stream":
		fmt.Fprint(writer, strings.Repeat(mockCommitBody+"\n", bytes.Count(body, []byte("request_number"))))
	case "/v1/watch":
		version, _ := strconv.Atoi(strings.TrimPrefix(request.URL.Query().Get("after"), "2.")) // The test has chosen it.
		fmt.Fprintf(writer, "event: progress\ndata: {\"transaction_id\":\"2.%d\"}\n\n", version)
		fmt.Fprint(writer, strings.Replace(mockEvent, "2.2", fmt.Sprint("2.", version+1), 1))
		_ = http.NewResponseController(writer).Flush() // The context reports a disconnect.
		<-request.Context().Done()
	default:
		const item = `"key":"key","value":"value","transaction_id":"2.2"`
		fmt.Fprint(writer, `{`+item+`,"items":[{`+item+`}],"read_at":"2.2"}`)
	}
}

func createUntrustedConfig(t *testing.T) *tls.Config {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	template.Subject.CommonName = "portal"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
}

func startMatrixCluster(t *testing.T, fault matrixFault) *matrixCluster {
	c, untrustedConfig := &matrixCluster{fault: fault}, createUntrustedConfig(t)
	for nodeIndex := range matrixNodeCount {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case fault.isUntrusted || !c.recordContact(nodeIndex):
				serveHealthyRequest(writer, request)
			case fault.isPaused:
				<-t.Context().Done()
			default:
				fault.respond(writer, request)
			}
		}))
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.TLS = &tls.Config{SessionTicketsDisabled: true, GetConfigForClient: func(*tls.ClientHelloInfo) (config *tls.Config, err error) {
			if fault.isUntrusted && c.recordContact(nodeIndex) {
				config = untrustedConfig
			} else if fault.isPaused && c.recordContact(nodeIndex) {
				<-t.Context().Done()
			}
			return config, nil
		}}
		server.StartTLS()
		t.Cleanup(server.Close)
		c.servers = append(c.servers, server)
	}
	return c
}

// writeServerCredentials names the servers as the endpoints, of which the first is preferred.
func writeServerCredentials(t *testing.T, servers ...*httptest.Server) conformance.Configuration {
	files := map[string]string{"ledger_id": mockLedgerID, "token": "mock", "ca.crt": string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: servers[0].Certificate().Raw}))}
	for _, server := range servers {
		files["endpoints"] += server.URL + "\n"
	}
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return conformance.Configuration{Credentials: directory, PreferredEndpoint: servers[0].URL}
}

func runMatrixCell(ctx context.Context, t *testing.T, program []string, fault matrixFault, kind operationKind, sizeBytes int) {
	c := startMatrixCluster(t, fault)
	configuration := writeServerCredentials(t, c.servers...)
	if fault.isPaused {
		// As with the defaults, a call cannot wait for two attempt timeouts.
		configuration.AttemptTimeoutSeconds, configuration.TimeoutSeconds = 10, 19
	}
	d := startDriver(ctx, t, program, configuration)
	for range 5 { // The hedge delay then reflects no start of a process.
		d.putValue("key", nil)
	}
	entry := newPutEntry("key", bytes.Repeat([]byte{'v'}, sizeBytes))
	command := map[operationKind]conformance.Command{
		kindWrite:        newCommit(entry),
		kindRead:         {Operation: conformance.Get, Key: "key"},
		kindNewRead:      {Operation: conformance.Scan, Scan: conformance.ScanOptions{Reverse: true}},
		kindNewWatch:     {Operation: conformance.Watch, Position: "2.1", Number: 1},
		kindStartedWatch: {Operation: conformance.Watch, Position: "2.1", Number: 2},
		kindSender:       {Operation: conformance.StartSender},
	}[kind]
	switch kind {
	case kindStartedWatch:
		d.sendCommand(command)
		require.Equal(t, "2.2", d.readMessage().TransactionID)
		c.startFault(kind)
		message := d.readMessage()
		require.Equal(t, cmp.Or(fault.expectedCode, "2.3"), cmp.Or(message.Code, message.TransactionID), "the watch after the fault: %s", message.Error)
	case kindSender:
		d.openOutbox(t.TempDir())
		d.appendEntries(entry, entry)
		c.startFault(kind)
		d.sendCommand(command)
		for resultCount := 0; resultCount < 2; {
			message := d.readMessage()
			require.Empty(t, message.Code, message.Error)
			if !message.Done {
				resultCount++
			}
		}
	default:
		c.startFault(kind)
		messages, completion := d.tryCommand(command)
		require.Empty(t, completion.Error, "the call beside a healthy majority")
		require.Len(t, messages, 1)
		require.Equal(t, "2.2", messages[0].TransactionID)
	}
}

func TestConformanceOfTheFaultMatrix(t *testing.T) {
	runWithEachClient(t, func(_ context.Context, t *testing.T, program []string) {
		for _, fault := range matrixFaults {
			for _, kind := range fault.kinds {
				sizes := []int{1}
				if kind == kindWrite || kind == kindSender && fault.isPaused {
					// The last size exceeds the buffers of a socket.
					sizes = []int{1, 150_000, 4_000_000}
				}
				for _, sizeBytes := range sizes {
					if kind != kindSender || hasOutbox(t) {
						t.Run(fmt.Sprintf("%s/%s/%d", fault.name, kind, sizeBytes), func(t *testing.T) {
							t.Parallel()
							runMatrixCell(newContext(t), t, program, fault, kind, sizeBytes)
						})
					}
				}
			}
		}
	})
}

func TestConformanceOfAWatchWithATLSRecordThatOutlastsItsSilenceLimit(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		var requestCount atomic.Int64
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) > 5 {
				http.Error(writer, formatMockError("permission_denied"), http.StatusForbidden)
				return
			}
			fmt.Fprint(writer, "event: progress\ndata: {\"transaction_id\":\"2.1\"}\n\n")
			_ = http.NewResponseController(writer).Flush() // The client reconnects after a disconnect.
			fmt.Fprint(writer, strings.Replace(mockEvent, `"value"}`, `"`+strings.Repeat("v", 14<<10)+`"}`, 1))
		}))
		server.Listener, server.TLS = slowRecordListener{server.Listener, 4 * time.Second}, &tls.Config{DynamicRecordSizingDisabled: true}
		server.StartTLS()
		t.Cleanup(server.Close)
		d := startDriver(ctx, t, program, writeServerCredentials(t, server))
		_, completion := d.tryCommand(conformance.Command{Operation: conformance.Watch, Position: "2.1", Number: 1})
		require.Empty(t, completion.Error, "the watch on a slow link")
	})
}
