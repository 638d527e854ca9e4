package host

import (
	"errors"

	"golang.org/x/sys/unix"
)

// ReadCached fills buffer from the page cache. If some of it is not cached, the kernel starts to read
// that, and the error is ErrNotCached. Any other error means that the file does not support the call.
func ReadCached(descriptor uintptr, buffer []byte, offset int64) error {
	count, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	if err == nil && count < len(buffer) || errors.Is(err, unix.EAGAIN) {
		return ErrNotCached
	}
	return err
}
