package transport

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

func startDirectPair(t testing.TB) (first, second *testNode) {
	firstOptions, secondOptions := newPairOptions(t)
	return startPair(t, firstOptions, secondOptions)
}

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	first, second := startDirectPair(t)
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for streamType, maxSizeExponent := range map[cluster.StreamType]int{cluster.ControlStream: 8, cluster.DataStream: 18} {
		messages := make([][]byte, 1500)
		for index := range messages {
			messages[index] = make([]byte, random.IntN(1<<random.IntN(maxSizeExponent+1)))
			_, _ = source.Read(messages[index])
			require.True(t, first.Send(2, streamType, messages[index]))
		}
		for index, expected := range messages {
			require.True(t, bytes.Equal(expected, second.receiveMessage(t)), "stream %s, message %d", streamType, index)
		}
	}
}

func TestSendEnforcesLimits(t *testing.T) {
	first, second := startDirectPair(t)
	for streamType := range cluster.StreamTypeCount {
		limit := getMaxMessageBytes(linkmeter.SelectChannel(streamType))
		require.False(t, first.Send(2, streamType, make([]byte, limit+1)))
		require.True(t, first.Send(2, streamType, make([]byte, limit)))
		require.Len(t, second.receiveMessage(t), limit)
	}
	require.Contains(t, first.getLog(), "dropped an oversized message")
	require.False(t, first.Send(1, cluster.DataStream, nil), "a node is not its own peer")
	require.False(t, first.Send(3, cluster.DataStream, nil))
	require.False(t, first.IsConnected(3))
}

// streamTypeFilter blocks on data messages, which are large, and passes on the others.
type streamTypeFilter struct {
	*testNode
	controlMessages chan []byte
}

func (f streamTypeFilter) HandleMessage(from ledger.NodeID, message []byte) {
	if len(message) > 1<<10 {
		f.testNode.HandleMessage(from, message)
	} else {
		f.controlMessages <- message
	}
}

func TestBackpressureBoundsOneStreamTypeAndKeepsItsStream(t *testing.T) {
	t.Parallel()
	handler := streamTypeFilter{&testNode{messages: make(chan []byte), stopped: make(chan struct{})}, make(chan []byte, 1)}
	defer close(handler.stopped)
	firstOptions, secondOptions := newPairOptions(t)
	secondOptions.Handler = handler
	first, _ := startPair(t, firstOptions, secondOptions)

	acceptedCount := 0
	for first.Send(2, cluster.DataStream, newNumberedMessage(acceptedCount, 1<<20)) {
		acceptedCount++
		require.Less(t, acceptedCount, 200, "the queue has no bound")
	}
	require.GreaterOrEqual(t, acceptedCount, 63)
	require.True(t, first.Send(2, cluster.ControlStream, []byte("vote")))
	require.Equal(t, "vote", string(<-handler.controlMessages))

	time.Sleep(2 * (minStallTimeout + minResumeTimeout))
	handler.receiveSequence(t, acceptedCount)
	require.EqualValues(t, 2, handler.connectCount.Load())
	waitUntil(t, "the queue accepts messages", func() bool { return first.Send(2, cluster.DataStream, make([]byte, 1<<20)) })
}

func TestCloseWritesQueuedMessagesThenDisconnects(t *testing.T) {
	first, second := startDirectPair(t)
	const messageCount = 100
	for number := range messageCount {
		require.True(t, first.Send(2, cluster.ControlStream, newNumberedMessage(number, 16)))
	}
	first.stop()
	require.False(t, first.Send(2, cluster.ControlStream, nil))
	_, err := first.Get(t.Context(), 2, "/", nil)
	require.ErrorIs(t, err, net.ErrClosed)

	require.Zero(t, second.disconnectCount.Load(), "HandleDisconnect must follow the messages")
	second.receiveSequence(t, messageCount)
	waitUntil(t, "the peer is disconnected", func() bool { return second.disconnectCount.Load() == 1 && !second.IsConnected(1) })
	require.Zero(t, first.disconnectCount.Load())
}

func TestIdentityMismatchIsRefusedAndLoggedOnBothSides(t *testing.T) {
	for expected, modify := range map[string]func(*Options){
		"belongs to ledger":              func(options *Options) { options.LedgerID = "ledger-b" },
		"has another trust.json":         func(options *Options) { options.GenesisHash[0] = 1 },
		"this address belongs to node 3": func(options *Options) { options.NodeID = 3 },
	} {
		t.Run(expected, func(t *testing.T) {
			firstOptions, secondOptions := newPairOptions(t)
			modify(&secondOptions)
			secondOptions.Routes = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("Routes served a refused request") })
			first, second := startNode(t, firstOptions), startNode(t, secondOptions)
			for range 5 {
				_, err := first.Get(t.Context(), 2, "/chunks", nil)
				require.ErrorIs(t, err, ErrIdentityMismatch)
				require.ErrorContains(t, err, expected)
			}
			waitUntil(t, "the dialer logs the refusal", func() bool { return strings.Contains(first.getLog(), "a peer refused this node") })
			require.Contains(t, first.getLog(), expected)
			require.Contains(t, second.getLog(), expected)
			require.Equal(t, 1, strings.Count(second.getLog(), "refused a peer request"))
			require.False(t, first.IsConnected(2))
		})
	}
}

