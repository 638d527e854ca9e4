package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// shortenRetransmissions lowers TCP's minimum retransmission timeout from 200 ms. That is how long a stream
// stalls when its last segment, or a retransmission, is lost. Linux has the options since 6.15.
func shortenRetransmissions(connection net.Conn) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		setOption := func(option int, value time.Duration) error {
			return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, int(value.Microseconds()))
		}
		// The kernel rounds up to its ticks, and refuses fewer than two.
		for _, delay := range []time.Duration{2 * time.Millisecond, 8 * time.Millisecond, 20 * time.Millisecond} {
			if setOption(unix.TCP_DELACK_MAX_US, delay) == nil {
				// A shorter timeout than the peer's delay would retransmit segments that have arrived.
				_ = setOption(unix.TCP_RTO_MIN_US, delay+2*time.Millisecond)
				return
			}
		}
	})
}
