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

func getInode(info os.FileInfo) uint64 {
	return info.Sys().(*syscall.Stat_t).Ino
}
