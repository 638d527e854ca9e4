//go:build linux || darwin

package client

import (
	"os"
	"syscall"
)

// lockFile fails if another open file has the lock. Closing file releases it.
func lockFile(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

// unlockFile also ends the lock of a child process that has inherited file and not yet run exec.
func unlockFile(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
}

func getInode(info os.FileInfo) uint64 {
	return info.Sys().(*syscall.Stat_t).Ino
}

// measureFreeBytes returns the space that an unprivileged process has on the file system of file.
func measureFreeBytes(file *os.File) (int64, error) {
	var usage syscall.Statfs_t
	err := syscall.Fstatfs(int(file.Fd()), &usage)
	return int64(usage.Bavail) * int64(usage.Bsize), err //nolint:unconvert // The type of Bsize depends on the platform.
}
