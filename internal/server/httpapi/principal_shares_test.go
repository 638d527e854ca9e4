package httpapi

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
)

// startSharedFixture has the principals first, second and third, with all rights.
func startSharedFixture(t *testing.T, configure func(*testLimits)) *fixture {
	limits, grant := newTestLimits(t), access.Grant{Rights: access.AllRights}
	configure(&limits)
	f := startServer(t, service.Options{Backend: newMemoryBackend(), Ledger: idleLedger{}, Principals: access.NewTable(newTokenRecord("admin", grant))}, limits)
	for _, name := range []string{"first", "second", "third"} {
		f.applyRecord(newTokenRecord(name, grant))
	}
	return f
}

func (f *fixture) startRequestAs(name, methodAndTarget string, headerLines ...string) *rawClient {
	return f.dialServer().sendHeader(methodAndTarget, append(headerLines, "Authorization: Bearer "+getToken(name))...)
}

func TestStatusConnectionsOfTwoPrincipalsDoNotExcludeAThird(t *testing.T) {
	f := startSharedFixture(t, func(limits *testLimits) { limits.ConnectionCount = 4 })
	for _, name := range []string{"first", "first", "second", "second", "third"} {
		statusLine, _ := f.startRequestAs(name, "GET /v1/status").reader.ReadString('\n')
		require.Contains(t, statusLine, "200", "status of principal %s", name)
	}
}

func TestPrincipalLosesItsNewestLeaseToAnother(t *testing.T) {
	for resource, request := range map[admission.Resource][]string{
		admission.Streams: {"POST " + streamPath, "Transfer-Encoding: chunked"}, admission.Watchers: {"GET /v1/watch", "Accept: */*"},
	} {
		f := startSharedFixture(t, func(limits *testLimits) { limits.Capacities[resource] = 2 })
		oldest := f.startRequestAs("first", request[0], request[1]).receiveHeader()
		newest := f.startRequestAs("first", request[0], request[1]).receiveHeader()
		require.Equal(t, 200, oldest.StatusCode)
		require.Equal(t, 200, f.startRequestAs("second", request[0], request[1]).receiveHeader().StatusCode, "status of the second principal")
		require.Contains(t, readResponse(t, newest).body, "another principal needs its share")
		require.Equal(t, 429, f.startRequestAs("first", request[0]+"?timeout=20ms", request[1]).receiveHeader().StatusCode)
	}
}

func TestQueuedPrincipalChangesDoNotDelayAnotherPrincipal(t *testing.T) {
	f := startSharedFixture(t, func(*testLimits) {})
	release := f.exhaustResource(admission.PrincipalChanges)
	const queuedCount = 8
	for index := range queuedCount {
		f.startRequestAs("first", "DELETE /v1/principals/absent")
		f.waitForWaiters(admission.PrincipalChanges, index+1)
	}
	// In order of arrival, this waiter would block the second principal: it holds its unit until that has its response.
	blocker := f.server.admission.AdmitConnection(nil)
	defer blocker.Close()
	blocker.StartRequest("first")
	acquisition := make(chan error, 1)
	go func() { acquisition <- blocker.Acquire(blocker, admission.PrincipalChanges, 1) }()
	f.waitForWaiters(admission.PrincipalChanges, queuedCount+1)
	second := f.startRequestAs("second", "DELETE /v1/principals/absent")
	f.waitForWaiters(admission.PrincipalChanges, queuedCount+2)
	release()
	require.Equal(t, 404, second.receiveResponse().statusCode)
	require.NoError(t, <-acquisition)
	blocker.Release(admission.PrincipalChanges, 1)
}

func TestMetricsWaitOnlyForTheirOwnResource(t *testing.T) {
	f := startFixture(t)
	f.exhaustResource(admission.LargeMemory)
	require.Equal(t, 200, f.sendRequest("GET", "/metrics", "").statusCode)
	release := f.exhaustResource(admission.MetricsResponses)
	client := f.dialServer().sendHeader("GET /metrics")
	f.waitForWaiters(admission.MetricsResponses, 1)
	release()
	require.Equal(t, 200, client.receiveResponse().statusCode)
}

