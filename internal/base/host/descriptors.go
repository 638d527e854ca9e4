//go:build unix

package host

import (
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	maxDescriptorTable = 32768
	// highDescriptorCount numbers at the end of the table are for duplicates.
	highDescriptorCount = 64
)

// duplicateToHighDescriptor returns a function that closes the duplicate. It
// does nothing on failure, which costs only the delay that its callers avoid.
func duplicateToHighDescriptor(descriptor uintptr) (closeDuplicate func()) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		if duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxDescriptorTable))-highDescriptorCount); err == nil {
			return func() { _ = unix.Close(duplicate) }
		}
	}
	return func() {}
}

// GrowDescriptorTable makes the kernel allocate the descriptor table now. Each
// later doubling would block every accept and open for an RCU grace period,
// just when a failed node's clients reconnect.
func GrowDescriptorTable() {
	duplicateToHighDescriptor(os.Stderr.Fd())()
}

// CloseFirstAtExit makes the peer of connection learn of this process's death
// before its clients do. Linux closes a dead process's sockets from the highest
// descriptor down, which takes tens of milliseconds for a thousand. The socket
// stays open until the caller has also called release.
func CloseFirstAtExit(connection net.Conn) (release func()) {
	release = func() {}
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { release = duplicateToHighDescriptor(descriptor) })
		}
	}
	return release
}
