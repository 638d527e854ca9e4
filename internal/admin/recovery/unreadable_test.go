package recovery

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

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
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
	return &badBlockBucket{ledgerfixture.OpenBucket(t, directory), blockIndex, func(name string) bool {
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
			location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(14, 'a'))
			paths := location.ListPaths(pattern)
			bucket := newBadBlockBucket(t, location.Directory, paths[len(paths)-1], 0)
			current := location.ExtendLedger(4, 'a')
			result, err := current.RunBackup(bucket)
			require.NoError(t, err)
			require.Equal(t, 1, result.RepairCount)
			keptPaths := location.ListPaths("damaged/" + pattern + ".unreadable-*")
			require.Len(t, keptPaths, 1)
			require.True(t, bucket.isAffected(strings.TrimPrefix(keptPaths[0], location.Directory)), "the original file is not kept")
			restored, err := restore.Run(t.Context(), restore.Options{Target: newDryRun(current), Bucket: bucket, Genesis: current.Genesis})
			require.NoError(t, err)
			require.Empty(t, restored.Warnings)
			require.Equal(t, current.ComputeRoot(180).String(), restored.Parent.TreeRoot)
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
			location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(14, 'a'))
			var readCount atomic.Int64
			_, err := location.RunBackup(&badBlockBucket{ledgerfixture.OpenBucket(t, location.Directory), 0, func(name string) bool {
				return strings.Contains(name, fault.nameSubstring) && readCount.Add(1) <= fault.failureCount
			}})
			require.Empty(t, location.ListPaths("damaged/*"), "an object was moved")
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
			source := ledgerfixture.New(t).ExtendLedger(8, 'a')
			source.AppendRevocation()
			location := t.TempDir()
			directory := filepath.Join(location, source.Genesis.LedgerID, "increments")
			require.NoError(t, os.MkdirAll(directory, 0o700))
			writeIncrement := func(first, last ledger.Version) string {
				path := filepath.Join(directory, fmt.Sprintf("%020d-%020d.increment", last, first))
				content := append(new(ledger.ChunkHeader).AppendEncoding(nil, source.Genesis), bytes.Join(source.Frames[first-1:last], nil)...)
				require.NoError(t, os.WriteFile(path, content, 0o600))
				return path
			}
			writeIncrement(1, intactVersion)
			bucket := newBadBlockBucket(t, location, writeIncrement(intactVersion+1, source.GetLastVersion()), blockIndex)
			options := restore.Options{Target: newDryRun(source), Bucket: bucket, Genesis: source.Genesis}
			_, err := restore.Run(t.Context(), options)
			require.ErrorContains(t, err, "--to 10")
			options.Version = intactVersion - 1
			restored, err := restore.Run(t.Context(), options)
			require.NoError(t, err)
			require.NotEmpty(t, restored.Warnings)
			requireOneRevocation(t, restored.NewLedger)
		})
	}
}
