package volume

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/internal/storage/datadir"
)

const forceRejoinPollInterval = 50 * time.Millisecond

// ForceRejoin makes the node that runs on dataDirectory stop waiting for its
// peers. The request is withdrawn unless that node takes it before ctx ends, so
// it never affects a later start.
func ForceRejoin(ctx context.Context, dataDirectory string) (err error) {
	lock, err := lockDirectory(dataDirectory, syscall.LOCK_SH)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	path := filepath.Join(dataDirectory, datadir.ForceRejoinFileName)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	for ctx.Err() == nil {
		time.Sleep(forceRejoinPollInterval)
		if reason, err := os.ReadFile(path); errors.Is(err, os.ErrNotExist) {
			return nil
		} else if len(reason) > 0 {
			return errors.Join(fmt.Errorf("the node refused the request: %s", reason), os.Remove(path))
		}
	}
	return errors.Join(fmt.Errorf("no running node took the request in %s", dataDirectory), os.Remove(path))
}

// TakeForceRejoinRequest removes the request file, and reports whether a call
// of ForceRejoin was waiting for that.
func TakeForceRejoinRequest(dataDirectory string) bool {
	path := filepath.Join(dataDirectory, datadir.ForceRejoinFileName)
	if _, err := os.Stat(path); err != nil {
		return false
	}
	lock, lockErr := lockDirectory(dataDirectory, syscall.LOCK_EX|syscall.LOCK_NB)
	if lockErr == nil {
		// Held across the removal, the lock delays a new request until after it.
		defer func() { _ = lock.Close() }()
	} else if !errors.Is(lockErr, syscall.EWOULDBLOCK) {
		return false
	}
	return os.Remove(path) == nil && lockErr != nil
}

// RefuseForceRejoinRequest writes reason into the request file, if there is one. After a failure, the request times out.
func RefuseForceRejoinRequest(dataDirectory, reason string) {
	if file, err := os.OpenFile(filepath.Join(dataDirectory, datadir.ForceRejoinFileName), os.O_WRONLY, 0); err == nil {
		_, _ = file.WriteString(reason)
		_ = file.Close()
	}
}

// lockDirectory calls flock with operation. Closing the result releases the lock.
func lockDirectory(path string, operation int) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), operation); err != nil {
		return nil, errors.Join(fmt.Errorf("lock directory %s: %w", path, err), directory.Close())
	}
	return directory, nil
}