// A request with many fields needs no resource of which other clients could hold all.
func TestHoldersOfLargeHeadersDoNotExcludeAnotherPrincipal(t *testing.T) {
	const holderCount = 200
	f, fields := startSharedFixture(t, func(*testLimits) {}), strings.Repeat("a:\r\n", 1000)
	var incomplete []*rawClient
	for range holderCount {
		require.Equal(t, 200, f.startRequestAs("first", "GET /v1/watch", strings.TrimSpace(fields)).receiveHeader().StatusCode)
		incomplete = append(incomplete, f.dialServer().sendText("GET /healthz HTTP/1.1\r\nHost: localhost\r\n"+fields))
	}
	response := f.startRequestAs("second", "GET /v1/whoami", strings.TrimSpace(fields)).receiveResponse()
	require.Equal(t, 200, response.statusCode, "status of the second principal")
	for _, client := range incomplete {
		require.Equal(t, 200, client.sendText("\r\n").receiveResponse().statusCode)
	}
}

func TestPrincipalListIsReservedBeforeItIsEncoded(t *testing.T) {
	f := startSharedFixture(t, func(*testLimits) {})
	for length := range 40 {
		f.applyRecord(newTokenRecord(strings.Repeat("p", length+1), access.Grant{Prefix: strings.Repeat("x", 1000), Rights: access.Read}))
	}
	call := &service.Call{GetBufferedBytes: func() int { return 0 }}
	call.Start(f.server.admission.AdmitConnection(nil))
	defer call.Finish()
	call.RestartTimeout(testTimeout)
	call.Credentials[0] = newTokenRecord("first").Credentials[0]
	require.Nil(t, f.server.service.Authorize(call, service.OperationManagePrincipals))
	_, failure := f.server.service.ListPrincipals(call, "", 0, 100)
	require.Nil(t, failure)
	require.Greater(t, f.server.admission.GetReservedBytes(), 40_000, "reserved bytes")
}

func TestPooledGroupReservesItsRetainedBuffers(t *testing.T) {
	f := startFixture(t)
	group := &lineGroup{retainedBytes: maxPooledGroupBytes}
	group.adoptMemory(f.server.admission.AdmitConnection(nil).NewReservation())
	defer group.memory.Release()
	require.Equal(t, maxPooledGroupBytes, f.server.admission.GetReservedBytes(), "reserved bytes")
}

func TestLackOfDescriptorsIsUnavailable(t *testing.T) {
	f := startFixture(t, func(backend *memoryBackend, _ *testLimits) {
		backend.readError = &fs.PathError{Op: "open", Err: syscall.EMFILE}
	})
	f.sendRequest("GET", "/v1/kv/a", "").requireError(503, "unavailable", "", "open-file limit")
}

func TestWriteDeadlineEndsWithItsResponse(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(_ *memoryBackend, limits *testLimits) { limits.transferTimeout = 2 * time.Second })
	client := f.dialServer()
	require.Equal(t, 200, client.sendHeader("GET /healthz").receiveResponse().statusCode)
	time.Sleep(f.server.limits.transferTimeout)
	statusLine, _ := client.sendHeader("PUT /v1/kv/a", "Expect: 100-continue", "Content-Length: 1").reader.ReadString('\n')
	require.Contains(t, statusLine, "100 Continue")
}

func TestResponseDoesNotWaitForTheNextPipelinedRequest(t *testing.T) {
	f := startFixture(t)
	f.exhaustResource(admission.SmallWrites)
	client := f.dialServer().sendText("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\nDELETE /v1/kv/a HTTP/1.1\r\nHost: localhost\r\n\r\n")
	f.waitForWaiters(admission.SmallWrites, 1)
	require.Equal(t, 200, client.receiveResponse().statusCode)
	_, waiterCount := f.server.admission.GetUsage(admission.SmallWrites)
	require.Equal(t, 1, waiterCount, "the second request must still wait")
}
