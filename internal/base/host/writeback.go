package host

import "github.com/cockroachdb/pebble/v2/vfs"

// StartWriteback waits for the file's previous writeback, and starts that of its bytes before endOffset. It gives no durability,
// and does nothing where the system has no such call. An error may be one that a later sync would no longer report.
//
// It replaces vfs.File.SyncTo, which is a full sync on XFS, btrfs, ZFS and macOS.
func StartWriteback(file vfs.File, endOffset int64) error {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		return startWriteback(descriptor, endOffset)
	}
	_, err := file.SyncTo(endOffset)
	return err
}
