//go:build linux || darwin

package client

import (
	"errors"
	"net"
	"syscall"
)

// isReadable reports whether socket has an end of file, an error or any data to read. It does not block.
func isReadable(socket net.Conn) bool {
	owner, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	var peekErr error
	raw, err := owner.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			_, _, peekErr = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT) //nolint:gosec // A descriptor fits an int.
		})
	}
	return err != nil || !errors.Is(peekErr, syscall.EAGAIN)
}
