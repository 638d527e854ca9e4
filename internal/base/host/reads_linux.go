package host

import (
	"errors"

	"golang.org/x/sys/unix"
)

// ReadCached fills buffer from the page cache. If some of it is not cached, the kernel starts to read
// that, and the error is ErrNotCached. So it is on a file system that cannot tell, unless that has no disk.
// After any other error the caller uses a plain read.
func ReadCached(descriptor uintptr, buffer []byte, offset int64) error {
	count, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	if err == nil && count < len(buffer) || errors.Is(err, unix.EAGAIN) || errors.Is(err, errors.ErrUnsupported) && !isOnTmpfs(descriptor) {
		return ErrNotCached
	}
	return err
}

func isOnTmpfs(descriptor uintptr) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(descriptor), &status) == nil && status.Type == unix.TMPFS_MAGIC
}
