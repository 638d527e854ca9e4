package localcluster

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// connectThroughLink returns a link and both ends of a connection through it.
func connectThroughLink(t *testing.T) (links Links, source, target net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	link := &Link{network: &Network{}, targetAddress: listener.Addr().String()}
	require.NoError(t, link.startProxy("127.0.0.1:0"))
	t.Cleanup(link.closeProxy)
	source, err = net.Dial("tcp", link.listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { source.Close() })
	target, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { target.Close() })
	return Links{link}, source, target
}

func TestCutStallsBytesAndCloseUntilHealed(t *testing.T) {
	links, source, target := connectThroughLink(t)
	links.Cut()
	_, err := source.Write([]byte("entry"))
	require.NoError(t, err)
	require.NoError(t, source.Close())
	require.NoError(t, target.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = target.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	links.Heal()
	require.NoError(t, target.SetReadDeadline(time.Time{}))
	actual, err := io.ReadAll(target)
	require.NoError(t, err)
	require.Equal(t, "entry", string(actual))
}

func TestResetDiscardsStalledBytes(t *testing.T) {
	links, source, target := connectThroughLink(t)
	// A round trip shows that the proxy has finished connecting.
	_, err := target.Write([]byte("a"))
	require.NoError(t, err)
	_, err = source.Read(make([]byte, 1))
	require.NoError(t, err)

	links.Cut()
	_, err = source.Write([]byte("entry"))
	require.NoError(t, err)
	links.Reset()
	links.Heal()
	for _, connection := range []net.Conn{source, target} {
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
	}
}

func TestDelayKeepsByteOrder(t *testing.T) {
	const delay = 30 * time.Millisecond
	links, source, target := connectThroughLink(t)
	links.SetDelay(delay, delay)
	expected := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	startTime := time.Now()
	go func() {
		_, _ = source.Write(expected)
		source.Close()
	}()
	actual, err := io.ReadAll(target)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.GreaterOrEqual(t, time.Since(startTime), delay)
}

func TestBoundaryLinksCrossThePartitionOnly(t *testing.T) {
	t.Parallel()
	var actual [][2]ledger.NodeID
	for _, link := range startMockCluster(t).Network.GetBoundaryLinks(1, 2) {
		actual = append(actual, [2]ledger.NodeID{link.From, link.To})
	}
	require.ElementsMatch(t, [][2]ledger.NodeID{{1, 3}, {2, 3}, {3, 1}, {3, 2}}, actual)
}
