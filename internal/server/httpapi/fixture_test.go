package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

const testTimeout = 30 * time.Second

// memoryBackend is a single-node store in term 2. Its first write is 2.2.
type memoryBackend struct {
	// getOverride, if set, returns the result code of a request; 0 executes it.
	getOverride func(request transaction.Request) transaction.ResultCode
	// beforeRead, if set, is called in each GetItems.
	beforeRead func()
	readError  error
	status     cluster.Status
	note       []byte

	mutex           sync.Mutex
	items           map[string]transaction.Item
	version         ledger.Version
	writtenKeys     []string
	lastClientID    string
	lastNumber      uint64
	lastDeadline    time.Time
	lastConsistency service.Consistency
	maxGroupCount   int
	maxGroupBytes   int
}

func (b *memoryBackend) SubmitRequests(ctx context.Context, requests []transaction.Request, results []transaction.Result, waitAccepted bool) {
	groupBytes := 0
	var overrideCode transaction.ResultCode
	for index, request := range requests {
		groupBytes += len(request.AppendContent(nil))
		// A request that is not submitted or not decided determines the rest of its group.
		if b.getOverride != nil && overrideCode < transaction.Overloaded {
			overrideCode = b.getOverride(request)
		}
		if overrideCode != 0 {
			results[index] = transaction.Result{Code: overrideCode}
		} else {
			results[index] = b.executeRequest(request, waitAccepted)
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastDeadline, _ = ctx.Deadline()
	b.maxGroupCount, b.maxGroupBytes = max(b.maxGroupCount, len(requests)), max(b.maxGroupBytes, groupBytes)
}

func (b *memoryBackend) executeRequest(request transaction.Request, waitAccepted bool) transaction.Result {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastClientID, b.lastNumber = string(request.ClientID), request.Number
	for index, condition := range request.Conditions {
		item, exists := b.items[string(condition.Key)]
		holds := map[transaction.ConditionKind]bool{
			transaction.ValueEquals: exists && bytes.Equal(item.Value, condition.Value),
			transaction.IDEquals:    exists && item.ID == condition.ID,
			transaction.KeyExists:   exists,
			transaction.KeyAbsent:   !exists,
		}
		if !holds[condition.Kind] {
			return transaction.Result{Code: transaction.ConditionFailed, ConditionIndex: uint32(index)}
		}
	}
	b.version++
	for _, write := range request.Writes {
		key := string(write.Key)
		b.writtenKeys = append(b.writtenKeys, key)
		b.items[key] = transaction.Item{Key: []byte(key), Value: bytes.Clone(write.Value), ID: b.getLastID()}
		if write.Delete {
			delete(b.items, key)
		}
	}
	if waitAccepted {
		return transaction.Result{Code: transaction.Accepted, ID: b.getLastID()}
	}
	return transaction.Result{Code: transaction.Committed, ID: b.getLastID()}
}

func (b *memoryBackend) getLastID() ledger.TransactionID {
	return ledger.TransactionID{Term: 2, Version: b.version}
}

func (b *memoryBackend) GetItems(_ context.Context, keys [][]byte, maxBytes int, consistency service.Consistency) (transaction.Page, error) {
	if b.beforeRead != nil {
		b.beforeRead()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buildPage(keys, len(keys), maxBytes, consistency)
}

func (b *memoryBackend) ScanItems(_ context.Context, scan transaction.ScanRange, consistency service.Consistency) (transaction.Page, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(b.items)) {
		if strings.HasPrefix(key, string(scan.Prefix)) && key > string(scan.StartAfter) {
			keys = append(keys, []byte(key))
		}
	}
	return b.buildPage(keys, scan.Limit, scan.MaxBytes, consistency)
}

func (b *memoryBackend) buildPage(keys [][]byte, limit, maxBytes int, consistency service.Consistency) (transaction.Page, error) {
	b.lastConsistency = consistency
	page := transaction.Page{ReadAt: b.getLastID()}
	for _, key := range keys {
		if item, exists := b.items[string(key)]; exists {
			if page.HasMore = len(page.Items) == limit || maxBytes <= 0; page.HasMore {
				break
			}
			page.Items = append(page.Items, item)
			maxBytes -= len(item.Key) + len(item.Value)
		}
	}
	return page, b.readError
}

func (b *memoryBackend) GetTransactionStatus(_ context.Context, id ledger.TransactionID) (transaction.Status, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if id.Version <= b.version {
		return transaction.StatusCommitted, b.readError
	}
	return transaction.StatusUnknown, b.readError
}

func (b *memoryBackend) GetCheckpoint(context.Context) (ledger.Checkpoint, []byte, error) {
	return ledger.Checkpoint{Version: 7, Root: ledger.Hash{0xab}}, b.note, b.readError
}

func (b *memoryBackend) GetStatus() cluster.Status { return b.status }

// inspectState calls inspect with the backend locked.
func (b *memoryBackend) inspectState(inspect func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	inspect()
}

func (b *memoryBackend) getWrittenKeys() (keys []string) {
	b.inspectState(func() { keys = slices.Clone(b.writtenKeys) })
	return keys
}

// fixture is a server on a free loopback port.
type fixture struct {
	t          testing.TB
	backend    *memoryBackend
	principals *access.Table
	server     *Server
	address    string
	client     *http.Client
}

// startFixture calls each configure function before the server starts.
func startFixture(t testing.TB, configure ...func(*memoryBackend, *testLimits)) *fixture {
	backend, limits := newMemoryBackend(), newTestLimits(t)
	for _, apply := range configure {
		apply(backend, &limits)
	}
	f := startServer(t, service.Options{Backend: backend}, limits)
	f.backend = backend
	return f
}

func newMemoryBackend() *memoryBackend {
	return &memoryBackend{items: map[string]transaction.Item{}, version: 1}
}

func newFixture(t testing.TB, options service.Options, limits testLimits, listener net.Listener, identity *pki.Identity) *fixture {
	options.Logger = slog.New(slog.DiscardHandler)
	server := newServerWithLimits(Options{
		Service: service.New(options), Registry: prometheus.NewRegistry(), Logger: options.Logger, Identity: identity,
		Admission: admission.NewController(limits.Limits, func() int { return 0 }),
	}, limits.serverLimits)
	return &fixture{t: t, server: server, principals: options.Principals, address: listener.Addr().String()}
}

// startServer also checks, at the end of the test, that no resource stays held.
func startServer(t testing.TB, options service.Options, limits testLimits) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := newFixture(t, options, limits, listener, nil)
	f.server.loopbackOnly = true
	f.client = &http.Client{Transport: &http.Transport{}, Timeout: testTimeout}
	serveResult := make(chan error, 1)
	go func() { serveResult <- f.server.Serve(listener) }()
	t.Cleanup(func() {
		f.client.CloseIdleConnections()
		require.NoError(t, f.shutDownServer())
		require.NoError(t, <-serveResult)
		require.Zero(t, f.server.admission.GetReservedBytes())
		for resource := range admission.StoreReads + 1 {
			used, waiterCount := f.server.admission.GetUsage(resource)
			require.Zero(t, used+waiterCount, resource)
		}
	})
	return f
}

func (f *fixture) shutDownServer() error {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	return f.server.Shutdown(ctx)
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, time.Millisecond)
}

