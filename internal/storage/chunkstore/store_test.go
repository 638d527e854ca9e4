package chunkstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/ledger"
)

func TestFilesAreIndependentOfBatchingAndRestarts(t *testing.T) {
	for _, chunkSizeBytes := range []int64{1024, 20_000, 200_000} {
		f := newFixture(t, chunkSizeBytes, 1500, 1)
		for seed := range uint64(5) {
			random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
			store := f.openStore(t, fs)
			for last := 1; last < len(f.frames); last = int(store.GetLastID().Version) {
				replayCount := random.IntN(min(last, 5))
				require.NoError(t, store.AppendFrames(f.joinFrames(last-replayCount, last+1+random.IntN(80))))
				switch random.IntN(6) {
				case 0:
					require.NoError(t, store.Sync())
					require.False(t, store.NeedsSync())
				case 1:
					require.NoError(t, store.StartWriteback())
				case 2:
					expected := store.GetLastID()
					require.NoError(t, store.WriteBuffered())
					store = f.openStore(t, fs) // A process crash keeps the page cache.
					require.Equal(t, expected, store.GetLastID())
				}
			}
			f.completeAndCompare(t, store)
		}
	}
}

func TestReadsAtEveryVersion(t *testing.T) {
	for _, chunkSizeBytes := range []int64{1024, 20_000} {
		f := newFixture(t, chunkSizeBytes, 1200, 1)
		store := f.openStore(t, vfs.NewMem())
		require.NoError(t, store.AppendFrames(f.joinFrames(0, 600)))
		require.NoError(t, store.Sync())
		require.NoError(t, store.AppendFrames(f.joinFrames(600, 1200)))
		require.True(t, store.NeedsSync(), "the reads must cover sealed, pending and open chunks")
		for index := range f.frames {
			version := ledger.Version(index + 1)
			f.checkRootHash(t, store, version)
			expected := f.joinFrames(index, index+1+index%20)
			for _, maxBytes := range []int{len(expected), len(expected) + ledger.FrameHeaderBytes} {
				actual, err := store.ReadFrames(version, maxBytes)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
		}
		frames, err := store.ReadFrames(499, 0)
		require.NoError(t, err)
		require.Equal(t, f.frames[498], frames)
		frames, err = store.ReadFrames(1201, 1000)
		require.NoError(t, err)
		require.Empty(t, frames)
		_, err = store.ReadFrames(0, 1000)
		require.ErrorIs(t, err, ErrNotFound)
		_, err = store.GetRootHash(1201)
		require.ErrorIs(t, err, ErrNotFound)
	}
}

func TestRejectedFramesLeaveNoTrace(t *testing.T) {
	f := newFixture(t, 1024, 100, 1)
	store := f.openStore(t, vfs.NewMem())
	require.NoError(t, store.AppendFrames(f.joinFrames(0, 2)))
	oversized := appendFrame(nil, ledger.TransactionID{Term: 2, Version: 4}, make([]byte, 2000))
	require.ErrorIs(t, store.AppendFrames(oversized), ErrVersionGap)
	require.ErrorIs(t, store.AppendFrames(appendFrame(nil, ledger.TransactionID{Term: 9, Version: 2}, nil)), ErrDiverged)
	require.ErrorIs(t, store.AppendFrames(f.frames[2][:10]), ledger.ErrTruncated)
	damaged := bytes.Clone(f.frames[2])
	damaged[12]++
	require.ErrorIs(t, store.AppendFrames(damaged), ledger.ErrCorrupt)
	f.completeAndCompare(t, store)
	require.ErrorIs(t, store.AppendFrames(f.frames[2]), ErrClosed)
	require.NoError(t, store.Close())
}

// wrapFS calls intercept before each operation, which fails if intercept does.
func wrapFS(fs vfs.FS, intercept func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(intercept))
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func TestAppendSyncsOnlyAtPendingLimit(t *testing.T) {
	syncCount := 0
	store, err := Open(wrapFS(vfs.NewMem(), func(operation errorfs.Op) error {
		if isSync(operation) || operation.Kind == errorfs.OpRename {
			syncCount++
		}
		return nil
	}), testDirectory, newGenesis(t, 1, 1024))
	require.NoError(t, err)
	syncCount = 0
	for version := ledger.Version(2); version <= maxPendingChunks+2; version++ {
		require.Zero(t, syncCount)
		require.NoError(t, store.AppendFrames(appendFrame(nil, ledger.TransactionID{Term: 2, Version: version}, make([]byte, 1024))))
	}
	require.Len(t, store.ListSealedChunks(), maxPendingChunks)
	require.Len(t, store.unsealed, 2)
}

func TestAppendProceedsDuringFsync(t *testing.T) {
	f := newFixture(t, 4096, 300, 1)
	var store *Store
	store = f.openStore(t, wrapFS(vfs.NewMem(), func(operation errorfs.Op) error {
		if store == nil || !isSync(operation) {
			return nil
		}
		last := int(store.GetLastID().Version)
		return store.AppendFrames(f.joinFrames(last, last+40)) // Deadlocks if Sync holds the append lock.
	}))
	require.NoError(t, store.AppendFrames(f.joinFrames(0, 100)))
	require.NoError(t, store.Sync())
	require.Greater(t, store.GetLastID().Version, ledger.Version(100))
	f.completeAndCompare(t, store)
}

func TestAppendProceedsDuringAWrite(t *testing.T) {
	f, isArmed := newFixture(t, 200_000, 1500, 1), false
	var store *Store
	store = f.openStore(t, wrapFS(vfs.NewMem(), func(operation errorfs.Op) error {
		if isArmed && operation.Kind == errorfs.OpFileWriteAt {
			isArmed = false
			require.False(t, store.MayAppendWrite(len(f.joinFrames(100, 200))))
			return store.AppendFrames(f.joinFrames(100, 200))
		}
		return nil
	}))
	require.NoError(t, store.AppendFrames(f.joinFrames(0, 100)))
	isArmed = true
	require.NoError(t, store.WriteBuffered())
	require.EqualValues(t, 200, store.GetLastID().Version)
	f.checkRootHash(t, store, 150)
	f.completeAndCompare(t, store)
}

func TestAppendResumesAfterFullDisk(t *testing.T) {
	f := newFixture(t, 2048, 600, 1)
	random, isFailing := rand.New(rand.NewPCG(1, 1)), false
	store := f.openStore(t, wrapFS(vfs.NewMem(), func(operation errorfs.Op) error {
		if isFailing && operation.Kind != errorfs.OpFileClose && random.IntN(3) == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	isFailing = true
	failureCount := 0
	for frames := f.joinFrames(0, 600); ; failureCount++ {
		err := store.AppendFrames(frames)
		if err == nil {
			break
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	require.Positive(t, failureCount)
	isFailing = false
	f.completeAndCompare(t, store)
}

func TestFailedFsyncIsTerminal(t *testing.T) {
	f := newFixture(t, 2048, 100, 1)
	isFailing := false
	store := f.openStore(t, wrapFS(vfs.NewMem(), func(operation errorfs.Op) error {
		if isFailing && isSync(operation) {
			return syscall.EIO
		}
		return nil
	}))
	require.NoError(t, store.AppendFrames(f.joinFrames(0, 99)))
	isFailing = true
	require.ErrorIs(t, store.Sync(), syscall.EIO)
	isFailing = false
	require.ErrorIs(t, store.Sync(), syscall.EIO)
	require.ErrorIs(t, store.AppendFrames(f.frames[99]), syscall.EIO)
	require.ErrorIs(t, store.Close(), syscall.EIO)
	require.Empty(t, store.ListSealedChunks())
}

func TestConcurrentUseOnDisk(t *testing.T) {
	f := newFixture(t, 70_000, 4000, 1)
	store, err := Open(vfs.Default, filepath.Join(t.TempDir(), testDirectory), f.genesis)
	require.NoError(t, err)
	readLast := func() error {
		version := store.GetLastID().Version
		root, err := store.GetRootHash(version)
		if err != nil {
			return err
		}
		frame, err := store.ReadFrames(version, 1)
		if err == nil && (!bytes.Equal(frame, f.frames[version-1]) || !bytes.Equal(root[:], f.tree.HashAt(uint64(version)))) {
			return fmt.Errorf("frame or root of version %d differs", version)
		}
		return err
	}
	var group errgroup.Group
	var started sync.WaitGroup
	for _, operation := range []func() error{store.Sync, store.StartWriteback, readLast, readLast} {
		started.Add(1)
		group.Go(func() (err error) {
			started.Done()
			for err == nil && int(store.GetLastID().Version) < len(f.frames) {
				err = operation()
			}
			return err
		})
	}
	started.Wait()
	for _, frame := range f.frames {
		require.NoError(t, store.AppendFrames(frame))
	}
	require.NoError(t, group.Wait())
	f.completeAndCompare(t, store)
}

// newBenchmarkStore returns a store and a function that encodes its next 100 records of about 400 bytes.
func newBenchmarkStore(b *testing.B) (*Store, func() []byte) {
	b.Helper()
	store, err := Open(vfs.Default, filepath.Join(b.TempDir(), "ledger"), newGenesis(b, 1, ledger.DefaultChunkSizeBytes))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	var frames []byte
	value := make([]byte, 376)
	return store, func() []byte {
		frames = frames[:0]
		last := store.GetLastID().Version
		for index := range ledger.Version(100) {
			frames = appendFrame(frames, ledger.TransactionID{Term: 2, Version: last + 1 + index}, value)
		}
		return frames
	}
}

func BenchmarkAppend100Frames(b *testing.B) {
	store, encodeBatch := newBenchmarkStore(b)
	for b.Loop() {
		b.StopTimer()
		frames := encodeBatch()
		b.StartTimer()
		require.NoError(b, store.AppendFrames(frames))
	}
}

func BenchmarkFullChunk(b *testing.B) {
	store, encodeBatch := newBenchmarkStore(b)
	for !store.NeedsSync() {
		require.NoError(b, store.AppendFrames(encodeBatch()))
	}
	require.NoError(b, store.Sync())
	versionCount := store.ListSealedChunks()[0].LastVersion
	b.Run("GetRootHash", func(b *testing.B) {
		for b.Loop() {
			_, err := store.GetRootHash(1 + rand.N(versionCount))
			require.NoError(b, err)
		}
	})
	b.Run("ReadOneFrame", func(b *testing.B) {
		for b.Loop() {
			_, err := store.ReadFrames(1+rand.N(versionCount), 1)
			require.NoError(b, err)
		}
	})
	b.Run("VerifyChunk", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, store.VerifyChunk(1, nil))
		}
	})
}
