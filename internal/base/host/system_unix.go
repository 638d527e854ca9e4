//go:build unix

package host

import (
	"io/fs"
	"syscall"
	"time"
)

// NoFollowFlag makes os.OpenFile refuse a symbolic link.
const NoFollowFlag = syscall.O_NOFOLLOW

// GetCPUTime returns the CPU time that this process has used.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails for invalid arguments only.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// GetInode returns the inode number of a file and its number of links, or zeros if its file system has no inodes.
func GetInode(info fs.FileInfo) (number uint64, linkCount int) {
	if stat, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return stat.Ino, int(stat.Nlink)
	}
	return 0, 0
}

// TruncateDescriptor sets the size of an open file.
func TruncateDescriptor(descriptor uintptr, sizeBytes int64) error {
	return syscall.Ftruncate(int(descriptor), sizeBytes)
}
