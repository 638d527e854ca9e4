package host

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes writes to a TCP connection block while the kernel holds sizeBytes that it cannot send yet.
// A client that does not read would otherwise take 4 MiB there. Bytes in flight are not limited, so neither is throughput.
func LimitUnsentBytes(connection net.Conn, sizeBytes int) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return
	}
	// A failure costs the kernel's memory only.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
		})
	}
}
