package backup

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
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

// newRequestFailure returns the error of a location whose directory is missing.
func newRequestFailure(t *testing.T) error {
	_, err := openTestBucket(t, filepath.Join(t.TempDir(), "unmounted")).GetObjectSize(t.Context(), "object")
	require.ErrorIs(t, err, fs.ErrNotExist)
	return err
}

func TestNoOutageIsAVerdictOnTheSource(t *testing.T) {
	newPathError := func(operation string, errno syscall.Errno) error {
		return &fs.PathError{Op: operation, Path: "file", Err: errno}
	}
	unreadable := objectstore.MarkUnreadable(newPathError("read", syscall.EIO))
	require.True(t, isChunkLost(unreadable))
	require.False(t, isOutage(fmt.Errorf("%w: %w", store.ErrDamaged, newPathError("open", syscall.ENOENT))), "a snapshot lacks a file")
	for _, outage := range []error{
		newRequestFailure(t), newPathError("write", syscall.ENOSPC), newPathError("write", syscall.EDQUOT), newPathError("open", syscall.EMFILE),
		newPathError("open", syscall.EACCES), newPathError("sync", syscall.EIO), newPathError("read", syscall.EIO),
	} {
		for _, err := range []error{outage, errors.Join(unreadable, newPathError("open", syscall.ENOENT), archive.ErrDamaged, outage)} {
			require.True(t, isOutage(err), err)
			require.False(t, isChunkLost(err) || isDamage(err), err)
		}
	}
}

func TestMissingHistoryLocationIsNoLostChunk(t *testing.T) {
	location := newTestLocation(newTestLedger(t).extendLedger(14, 'a'))
	chunk := location.chunks[1]
	location.replaceChunk(chunk.name, nil)
	unmounted := archive.New(openTestBucket(t, filepath.Join(t.TempDir(), "unmounted")), location.genesis.LedgerID)
	_, err := unmounted.ListSnapshots(t.Context())
	reader := &historyReader{
		genesis: location.genesis, end: ledger.Checkpoint{Version: chunk.name.LastVersion, Root: location.computeRoot(chunk.name.LastVersion)},
		sources: []chunkSource{{func() (*ledgerCopies, error) { return nil, err }}},
	}
	_, err = reader.readPreviousChunk(t.Context())
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.False(t, isChunkLost(err))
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
	location := newTestLocation(newTestLedger(t).extendLedger(14, 'a'))
	bucket := &failingReadBucket{Bucket: openTestBucket(t, location.directory), failure: newRequestFailure(t)}
	requireFullHistory := func() {
		stored, err := listStoredLedger(t.Context(), bucket, location.genesis)
		require.NoError(t, err)
		require.Equal(t, location.getLastVersion(), stored.fullHistoryVersion, "the full run is forgotten")
	}
	bucket.failureCount.Store(1)
	requireFullHistory()

	bucket.failureCount.Store(1000)
	_, err := archive.New(bucket, location.genesis.LedgerID).ReadLastRun(t.Context())
	require.ErrorIs(t, err, bucket.failure)

	bucket.failureCount.Store(0)
	_, err = location.extendLedger(1, 'a').runBackup(bucket)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(location.listPaths("runs/*")[1], []byte("damaged"), 0o600))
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
	source := newTestLedger(t).extendLedger(14, 'a')
	chunk, header := source.buildChunks(damageVersions())[0], source.genesis.GetFirstChunkHeader()
	newCopy := func(name ledger.ChunkName, content io.ReaderAt, sizeBytes int) chunkCopy {
		return newStoredCopy(name, name.LastVersion, "copy", func() (*io.SectionReader, error) { return io.NewSectionReader(content, 0, int64(sizeBytes)), nil })
	}
	for _, failure := range []error{newRequestFailure(t), objectstore.ErrUnreadable} {
		for _, usesLog := range []bool{false, true} {
			content := &partlyReadableContent{content: chunk.content, failingOffset: int64(len(chunk.content) / 2), failure: failure}
			copies := &ledgerCopies{genesis: source.genesis, copies: []chunkCopy{newCopy(chunk.name, content, len(chunk.content))}}
			// Only the failing copy has the last frames.
			if usesLog {
				copies.logs = append(copies.logs, func(version ledger.Version) ([]byte, error) {
					if version == 0 || version > chunk.name.LastVersion-2 {
						return nil, nil
					}
					return source.frames[version-1], nil
				})
			} else {
				copies.addCopies(newCopy(ledger.ChunkName{FirstVersion: 1}, strings.NewReader(string(chunk.content)), len(chunk.content)*3/4))
			}
			end, err := copies.readChunk(t.Context(), &header, chunk.name.LastVersion, nil)
			require.NoError(t, errors.Join(err, end.damage))
			require.True(t, end.isSealed)
			require.Equal(t, 1, content.failureCount, "the failed read was repeated")
		}
	}
}

func TestFailedReadOfAnIntactLogIsNoMissingRecord(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	survivor, err := openSurvivor(t.Context(), source.writeLoggingSurvivor(1, loggedWrite{2, "only in the log"}), source.genesis)
	require.NoError(t, err)
	require.NoError(t, survivor.log.Close()) // Each further read fails.
	copies := &ledgerCopies{genesis: source.genesis, copies: survivor.chunks, logs: []frameFinder{survivor.newFrameFinder(survivor.LastID.Version)}}
	_, err = mergeLedger(t.Context(), copies, t.TempDir(), 1, survivor.LastID.Version)
	require.ErrorIs(t, err, os.ErrClosed, "the failed read ends the ledger")
	require.True(t, isOutage(err))
}

func TestFailedReadOfAnIdentityIsNoDamage(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	directory := source.writeLoggingSurvivor(0)
	path := filepath.Join(directory, "identity.json")
	require.NoError(t, errors.Join(os.Remove(path), os.Symlink(path, path)))
	_, err := source.recoverDirectories(RecoverOptions{AcceptLoss: true}, directory)
	require.ErrorIs(t, err, syscall.ELOOP)
}
