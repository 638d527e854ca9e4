//go:build linux || darwin

package client

import (
	"errors"
	"os"
	"runtime"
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

// setMarkerLock takes or releases a lock that conflicts with the POSIX lock of the Java outbox, which cannot lock a directory.
// Unlike that one, it belongs to the open file, so it survives the closing of another descriptor. On macOS, flock is such a lock.
// Only a conflict is an error, because a file system may lack these locks.
func setMarkerLock(marker *os.File, isLocked bool) (err error) {
	const setOpenFileLock = 37 // F_OFD_SETLK of Linux
	switch {
	case runtime.GOOS == "linux" && isLocked:
		err = syscall.FcntlFlock(marker.Fd(), setOpenFileLock, &syscall.Flock_t{Type: syscall.F_WRLCK})
	case runtime.GOOS == "linux":
		err = syscall.FcntlFlock(marker.Fd(), setOpenFileLock, &syscall.Flock_t{Type: syscall.F_UNLCK})
	case isLocked:
		err = lockFile(marker)
	default:
		err = unlockFile(marker)
	}
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EACCES) {
		return err
	}
	return nil
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
