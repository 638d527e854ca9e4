package httpapi

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
)

func (f *fixture) waitForWaiters(resource admission.Resource, expectedCount int) {
	f.t.Helper()
	f.waitUntil(func() bool {
		_, waiterCount := f.server.admission.GetUsage(resource)
		return waiterCount == expectedCount
	})
}

// exhaustResource takes all of resource until the returned function is called, or the test ends.
func (f *fixture) exhaustResource(resource admission.Resource) (release func()) {
	client, capacity := f.server.admission.AdmitConnection(nil), f.server.admission.GetLimits().Capacities[resource]
	require.NoError(f.t, client.Acquire(f.t.Context(), resource, capacity))
	release = sync.OnceFunc(func() { client.Release(resource, capacity) })
	f.t.Cleanup(release)
	return release
}

func (f *fixture) sendPut(target, value string) *rawClient {
	client := f.dialServer().sendHeader("PUT /v1/kv/"+target, fmt.Sprint("Content-Length: ", len(value)))
	go func() { _, _ = io.WriteString(client, value) }() // The server reads it once it has the memory.
	return client
}

func TestLargeRequestsWaitForMemoryAndSmallOnesPass(t *testing.T) {
	t.Parallel()
	f, value := startFixture(t), strings.Repeat("v", maxValueBytes)
	require.Equal(t, 200, f.sendRequest("PUT", "/v1/kv/large", value).statusCode)
	release := f.exhaustResource(admission.LargeMemory)
	// A declared length alone reserves nothing.
	f.dialServer().sendHeader("PUT /v1/kv/idle", "Content-Length: 1000000").sendText("v")

	f.sendPut("other?timeout=20ms", value).receiveResponse().requireError(429, "overloaded", "not_submitted", "large_memory")
	f.sendRequest("GET", "/v1/kv/large?timeout=20ms", "").requireError(429, "overloaded", "", "large_memory")
	f.sendRequest("GET", "/v1/kv?timeout=20ms", "").requireError(429, "overloaded", "", "large_memory")
	body := formatPut("a", "") + "\n" + formatPut("b", value) + "\n" + formatPut("c", "")
	require.Equal(t, []string{"committed", "overloaded/not_submitted", "unavailable/not_submitted"},
		summarizeResults(t, f.sendRequest("POST", streamPath+"?timeout=20ms", body).body))
	require.Equal(t, []string{"large", "a"}, f.backend.getWrittenKeys())

	writer, reader := f.sendPut("later?timeout=1m", value), f.dialServer().sendHeader("GET /v1/kv/large?timeout=1m")
	f.waitForWaiters(admission.LargeMemory, 2)
	releaseWorkers := f.exhaustResource(admission.Workers)
	f.exhaustResource(admission.SmallMemory)
	require.Equal(t, 200, f.sendRequest("PUT", "/v1/kv/small", "v").statusCode)
	require.Equal(t, 200, f.sendRequest("GET", "/v1/kv/small", "").statusCode)
	releaseWorkers()
	release()
	require.Equal(t, 200, writer.receiveResponse().statusCode)
	require.True(t, strings.Contains(reader.receiveResponse().body, value))
}

func TestScanEndsItsPageEarlyWithoutMemory(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	body, _ := formatLines(100, strings.Repeat("v", 1000))
	f.sendRequest("POST", streamPath, body)
	require.Contains(t, f.sendRequest("GET", "/v1/kv", "").body, `"has_more":false`)
	f.exhaustResource(admission.LargeMemory)
	require.Contains(t, f.sendRequest("GET", "/v1/kv", "").body, `}],"has_more":true`)
}

func TestStalledClientLosesItsMemoryToAWaiter(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(backend *memoryBackend, limits *testLimits) {
		limits.Capacities[admission.LargeMemory], limits.StallTimeout = 1, time.Millisecond
		// Each byte takes six in JSON, so that a page exceeds the socket buffers.
		for _, key := range []string{"a", "b", "c", "d"} {
			backend.items[key] = transaction.Item{Key: []byte(key), Value: make([]byte, maxValueBytes)}
		}
	})
	for _, stall := range []func(*rawClient){
		func(client *rawClient) { client.sendHeader("GET /v1/kv").receiveHeader() },
		func(client *rawClient) {
			client.sendHeader("PUT /v1/kv/e", "Content-Length: 1000000").sendText(strings.Repeat("v", 10_000))
		},
	} {
		f.waitUntil(func() bool { return f.server.admission.GetReservedBytes() == 0 })
		stall(f.dialServer())
		f.waitUntil(func() bool { return f.server.admission.GetReservedBytes() > 0 })
		require.Equal(t, 200, f.sendRequest("GET", "/v1/kv/a", "").statusCode)
	}
}

func TestOperationsMakeAWriteBulk(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.exhaustResource(admission.BulkWrites)
	body := `{"conditions":[` + strings.Repeat(`{"key":"a","exists":false},`, 50) + `{"key":"a","exists":false}],"writes":[{"key":"b","value":""}]}`
	f.postTransaction("?timeout=20ms", body).requireError(429, "overloaded", "not_submitted", "in flight")
	require.Equal(t, 200, f.postTransaction("", formatPut("c", strings.Repeat("v", len(body)))).statusCode)
	require.Equal(t, []string{"c"}, f.backend.getWrittenKeys())
}

func TestDisconnectEndsAWaitingRequest(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the close of a connection during its request")
	}
	f := startFixture(t)
	release := f.exhaustResource(admission.BulkWrites)
	client := f.sendPut("key?timeout=1m", strings.Repeat("v", 20_000))
	f.waitForWaiters(admission.BulkWrites, 1)
	require.NoError(t, client.Close())
	f.waitForWaiters(admission.BulkWrites, 0)
	release()
	require.NoError(t, f.shutDownServer())
	require.Empty(t, f.backend.getWrittenKeys())
}
