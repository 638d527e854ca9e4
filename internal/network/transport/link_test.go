package transport

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/testkit/tier"
)

// sendUntilReceived returns the first message that arrives while sender repeats "new".
func sendUntilReceived(t *testing.T, sender, receiver *testNode, streamType cluster.StreamType) string {
	t.Helper()
	for start := time.Now(); time.Since(start) < testTimeout; {
		sender.Send(2, streamType, []byte("new"))
		select {
		case message := <-receiver.messages:
			t.Logf("a message arrived after %s", time.Since(start))
			return string(message)
		case <-time.After(time.Millisecond):
		}
	}
	require.FailNow(t, "no message arrived", sender.getLog())
	return ""
}

func TestClosedConnectionsAreRedialed(t *testing.T) {
	first, second, proxy := startProxiedPair(t)
	proxy.closeConnections()
	waitUntilConnectCount(t, 3, first, second)
	require.Equal(t, "new", sendUntilReceived(t, first, second, cluster.DataStream))
}

func TestSilentlyDeadStreamIsReplacedWithoutDisconnect(t *testing.T) {
	t.Parallel()
	for streamType := range cluster.StreamTypeCount {
		t.Run(streamType.String(), func(t *testing.T) {
			t.Parallel()
			first, second, proxy := startProxiedPair(t)
			proxy.discardOpenConnections()
			require.True(t, first.Send(2, streamType, []byte("first")))
			require.Equal(t, "first", sendUntilReceived(t, first, second, streamType))
			require.Zero(t, second.disconnectCount.Load())
			if streamType != cluster.ControlStream {
				waitUntilConnectCount(t, 3, first, second)
			}
		})
	}
}

func TestStreamIsReplacedAfterPartitionHeals(t *testing.T) {
	t.Parallel()
	first, second, proxy := startProxiedPair(t)
	proxy.discardThrough.Store(math.MaxInt64)
	require.True(t, first.Send(2, cluster.DataStream, []byte("first")))
	initialCount := proxy.connectionCount.Load()
	waitUntil(t, "the path is tested twice", func() bool { return proxy.connectionCount.Load() >= initialCount+2 })
	proxy.discardOpenConnections()
	require.Equal(t, "first", sendUntilReceived(t, first, second, cluster.DataStream))
}

func TestStalledStreamToUnreachablePeerIsClosed(t *testing.T) {
	t.Parallel()
	first, _, proxy := startProxiedPair(t)
	proxy.discardOpenConnections()
	proxy.listener.Close()
	require.True(t, first.Send(2, cluster.DataStream, []byte("stale")))
	waitUntil(t, "the stream is closed", func() bool { return strings.Contains(first.getLog(), "acknowledged nothing") })
	require.False(t, first.IsConnected(2))
	require.False(t, first.Send(2, cluster.DataStream, nil))
}

func TestPausedPeerResumesWithoutLoss(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	first, second, proxy := startProxiedPair(t)
	proxy.pauseLock.Lock()
	const messageCount = 32 // More megabytes than the socket buffers hold.
	for number := range messageCount {
		require.True(t, first.Send(2, cluster.DataStream, newNumberedMessage(number, 1<<20)))
	}
	time.Sleep(minStallTimeout + 2*minHandshakeTimeout)
	proxy.pauseLock.Unlock()

	second.receiveSequence(t, messageCount)
	time.Sleep(2 * minResumeTimeout)
	require.EqualValues(t, 2, second.connectCount.Load())
	require.Zero(t, second.disconnectCount.Load())
}

func TestIdleStreamIsNotTested(t *testing.T) {
	t.Parallel()
	first, second, proxy := startProxiedPair(t)
	require.True(t, first.Send(2, cluster.DataStream, []byte("last")))
	second.receiveMessage(t)
	waitUntil(t, "the message is acknowledged", func() bool { return first.GetLinkEstimate(2, time.Now()).PendingBytes == 0 })
	expected := proxy.connectionCount.Load()
	time.Sleep(2 * minStallTimeout)
	require.Equal(t, expected, proxy.connectionCount.Load())
}

// The streams to a node that lost power see no EOF. They are idle here, so only
// the new instance ID can cause their replacement.
func TestRestartedPeerIsRedialedWithoutTraffic(t *testing.T) {
	first, second, proxy := startProxiedPair(t)
	proxy.discardOpenConnections()
	second.stop()
	require.True(t, first.IsConnected(2))

	options := second.options
	options.Listener, options.Handler = listenOnLoopback(t), nil
	proxy.target.Store(options.Listener.Addr().String())
	restarted := startNode(t, options)
	waitUntilConnectCount(t, 2, restarted)
	require.Equal(t, "new", sendUntilReceived(t, first, restarted, cluster.ControlStream))
}

func TestAbandonedHandshakeKeepsCurrentStream(t *testing.T) {
	first, second := startDirectPair(t)
	connection, err := first.dialUpgraded(t.Context(), first.getPeer(2), getStreamPath(linkmeter.Control))
	require.NoError(t, err)
	connection.Close()
	require.True(t, first.Send(2, cluster.ControlStream, []byte("heartbeat")))
	require.Equal(t, "heartbeat", string(second.receiveMessage(t)))
	require.Zero(t, second.disconnectCount.Load())
}

func TestCorruptFrameClosesStream(t *testing.T) {
	first, second, proxy := startProxiedPair(t)
	proxy.corruptNextWrite.Store(true)
	require.True(t, first.Send(2, cluster.DataStream, []byte("corrupted")))
	waitUntilConnectCount(t, 3, first, second)
	require.Equal(t, "new", sendUntilReceived(t, first, second, cluster.DataStream))
	require.Contains(t, second.getLog(), "corrupt frame")
}

func TestNoMessageIsLostOrRepeatedAcrossReconnections(t *testing.T) {
	first, second, proxy := startProxiedPair(t)
	random := rand.New(rand.NewPCG(1, 2))
	for sentCount, receivedCount := 0, 0; second.connectCount.Load() < 30; {
		for ; sentCount < receivedCount+200; sentCount++ {
			require.True(t, first.Send(2, cluster.DataStream, newNumberedMessage(sentCount, 4<<random.IntN(16))))
		}
		require.Equal(t, receivedCount, getMessageNumber(second.receiveMessage(t)))
		if receivedCount++; random.IntN(300) == 0 {
			proxy.closeConnections()
			// The Handler stays blocked while the replacement is activated.
			time.Sleep(2 * minRedialInterval)
		}
	}
}

func TestSessionDoesNotReachTheNextProcessOfAPeer(t *testing.T) {
	first, second, proxy := startProxiedPair(t)
	proxy.discardOpenConnections()
	require.True(t, first.Send(2, cluster.DataStream, []byte("for the first process")))
	options := second.options
	options.Listener, options.Handler = listenOnLoopback(t), nil
	proxy.target.Store(options.Listener.Addr().String())
	second.stop()
	require.Equal(t, "new", sendUntilReceived(t, first, startNode(t, options), cluster.DataStream))
}

func TestLegacyFramingWorksInBothDirections(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	secondOptions.usesLegacyFraming = true
	first, second := startPair(t, firstOptions, secondOptions)
	for sender, recipient := range map[*testNode]*testNode{first: second, second: first} {
		require.False(t, sender.getPeer(recipient.options.NodeID).links[linkmeter.Data].stream.Load().hasSessions)
		for streamType := range cluster.StreamTypeCount {
			for number := range 4 {
				require.True(t, sender.Send(recipient.options.NodeID, streamType, newNumberedMessage(number, 200_000)))
			}
			recipient.receiveSequence(t, 4)
		}
	}
}
