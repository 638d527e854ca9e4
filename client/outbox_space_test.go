package client

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

func measureUsedBytes(t *testing.T, directory string) (usedBytes int64) {
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, file := range files {
		info, err := file.Info()
		require.NoError(t, err)
		usedBytes += info.Size()
	}
	return usedBytes
}

// limitVolume fails each write that would take the outbox's directory beyond *volumeBytes. As on a copy-on-write file system, an overwrite needs space too.
func limitVolume(t *testing.T, outbox *Outbox, volumeBytes *int64) {
	outbox.log.writeAt = func(file *os.File, content []byte, offset int64) (int, error) {
		if measureUsedBytes(t, filepath.Dir(outbox.log.path))+int64(len(content)) > *volumeBytes {
			return 0, syscall.ENOSPC
		}
		return file.WriteAt(content, offset)
	}
}

func TestOutboxKeepsTheSpaceToSendItsEntries(t *testing.T) {
	volumeBytes := int64(64 << 10)
	c, _ := newOutboxClient(t)
	outbox := openTestOutbox(t, c, t.TempDir())
	limitVolume(t, outbox, &volumeBytes)
	// The second round needs the space of the first.
	for range 2 {
		var err error
		for err == nil {
			_, err = outbox.Append(newTestEntry("scan", 100))
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Greater(t, outbox.GetStatus().PendingCount, maxOutboxBatchEntries)
		acknowledgeEntries(t, outbox, outbox.GetStatus().PendingCount)
	}
}

func TestOutboxSendsAfterAnotherProgramFillsTheDisk(t *testing.T) {
	c, _ := newOutboxClient(t)
	directory := t.TempDir()
	outbox := openTestOutbox(t, c, directory)
	appendTestEntries(t, outbox, slices.Repeat([]OutboxEntry{newTestEntry("scan", 100)}, 100)...)
	volumeBytes := measureUsedBytes(t, directory)
	limitVolume(t, outbox, &volumeBytes)
	acknowledgeEntries(t, outbox, 100)
}

func TestOutboxReserveCoversEachPendingEntry(t *testing.T) {
	// With this many small entries, the reserve per entry exceeds half of the log.
	const entryCount = 1000
	c, _ := newOutboxClient(t)
	directory := t.TempDir()
	outbox := openTestOutbox(t, c, directory)
	for range entryCount / 20 {
		appendTestEntries(t, outbox, slices.Repeat([]OutboxEntry{newTestEntry("", 1)}, 20)...)
	}
	info, err := os.Stat(outbox.log.getReservePath())
	require.NoError(t, err)
	require.GreaterOrEqual(t, info.Size(), int64(16<<10+entryCount*384), "the size that docs/reference/outbox.md states")
}

func TestOutboxSendsAfterACompactionAndAFullDisk(t *testing.T) {
	c, _ := newOutboxClient(t)
	directory := t.TempDir()
	outbox := openTestOutbox(t, c, directory)
	appendTestEntries(t, outbox, newTestEntry("large", minCompactedBytes), newTestEntry("pending", 1))
	acknowledgeEntries(t, outbox, 1)
	_, _, err := outbox.readPendingResults()
	require.NoError(t, err)
	require.EqualValues(t, 1, outbox.log.headerSequence)
	volumeBytes := measureUsedBytes(t, directory)
	limitVolume(t, outbox, &volumeBytes)
	acknowledgeEntries(t, outbox, 1)
}

func TestAppendOnAFullDiskPreservesTheLog(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip("needs /dev/full")
	}
	c, _ := newOutboxClient(t)
	outbox := openTestOutbox(t, c, t.TempDir())
	appendTestEntries(t, outbox, newTestEntry("sent", 1))
	acknowledgeEntries(t, outbox, 1)
	require.NoError(t, os.Symlink("/dev/full", outbox.log.path+".tmp"))
	// As on a full ext4 volume, only the allocated blocks of a file are writable.
	const blockBytes = 4096
	outbox.log.writeAt = func(file *os.File, content []byte, offset int64) (int, error) {
		info, err := file.Stat()
		require.NoError(t, err)
		if offset+int64(len(content)) > (info.Size()+blockBytes-1)/blockBytes*blockBytes {
			return 0, syscall.ENOSPC
		}
		return file.WriteAt(content, offset)
	}
	_, err := outbox.Append(newTestEntry("refused", blockBytes))
	require.ErrorIs(t, err, syscall.ENOSPC)
	outbox.log.writeAt = (*os.File).WriteAt
	appendTestEntries(t, outbox, newTestEntry("later", 1))
	require.Equal(t, OutboxStatus{LastSequence: 2, LastReference: "later", PendingCount: 1}, outbox.GetStatus())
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