type response struct {
	t          testing.TB
	statusCode int
	header     http.Header
	body       string
}

// sendRequest sends headers, given as alternating names and values.
func (f *fixture) sendRequest(method, target, body string, headers ...string) response {
	f.t.Helper()
	request, err := http.NewRequest(method, "http://"+f.address+target, strings.NewReader(body))
	require.NoError(f.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Add(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	httpResponse, err := f.client.Do(request)
	require.NoError(f.t, err)
	defer httpResponse.Body.Close()
	return readResponse(f.t, httpResponse)
}

func (f *fixture) postTransaction(query, body string) response {
	f.t.Helper()
	return f.sendRequest("POST", "/v1/transactions"+query, body, "Content-Type", "application/json")
}

func readResponse(t testing.TB, httpResponse *http.Response) response {
	t.Helper()
	body, err := io.ReadAll(httpResponse.Body)
	require.NoError(t, err)
	require.Equal(t, "nosniff", httpResponse.Header.Get("X-Content-Type-Options"))
	return response{t: t, statusCode: httpResponse.StatusCode, header: httpResponse.Header, body: string(body)}
}

func (r response) requireBody(expectedStatus int, expectedJSON string) {
	r.t.Helper()
	require.Equal(r.t, expectedStatus, r.statusCode, r.body)
	require.Equal(r.t, "application/json", r.header.Get("Content-Type"))
	require.JSONEq(r.t, expectedJSON, r.body)
}

// resultBody is the body of a write's response, or of any error.
type resultBody struct {
	Status  string
	Outcome string
	Error   struct{ Code, Message string }
}

func parseResult(t testing.TB, text string) (body resultBody) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &body), text)
	return body
}

func (r response) requireError(expectedStatus int, expectedCode, expectedOutcome, expectedMessage string) {
	r.t.Helper()
	require.Equal(r.t, expectedStatus, r.statusCode, r.body)
	require.Equal(r.t, "application/json", r.header.Get("Content-Type"))
	body := parseResult(r.t, r.body)
	require.Equal(r.t, expectedCode, body.Error.Code)
	require.Equal(r.t, expectedOutcome, body.Outcome)
	require.Contains(r.t, body.Error.Message, expectedMessage)
	require.Equal(r.t, expectedStatus == 429 || expectedStatus == 503, r.header.Get("Retry-After") != "")
}

// rawClient sends bytes that net/http would not.
type rawClient struct {
	*net.TCPConn
	t      testing.TB
	reader *bufio.Reader
}

func (f *fixture) dialServer() *rawClient {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	return &rawClient{TCPConn: connection.(*net.TCPConn), t: f.t, reader: bufio.NewReader(connection)}
}

func (c *rawClient) sendText(text string) *rawClient {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
	return c
}

func (c *rawClient) sendHeader(methodAndTarget string, headerLines ...string) *rawClient {
	c.t.Helper()
	return c.sendText(strings.Join(append([]string{methodAndTarget + " HTTP/1.1", "Host: localhost"}, headerLines...), "\r\n") + "\r\n\r\n")
}

func (c *rawClient) receiveHeader() *http.Response {
	c.t.Helper()
	httpResponse, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	return httpResponse
}

func (c *rawClient) receiveResponse() response {
	c.t.Helper()
	return readResponse(c.t, c.receiveHeader())
}

func formatPut(key, value string) string {
	return `{"writes":[{"key":"` + key + `","value":"` + value + `"}]}`
}

type testLimits struct {
	serverLimits
	admission.Limits
}

// newTestLimits returns the defaults, except that no client counts as stalled.
func newTestLimits(t testing.TB) testLimits {
	limits, err := admission.ComputeLimits(3<<29, 65_536, 8)
	require.NoError(t, err)
	limits.StallTimeout = time.Hour
	return testLimits{defaultLimits, limits}
}
