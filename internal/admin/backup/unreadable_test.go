package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

// badBlockBucket fails the reads of one block of each object that isAffected selects.
type badBlockBucket struct {
	objectstore.Bucket
	blockIndex int64
	isAffected func(name string) bool
}

// newBadBlockBucket binds the fault to the inode at path, so a replacement of the object is readable.
func newBadBlockBucket(t *testing.T, directory, path string, blockIndex int64) *badBlockBucket {
	damaged, err := os.Stat(path)
	require.NoError(t, err)
	return &badBlockBucket{openTestBucket(t, directory), blockIndex, func(name string) bool {
		info, err := os.Stat(filepath.Join(directory, name))
		return err == nil && os.SameFile(info, damaged)
	}}
}

func (b *badBlockBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	var content bytes.Buffer
	if err := b.Bucket.ReadObject(ctx, name, offset, lengthBytes, &content); err != nil {
		return err
	}
	var failure error
	if start := b.blockIndex*iofault.BlockBytes - offset; start > -iofault.BlockBytes && max(start, 0) < int64(content.Len()) && b.isAffected(name) {
		content.Truncate(int(max(start, 0)))
		failure = objectstore.ErrUnreadable
	}
	if _, err := content.WriteTo(output); err != nil {
		return err
	}
	return failure
}

func TestBackupReplacesAnUnreadableObjectAndKeepsItsFile(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	for _, pattern := range []string{"archive.json", "ledger/*", "tails/*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			location := newTestLocation(newTestLedger(t).extendLedger(14, 'a'))
			paths := location.listPaths(pattern)
			bucket := newBadBlockBucket(t, location.directory, paths[len(paths)-1], 0)
			current := location.extendLedger(4, 'a')
			result, err := current.runBackup(bucket)
			require.NoError(t, err)
			require.Equal(t, 1, result.RepairCount)
			keptPaths := location.listPaths("damaged/" + pattern + ".unreadable-*")
			require.Len(t, keptPaths, 1)
			require.True(t, bucket.isAffected(strings.TrimPrefix(keptPaths[0], location.directory)), "the original file is not kept")
			restored, err := Restore(t.Context(), RestoreOptions{Target: current.newDryRun(), Bucket: bucket, Genesis: current.genesis})
			require.NoError(t, err)
			require.Empty(t, restored.Warnings)
			require.Equal(t, current.computeRoot(180).String(), restored.Parent.TreeRoot)
		})
	}
}

func TestTransientReadErrorMovesNoObject(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	for name, fault := range map[string]struct {
		nameSubstring string
		failureCount  int64
		expectedError string
	}{
		"within the retries": {"archive.json", 3, ""},
		"beyond the retries": {"archive.json", 6, "transient"},
		"every object":       {"", 1000, "unreadable"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			location := newTestLocation(newTestLedger(t).extendLedger(14, 'a'))
			var readCount atomic.Int64
			_, err := location.runBackup(&badBlockBucket{openTestBucket(t, location.directory), 0, func(name string) bool {
				return strings.Contains(name, fault.nameSubstring) && readCount.Add(1) <= fault.failureCount
			}})
			require.Empty(t, location.listPaths("damaged/*"), "an object was moved")
			if fault.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, fault.expectedError)
			}
		})
	}
}

func TestUnreadableBlockOfAnIncrementCostsOnlyItsRecords(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	const intactVersion = 11
	for _, blockIndex := range []int64{0, 1} {
		t.Run(fmt.Sprint(blockIndex), func(t *testing.T) {
			t.Parallel()
			// The revocation is in a later block of the same segment.
			source := newTestLedger(t).extendLedger(8, 'a')
			source.appendRevocation()
			location := t.TempDir()
			directory := filepath.Join(location, source.genesis.LedgerID, "increments")
			require.NoError(t, os.MkdirAll(directory, 0o700))
			writeIncrement := func(first, last ledger.Version) string {
				path := filepath.Join(directory, fmt.Sprintf("%020d-%020d.increment", last, first))
				content := append(new(ledger.ChunkHeader).AppendEncoding(nil, source.genesis), bytes.Join(source.frames[first-1:last], nil)...)
				require.NoError(t, os.WriteFile(path, content, 0o600))
				return path
			}
			writeIncrement(1, intactVersion)
			bucket := newBadBlockBucket(t, location, writeIncrement(intactVersion+1, source.getLastVersion()), blockIndex)
			options := RestoreOptions{Target: source.newDryRun(), Bucket: bucket, Genesis: source.genesis}
			_, err := Restore(t.Context(), options)
			require.ErrorContains(t, err, "--to 10")
			options.Version = intactVersion - 1
			restored, err := Restore(t.Context(), options)
			require.NoError(t, err)
			require.NotEmpty(t, restored.Warnings)
			requireOneRevocation(t, restored.NewLedger)
		})
	}
}