func TestPeerPortRefusesOtherRequests(t *testing.T) {
	first, second := startDirectPair(t)
	for _, testCase := range []struct {
		header, value  string
		expectedStatus int
		expectedBody   string
	}{
		{protocolHeader, "", refusalStatus, "clients use the client port"},
		{protocolHeader, "2", refusalStatus, `version "2", but node 2 supports version "1"`},
		{senderHeader, "one", refusalStatus, "not a peer"},
		{"Upgrade", "websocket", http.StatusUpgradeRequired, upgradeProtocol},
		{"Padding", strings.Repeat("x", 2*maxHeaderBytes), http.StatusRequestHeaderFieldsTooLarge, "Too Large"},
	} {
		request, err := first.newRequest(t.Context(), first.getPeer(2), getStreamPath(linkmeter.Control), nil)
		require.NoError(t, err)
		request.Header.Set(testCase.header, testCase.value)
		response, err := first.getPeer(2).client.RoundTrip(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err)
		require.Equal(t, testCase.expectedStatus, response.StatusCode)
		require.Contains(t, string(body), testCase.expectedBody)
	}
	require.Zero(t, second.disconnectCount.Load())
}

func TestPeerPortRefusesEveryHeaderThatAWebPageCanSet(t *testing.T) {
	first, _ := startDirectPair(t)
	request, err := first.newRequest(t.Context(), first.getPeer(2), "/inventory", nil)
	require.NoError(t, err)
	for name := range request.Header {
		if strings.HasPrefix(name, "Sec-") {
			request.Header.Del(name)
		}
	}
	response, err := first.getPeer(2).client.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, refusalStatus, response.StatusCode)
}

func TestAddressOfAnotherServerIsReported(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(server.Close)
	options, _ := newPairOptions(t)
	options.Peers.Addresses[2] = server.Listener.Addr().String()
	_, err := startNode(t, options).Get(t.Context(), 2, "/chunks", nil)
	require.ErrorContains(t, err, "not a ledgerkv peer port")
}

func TestGetReachesRoutes(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	secondOptions.Routes = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(request.URL.RequestURI()))
	})
	first, _ := startPair(t, firstOptions, secondOptions)

	header := http.Header{"Range": {"bytes=1-"}}
	response, err := first.Get(t.Context(), 2, "/chunks?from=7", header)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusPartialContent, response.StatusCode)
	require.Equal(t, "chunks?from=7", string(body))
	require.Len(t, header, 1, "the caller's header must not be modified")

	_, err = first.Get(t.Context(), 3, "/chunks", nil)
	require.ErrorContains(t, err, "node 3 is not a peer")
	_, err = first.Get(t.Context(), 2, "chunks", nil)
	require.ErrorContains(t, err, "does not start with a slash")
}

func TestCloseCancelsAndWaitsForRoutes(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	returned := false
	secondOptions.Routes = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
		time.Sleep(20 * time.Millisecond)
		returned = true
	})
	first, second := startPair(t, firstOptions, secondOptions)
	response, err := first.Get(t.Context(), 2, "/", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	second.stop()
	require.True(t, returned)
}

// echoHandler returns each message to its sender.
type echoHandler struct {
	testNode
	started sync.WaitGroup
}

func (h *echoHandler) HandleMessage(from ledger.NodeID, message []byte) {
	h.started.Wait()
	h.Send(from, cluster.DataStream, message)
}

// BenchmarkEcho measures one message and its reply, with inFlightCount outstanding.
func BenchmarkEcho(b *testing.B) {
	for _, parameters := range [][2]int{{256, 1}, {256, 256}, {128 << 10, 16}} {
		sizeBytes, inFlightCount := parameters[0], parameters[1]
		b.Run(fmt.Sprintf("bytes=%d/in_flight=%d", sizeBytes, inFlightCount), func(b *testing.B) {
			firstOptions, secondOptions := newPairOptions(b)
			echo := &echoHandler{}
			echo.started.Add(1)
			secondOptions.Handler = echo
			first, second := startPair(b, firstOptions, secondOptions)
			echo.Transport = second.Transport
			echo.started.Done()

			for range inFlightCount {
				first.Send(2, cluster.DataStream, make([]byte, sizeBytes))
			}
			b.SetBytes(int64(sizeBytes))
			b.ReportAllocs()
			for b.Loop() {
				if !first.Send(2, cluster.DataStream, <-first.messages) {
					b.Fatal("Send dropped a message")
				}
			}
		})
	}
}
