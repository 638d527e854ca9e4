package chunkstore

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestOpenChangesNothingBecauseOfAFailedRead(t *testing.T) {
	f := newFixture(t, 2048, 100, 1)
	for _, hasOpenChunk := range []bool{true, false} {
		for firstFailure, readCount := 1, 1; firstFailure <= readCount; firstFailure++ {
			fs := f.copyFiles(t)
			if !hasOpenChunk {
				removeChunk(t, fs, f.open)
			}
			expected := readFiles(t, fs, testDirectory)
			readCount = 0
			store, err := Open(wrapFS(fs, func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt {
					if readCount++; readCount >= firstFailure {
						return syscall.EIO
					}
				}
				return nil
			}), testDirectory, f.genesis)
			if err == nil {
				require.NoError(t, store.Close())
			}
			require.Subset(t, readFiles(t, fs, testDirectory), expected, "reads fail from number %d", firstFailure)
		}
	}
}

func TestCorruptInodeIsDamageThatOpenDoesNotCorrect(t *testing.T) {
	err := wrapChunkError(ledger.ChunkName{FirstVersion: 1, LastVersion: 2}, 0, syscall.EBADMSG)
	require.True(t, isDamage(err))
	require.False(t, isInvalid(err))
}

func TestOpenCutsATornRecordOnAFullDisk(t *testing.T) {
	f := newFixture(t, 2048, 100, 1)
	fs, content := f.copyFiles(t), f.getFile(f.open)
	writeFile(t, fs, f.open.String(), content[:len(content)-3])
	store := f.openStore(t, wrapFS(fs, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, quarantineSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.NoError(t, store.GetRecoveredDamage(), "a torn write is no damage")
	f.completeAndCompare(t, store)
}

func TestPositionsAreKnownDuringAStalledWrite(t *testing.T) {
	f := newFixture(t, 20_000, 600, 1)
	var store *Store
	var answerCount int
	store = f.openStore(t, wrapFS(vfs.NewMem(), func(operation errorfs.Op) error {
		if store == nil || operation.Kind != errorfs.OpFileWriteAt && operation.Kind != errorfs.OpCreate {
			return nil
		}
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			_, _, _ = store.GetLastDeferredVersion(), store.GetArchivedVersion(), store.GetConfirmedID()
		}()
		select {
		case <-answered:
			answerCount++
			return nil
		case <-time.After(10 * time.Second):
			return errors.New("a position waits for the write")
		}
	}))
	// These frames fill several chunks, and the change to the next file holds the mutex of the Store.
	require.NoError(t, store.AppendFrames(f.joinFrames(0, 500)))
	require.NoError(t, store.WriteBuffered())
	require.Positive(t, answerCount)
}
