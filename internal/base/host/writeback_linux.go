package host

import (
	"errors"

	"golang.org/x/sys/unix"
)

func startWriteback(descriptor uintptr, endOffset int64) error {
	err := unix.SyncFileRange(int(descriptor), 0, endOffset, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, unix.ENOSYS) {
		return nil
	}
	return err
}
