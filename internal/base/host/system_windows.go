package host

import (
	"io/fs"
	"syscall"
	"time"
)

// No node runs on Windows. These let the audit commands link the packages that read an archive.

// NoFollowFlag has no equivalent.
const NoFollowFlag = 0

// GetCPUTime returns 0.
func GetCPUTime() time.Duration {
	return 0
}

// GetInode returns zeros, since a FileInfo has no inode.
func GetInode(fs.FileInfo) (number uint64, linkCount int) {
	return 0, 0
}

// GrowDescriptorTable does nothing.
func GrowDescriptorTable() {}

// TruncateDescriptor sets the size of an open file.
func TruncateDescriptor(descriptor uintptr, sizeBytes int64) error {
	return syscall.Ftruncate(syscall.Handle(descriptor), sizeBytes)
}
