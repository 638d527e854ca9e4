package localcluster

import (
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// These tests assert only the least time that the model allows, which no slow machine can break.

func newSiteNetwork(t *testing.T, conditions sitenet.Conditions) *Network {
	network := &Network{Sites: sitenet.NewNetwork(sitenet.NewTopology([]int{2, 2, 1}, conditions), 1)}
	network.Sites.ApplyConditions()
	t.Cleanup(network.CloseLinks)
	return network
}

func connectAcrossSites(t *testing.T, network *Network, from, to ledger.NodeID) (source, target net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address, err := network.StartProxy(from, to, listener.Addr().String())
	require.NoError(t, err)
	source, err = net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { source.Close() })
	target, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { target.Close() })
	return source, target
}

func sendByte(t *testing.T, source, target net.Conn) {
	_, err := source.Write([]byte{1})
	require.NoError(t, err)
	_, err = io.ReadFull(target, make([]byte, 1))
	require.NoError(t, err)
}

func TestConnectionsBetweenTwoSitesShareOneBandwidthAndLoseNoByte(t *testing.T) {
	t.Parallel()
	const byteCount, bytesPerSecond = 1 << 20, 10_000_000
	network := newSiteNetwork(t, sitenet.Conditions{RoundTrip: 2 * time.Millisecond, Jitter: time.Millisecond, Loss: 0.01, Mbit: bytesPerSecond * 8 / 1e6})
	firstSource, firstTarget := connectAcrossSites(t, network, 1, 3)
	// The answers on a connection that site b dialed take the same path.
	secondTarget, secondSource := connectAcrossSites(t, network, 4, 2)
	startTime := time.Now()
	var group sync.WaitGroup
	for index, ends := range [][2]net.Conn{{firstSource, firstTarget}, {secondSource, secondTarget}} {
		expected := make([]byte, byteCount)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(expected)
		group.Go(func() {
			_, err := ends[0].Write(expected)
			assert.NoError(t, err)
			assert.NoError(t, ends[0].Close())
		})
		group.Go(func() {
			actual, err := io.ReadAll(ends[1])
			assert.NoError(t, err)
			assert.Equal(t, expected, actual)
		})
	}
	group.Wait()
	require.GreaterOrEqual(t, time.Since(startTime), 2*byteCount*time.Second/bytesPerSecond)
	require.InEpsilon(t, 2*byteCount*1.06, network.Sites.GetPath(0, 1).GetSentBytes(), 0.04)
	require.Zero(t, network.Sites.GetPath(0, 2).GetSentBytes())
}

func TestHandshakeExchangeAndStallTakeTheirTime(t *testing.T) {
	t.Parallel()
	const roundTrip, stall = 40 * time.Millisecond, 150 * time.Millisecond
	network, startTime := newSiteNetwork(t, sitenet.Conditions{RoundTrip: roundTrip}), time.Now()
	var deliveryCount atomic.Int64
	network.SetLagObserver(func(lag time.Duration) {
		assert.GreaterOrEqual(t, lag, time.Duration(0))
		deliveryCount.Add(1)
	})
	source, target := connectAcrossSites(t, network, 1, 5)
	sendByte(t, source, target)
	sendByte(t, target, source)
	require.GreaterOrEqual(t, time.Since(startTime), 2*roundTrip)

	startTime = time.Now()
	network.StallSites(stall)
	sendByte(t, source, target)
	require.GreaterOrEqual(t, time.Since(startTime), stall+roundTrip/2)
	require.EqualValues(t, 3, deliveryCount.Load())
}

// exhaustedListener fails its first Accept as a process without descriptors does.
type exhaustedListener struct {
	net.Listener
	hasFailed bool
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestProxyReportsAndSurvivesALackOfDescriptors(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	link := &Link{network: &Network{}, listener: &exhaustedListener{Listener: listener}, acceptDone: make(chan struct{})}
	require.NoError(t, link.network.CheckResources())
	go link.acceptConnections()
	select {
	case <-link.acceptDone:
		t.Error("the proxy stopped accepting before its listener was closed")
	case <-time.After(5 * acceptRetryDelay):
	}
	require.NoError(t, listener.Close())
	<-link.acceptDone
	require.ErrorIs(t, link.network.CheckResources(), syscall.EMFILE)
}

func TestOnlyTrafficBetweenSitesIsProxied(t *testing.T) {
	t.Parallel()
	network := newSiteNetwork(t, sitenet.Conditions{})
	var ports portAllocator
	t.Cleanup(ports.releaseAll)
	var nodes []*Node
	for id := range ledger.NodeID(5) {
		address, err := ports.reserveAddress()
		require.NoError(t, err)
		nodes = append(nodes, &Node{ID: id + 1, Endpoint: "http://" + address, clientAddress: address, peerAddress: address})
	}
	require.NoError(t, network.connectNodes(nodes, &ports, false))
	require.Len(t, network.GetAllLinks(), 5*4-2*2)
	for index, endpoint := range network.GetSiteEndpoints(1) {
		require.Equal(t, index == 2 || index == 3, endpoint == nodes[index].Endpoint, "node %d", index+1)
	}
}
