//go:build !race

package reactor

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func receiveBytes(descriptor int, buffer []byte) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_DONTWAIT, 0, 0)
	return int(count), errno
}

func sendBytes(descriptor int, data []byte) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return int(count), errno
}
