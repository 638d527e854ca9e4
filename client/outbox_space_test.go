package client

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// acknowledgeEntries removes the oldest entries without sending them.
func acknowledgeEntries(t *testing.T, outbox *Outbox, count int) {
	for range count {
		require.NoError(t, outbox.AbandonEntry(context.Background(), outbox.log.acknowledgedSequence+1, func(OutboxResult) error { return nil }))
	}
}

func TestOutboxKeepsTheSpaceToSendItsEntries(t *testing.T) {
	const volumeBytes = 64 << 10
	c, _ := newOutboxClient(t)
	outbox := openTestOutbox(t, c, t.TempDir())
	outbox.log.measureFreeBytes = func(*os.File) (int64, error) { return volumeBytes - outbox.log.sizeBytes, nil }
	// The second round needs the space of the first.
	for range 2 {
		var err error
		for err == nil && outbox.log.sizeBytes < volumeBytes {
			_, err = outbox.Append(newTestEntry("scan", 100))
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Greater(t, outbox.GetStatus().PendingCount, maxOutboxBatchEntries)
		for outbox.GetStatus().PendingCount > 0 {
			acknowledgeEntries(t, outbox, 1)
			require.LessOrEqual(t, outbox.log.sizeBytes, int64(volumeBytes))
		}
	}
}

func TestOutboxWorksAfterAFailedCompaction(t *testing.T) {
	c, _ := newOutboxClient(t)
	directory := t.TempDir()
	outbox := openTestOutbox(t, c, directory)
	require.NoError(t, os.Mkdir(filepath.Join(directory, outboxLogName+".tmp"), 0o700))
	appendTestEntries(t, outbox, newTestEntry("large", minCompactedBytes), newTestEntry("last", 1))
	acknowledgeEntries(t, outbox, 2)
	appendTestEntries(t, outbox, newTestEntry("later", 1))
}

func TestClosedOutboxIsNotLockedByAChildProcess(t *testing.T) {
	c, _ := newOutboxClient(t)
	directory := t.TempDir()
	outbox := openTestOutbox(t, c, directory)
	// Every child has such a copy of the descriptor between fork and exec.
	child := exec.CommandContext(t.Context(), "sleep", "3600")
	child.ExtraFiles = []*os.File{outbox.log.directory}
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The context has killed it.
	require.NoError(t, outbox.Close())
	openTestOutbox(t, c, directory)
}
