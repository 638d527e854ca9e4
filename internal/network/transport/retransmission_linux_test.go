package transport

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"hubbard.example/ledgerkv/internal/network/pki"
)

func TestBothEndsOfAPeerConnectionRetransmitEarly(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	dialled, err := new(Transport).dialPeer(t.Context(), &peerState{address: listener.Addr().String()})
	require.NoError(t, err)
	defer dialled.Close()
	accepted, err := (&peerListener{Listener: listener}).Accept()
	require.NoError(t, err)
	defer accepted.Close()

	for _, socket := range []net.Conn{dialled.(*dialedSocket).Conn, accepted.(*pki.LimitedConnection).Conn} {
		raw, err := socket.(syscall.Conn).SyscallConn()
		require.NoError(t, err)
		var microseconds int
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			microseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		}))
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel lacks TCP_RTO_MIN_US")
		}
		require.NoError(t, err)
		require.LessOrEqual(t, microseconds, 30_000)
	}
}
