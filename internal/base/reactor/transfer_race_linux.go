//go:build race

package reactor

import (
	"errors"
	"syscall"
)

// The race detector learns that a read follows a write only from these calls of package syscall.

func receiveBytes(descriptor int, buffer []byte) (int, syscall.Errno) {
	return convertResult(syscall.Read(descriptor, buffer))
}

func sendBytes(descriptor int, data []byte) (int, syscall.Errno) {
	return convertResult(syscall.Write(descriptor, data))
}

func convertResult(count int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}
