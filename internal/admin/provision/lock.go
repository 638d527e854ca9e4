package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
)

const (
	lockPollInterval = 5 * time.Millisecond
	// A command prepares files in directories with these prefixes: a node's in the cluster directory, a certificate in the node's.
	nodeStagingPrefix        = ".node-"
	certificateStagingPrefix = ".certificate-"
)

// LockClusterDirectory waits until no other command changes clusterDirectory, and deletes the keys that an
// interrupted one had prepared. A command holds the lock from its first read to its last write of a change.
func LockClusterDirectory(ctx context.Context, clusterDirectory string) (unlock func(), err error) {
	directory, err := os.Open(clusterDirectory)
	if err != nil {
		return nil, err
	}
	for {
		err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if !errors.Is(err, syscall.EWOULDBLOCK) || !timing.SleepContext(ctx, lockPollInterval) {
			break
		}
	}
	// Some network file systems cannot lock a directory.
	if err == nil || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.ENOLCK) || errors.Is(err, syscall.EBADF) {
		err = removeStagingDirectories(clusterDirectory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", clusterDirectory, err), directory.Close())
	}
	return func() { _ = directory.Close() }, nil // Nothing was written through it.
}

func removeStagingDirectories(clusterDirectory string) (err error) {
	// Glob fails only for a malformed pattern.
	nodes, _ := fs.Glob(os.DirFS(clusterDirectory), nodeStagingPrefix+"[0-9]*")
	certificates, _ := fs.Glob(os.DirFS(clusterDirectory), "node-*/"+certificateStagingPrefix+"[0-9]*")
	for _, name := range slices.Concat(nodes, certificates) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(clusterDirectory, name)))
	}
	return err
}
