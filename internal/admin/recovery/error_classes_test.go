package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

// newRequestFailure returns the error of a location whose directory is missing.
func newRequestFailure(t *testing.T) error {
	_, err := ledgerfixture.OpenBucket(t, filepath.Join(t.TempDir(), "unmounted")).GetObjectSize(t.Context(), "object")
	require.ErrorIs(t, err, fs.ErrNotExist)
	return err
}

func TestNoOutageIsAVerdictOnTheSource(t *testing.T) {
	newPathError := func(operation string, errno syscall.Errno) error {
		return &fs.PathError{Op: operation, Path: "file", Err: errno}
	}
	unreadable := objectstore.MarkUnreadable(newPathError("read", syscall.EIO))
	require.True(t, ledgercopy.IsChunkLost(unreadable))
	require.False(t, ledgercopy.IsOutage(fmt.Errorf("%w: %w", store.ErrDamaged, newPathError("open", syscall.ENOENT))), "a snapshot lacks a file")
	for _, outage := range []error{
		newRequestFailure(t), newPathError("write", syscall.ENOSPC), newPathError("write", syscall.EDQUOT), newPathError("open", syscall.EMFILE),
		newPathError("open", syscall.EACCES), newPathError("sync", syscall.EIO), newPathError("read", syscall.EIO),
	} {
		for _, err := range []error{outage, errors.Join(unreadable, newPathError("open", syscall.ENOENT), archive.ErrDamaged, outage)} {
			require.True(t, ledgercopy.IsOutage(err), err)
			require.False(t, ledgercopy.IsChunkLost(err) || ledgercopy.IsDamage(err), err)
		}
	}
}

// failingReadBucket fails the first failureCount reads of run records.
type failingReadBucket struct {
	objectstore.Bucket
	failure      error
	failureCount atomic.Int64
}

func (b *failingReadBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	if strings.Contains(name, "/runs/") && b.failureCount.Add(-1) >= 0 {
		return b.failure
	}
	return b.Bucket.ReadObject(ctx, name, offset, lengthBytes, output)
}

func TestFailedReadOfARunRecordHidesNoFullHistory(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(14, 'a'))
	bucket := &failingReadBucket{Bucket: ledgerfixture.OpenBucket(t, location.Directory), failure: newRequestFailure(t)}
	requireFullHistory := func() {
		stored, err := ledgercopy.List(t.Context(), bucket, location.Genesis)
		require.NoError(t, err)
		require.Equal(t, location.GetLastVersion(), stored.FullHistoryVersion, "the full run is forgotten")
	}
	bucket.failureCount.Store(1)
	requireFullHistory()

	bucket.failureCount.Store(1000)
	_, err := archive.New(bucket, location.Genesis.LedgerID).ReadLastRun(t.Context())
	require.ErrorIs(t, err, bucket.failure)

	bucket.failureCount.Store(0)
	_, err = location.ExtendLedger(1, 'a').RunBackup(bucket)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(location.ListPaths("runs/*")[1], []byte("damaged"), 0o600))
	requireFullHistory()
}

// partlyReadableContent fails each read that includes the byte at failingOffset.
type partlyReadableContent struct {
	content       []byte
	failingOffset int64
	failure       error
	failureCount  int
}

func (c *partlyReadableContent) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= c.failingOffset && c.failingOffset < offset+int64(len(buffer)) {
		c.failureCount++
		return 0, c.failure
	}
	return copy(buffer, c.content[offset:]), nil
}

func TestFailedReadIsRepeatedOnlyForAFrameThatNothingElseSupplies(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(14, 'a')
	chunk, header := source.BuildChunks(ledgerfixture.DamageVersions())[0], source.Genesis.GetFirstChunkHeader()
	newCopy := func(name ledger.ChunkName, content io.ReaderAt, sizeBytes int) ledgercopy.Chunk {
		return ledgercopy.NewStoredCopy(name, name.LastVersion, "copy", func() (*io.SectionReader, error) { return io.NewSectionReader(content, 0, int64(sizeBytes)), nil })
	}
	for _, failure := range []error{newRequestFailure(t), objectstore.ErrUnreadable} {
		for _, usesLog := range []bool{false, true} {
			content := &partlyReadableContent{content: chunk.Content, failingOffset: int64(len(chunk.Content) / 2), failure: failure}
			copies := &ledgercopy.Reader{Genesis: source.Genesis, Copies: []ledgercopy.Chunk{newCopy(chunk.Name, content, len(chunk.Content))}}
			// Only the failing copy has the last frames.
			if usesLog {
				copies.Logs = append(copies.Logs, func(version ledger.Version) ([]byte, error) {
					if version == 0 || version > chunk.Name.LastVersion-2 {
						return nil, nil
					}
					return source.Frames[version-1], nil
				})
			} else {
				copies.AddCopies(newCopy(ledger.ChunkName{FirstVersion: 1}, strings.NewReader(string(chunk.Content)), len(chunk.Content)*3/4))
			}
			end, err := copies.ReadChunk(t.Context(), &header, chunk.Name.LastVersion, nil)
			require.NoError(t, errors.Join(err, end.Damage))
			require.True(t, end.IsSealed)
			require.Equal(t, 1, content.failureCount, "the failed read was repeated")
		}
	}
}

func TestFailedReadOfAnIntactLogIsNoMissingRecord(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	survivor, err := openSurvivor(t.Context(), writeLoggingSurvivor(source, 1, loggedWrite{2, "only in the log"}), source.Genesis)
	require.NoError(t, err)
	require.NoError(t, survivor.log.Close()) // Each further read fails.
	copies := &ledgercopy.Reader{Genesis: source.Genesis, Copies: survivor.chunks, Logs: []ledgercopy.FrameFinder{survivor.newFrameFinder(survivor.LastID.Version)}}
	_, err = mergeLedger(t.Context(), copies, t.TempDir(), 1, survivor.LastID.Version)
	require.ErrorIs(t, err, os.ErrClosed, "the failed read ends the ledger")
	require.True(t, ledgercopy.IsOutage(err))
}

func TestFailedReadOfAnIdentityIsNoDamage(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	directory := writeLoggingSurvivor(source, 0)
	path := filepath.Join(directory, "identity.json")
	require.NoError(t, errors.Join(os.Remove(path), os.Symlink(path, path)))
	_, err := recoverDirectories(source, Options{AcceptLoss: true}, directory)
	require.ErrorIs(t, err, syscall.ELOOP)
}
