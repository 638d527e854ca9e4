package client

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// The reserve is a file that holds the disk space which the sender needs. The free space that a file system
// reports is no substitute: it omits quotas, and a copy-on-write file system cannot write all of it.
//
// Invariant: entries are written only while the reserve is complete, so deleting it frees the space to send them.
const (
	outboxReserveName = "outbox.reserve"
	// entryReserveBytes covers the batch and acknowledgement records of one pending entry.
	entryReserveBytes = 384
	// baseReserveBytes covers the file that replaces an empty log.
	baseReserveBytes  = 16 << 10
	reserveBlockBytes = 4 << 10
	// The reserve is half as large as the log up to this size, because btrfs can need megabytes of metadata space for a write or a rename.
	maxMetadataReserveBytes = 4 << 20
)

func (l *outboxLog) getReservePath() string {
	return filepath.Join(filepath.Dir(l.path), outboxReserveName)
}

// allocateReserve includes appendedBytes, because opening writes an interrupted append again.
// A power loss only frees the space, so nothing is synced.
func (l *outboxLog) allocateReserve(pendingCount, appendedBytes int64) error {
	neededBytes := baseReserveBytes + max(pendingCount*entryReserveBytes, min(l.sizeBytes/2, maxMetadataReserveBytes)) + appendedBytes
	file, err := os.OpenFile(l.getReservePath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	for ; err == nil && sizeBytes < neededBytes; sizeBytes += reserveBlockBytes {
		content := make([]byte, reserveBlockBytes)
		_, _ = rand.Read(content) // It never fails. Random bytes cannot be compressed or deduplicated.
		_, err = l.writeAt(file, content, sizeBytes)
	}
	return errors.Join(err, file.Close())
}

func (l *outboxLog) releaseReserve() {
	_ = os.Remove(l.getReservePath()) // The next write reports a lack of space.
}

// releaseIfDiskFull returns err.
func (l *outboxLog) releaseIfDiskFull(err error) error {
	if isDiskFull(err) {
		l.releaseReserve()
	}
	return err
}

// retryIfDiskFull calls write, and on a full disk again with the space of the reserve.
func (l *outboxLog) retryIfDiskFull(write func() error) error {
	if err := l.releaseIfDiskFull(write()); !isDiskFull(err) {
		return err
	}
	return write()
}
