package transport

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

const (
	testLedgerID = "ledger-a"
	testTimeout  = 30 * time.Second
)

// testNode is a Transport that records its events and its log.
type testNode struct {
	*Transport
	messages                      chan []byte
	connectCount, disconnectCount atomic.Int64
	stopped                       chan struct{}
	stop                          func()

	logMutex sync.Mutex
	log      bytes.Buffer
}

func (n *testNode) HandleConnect(ledger.NodeID)     { n.connectCount.Add(1) }
func (n *testNode) HandleStallNotice(ledger.NodeID) {}
func (n *testNode) HandleDisconnect(ledger.NodeID)  { n.disconnectCount.Add(1) }

// HandleMessage blocks until the test receives message.
func (n *testNode) HandleMessage(_ ledger.NodeID, message []byte) {
	select {
	case n.messages <- message:
	case <-n.stopped:
	}
}

func (n *testNode) Write(record []byte) (int, error) {
	n.logMutex.Lock()
	defer n.logMutex.Unlock()
	return n.log.Write(record)
}

func (n *testNode) getLog() string {
	n.logMutex.Lock()
	defer n.logMutex.Unlock()
	return n.log.String()
}

func (n *testNode) receiveMessage(t testing.TB) []byte {
	t.Helper()
	select {
	case message := <-n.messages:
		return message
	case <-time.After(testTimeout):
		require.FailNow(t, "no message arrived", n.getLog())
		return nil
	}
}

// receiveSequence expects the messages that newNumberedMessage makes for 0 to count-1.
func (n *testNode) receiveSequence(t testing.TB, count int) {
	t.Helper()
	for expected := range count {
		require.Equal(t, expected, getMessageNumber(n.receiveMessage(t)))
	}
}

func newNumberedMessage(number, sizeBytes int) []byte {
	message := make([]byte, sizeBytes)
	binary.LittleEndian.PutUint32(message, uint32(number))
	return message
}

func getMessageNumber(message []byte) int {
	return int(binary.LittleEndian.Uint32(message))
}

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// newPairOptions returns the options of nodes 1 and 2, which dial each other.
func newPairOptions(t testing.TB) (first, second Options) {
	first = Options{NodeID: 1, LedgerID: testLedgerID, MinVersion: &memoryMinVersion{}, Listener: listenOnLoopback(t)}
	second = Options{NodeID: 2, LedgerID: testLedgerID, MinVersion: &memoryMinVersion{}, Listener: listenOnLoopback(t)}
	first.Peers.Addresses = map[ledger.NodeID]string{1: first.Listener.Addr().String(), 2: second.Listener.Addr().String()}
	second.Peers.Addresses = map[ledger.NodeID]string{1: first.Listener.Addr().String()}
	return first, second
}

func startNode(t testing.TB, options Options) *testNode {
	node := &testNode{messages: make(chan []byte), stopped: make(chan struct{})}
	options.Logger = slog.New(slog.NewTextHandler(node, nil))
	if options.Handler == nil {
		options.Handler = node
	}
	node.Transport = Start(options)
	node.stop = sync.OnceFunc(func() {
		close(node.stopped)
		require.NoError(t, node.Close())
	})
	t.Cleanup(node.stop)
	return node
}

func startPair(t testing.TB, firstOptions, secondOptions Options) (first, second *testNode) {
	first, second = startNode(t, firstOptions), startNode(t, secondOptions)
	waitUntil(t, "both nodes are connected", func() bool { return first.IsConnected(2) && second.IsConnected(1) })
	return first, second
}

// startProxiedPair routes the connections that first dials through the proxy.
func startProxiedPair(t testing.TB) (first, second *testNode, proxy *testProxy) {
	firstOptions, secondOptions := newPairOptions(t)
	proxy = startProxy(t, firstOptions.Peers.Addresses[2])
	firstOptions.Peers.Addresses[2] = proxy.listener.Addr().String()
	first, second = startPair(t, firstOptions, secondOptions)
	waitUntilConnectCount(t, 2, first, second)
	return first, second, proxy
}

func waitUntilConnectCount(t testing.TB, expected int64, nodes ...*testNode) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, "HandleConnect was called", func() bool { return node.connectCount.Load() == expected })
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond, description)
}

// testProxy forwards TCP connections and injects faults into them.
type testProxy struct {
	listener net.Listener
	// pauseLock suspends all forwarding while it is held for writing.
	pauseLock sync.RWMutex
	// Connections numbered up to discardThrough lose all data and never close.
	connectionCount, discardThrough atomic.Int64
	corruptNextWrite                atomic.Bool
	target, delay                   atomic.Value

	mutex       sync.Mutex
	connections []net.Conn
}

func startProxy(t testing.TB, target string) *testProxy {
	proxy := &testProxy{listener: listenOnLoopback(t)}
	proxy.target.Store(target)
	proxy.delay.Store(time.Duration(0))
	t.Cleanup(proxy.closeConnections)
	go func() {
		for {
			client, err := proxy.listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", proxy.target.Load().(string))
			if err != nil {
				client.Close()
				continue
			}
			proxy.mutex.Lock()
			proxy.connections = append(proxy.connections, client, server)
			proxy.mutex.Unlock()
			number := proxy.connectionCount.Add(1)
			go proxy.forwardBytes(server, client, number, &proxy.corruptNextWrite)
			go proxy.forwardBytes(client, server, number, new(atomic.Bool))
		}
	}()
	return proxy
}

func (p *testProxy) forwardBytes(destination, source net.Conn, number int64, corrupt *atomic.Bool) {
	buffer := make([]byte, 32<<10)
	for {
		byteCount, err := source.Read(buffer)
		time.Sleep(p.delay.Load().(time.Duration))
		p.pauseLock.RLock()
		discard := number <= p.discardThrough.Load()
		p.pauseLock.RUnlock()
		if err == nil && !discard {
			if corrupt.CompareAndSwap(true, false) {
				buffer[byteCount-1] ^= 1
			}
			_, err = destination.Write(buffer[:byteCount])
		}
		if err != nil {
			if !discard {
				destination.Close()
			}
			return
		}
	}
}

// discardOpenConnections silently breaks the existing connections only.
func (p *testProxy) discardOpenConnections() {
	p.discardThrough.Store(p.connectionCount.Load())
}

func (p *testProxy) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		connection.Close()
	}
	p.connections = nil
}
