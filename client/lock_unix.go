//go:build linux || darwin

package client

import (
	"errors"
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

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
