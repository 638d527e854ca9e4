package chunkstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// OpenChunk makes the fixture the Archive of its own chunks.
func (f *fixture) OpenChunk(version ledger.Version) (ledger.ChunkName, *io.SectionReader, error) {
	name := f.sealed[slices.IndexFunc(f.sealed, func(name ledger.ChunkName) bool { return name.LastVersion >= version })]
	return name, io.NewSectionReader(bytes.NewReader(f.getFile(name)), 0, int64(len(f.getFile(name)))), nil
}

func (*fixture) ReportDamage(ledger.ChunkName, error) {}

func TestReadsDuringPruning(t *testing.T) {
	f := newFixture(t, 2048, 600, 1)
	store := f.openStore(t, f.copyFiles(t))
	store.SetArchive(f)
	var pruner sync.WaitGroup
	var pruneErr error
	pruner.Go(func() {
		for _, name := range append(f.sealed[1:], f.open) {
			pruneErr = errors.Join(pruneErr, store.Prune(name.FirstVersion))
		}
	})
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		version := 1 + random.IntN(len(f.frames))
		f.checkRootHash(t, store, ledger.Version(version))
		frames, err := store.ReadFrames(ledger.Version(version), 1<<20)
		require.NoError(t, err)
		require.True(t, bytes.Equal(f.joinFrames(version-1, len(f.frames)), frames))
		name := f.sealed[random.IntN(len(f.sealed))]
		require.NoError(t, store.VerifyChunk(name.FirstVersion, nil))
		file, err := store.OpenChunkFile(name.FirstVersion)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		require.True(t, bytes.Equal(f.getFile(name), content))
	}
	pruner.Wait()
	require.NoError(t, pruneErr)
	require.Len(t, readFiles(t, store.fs, testDirectory), 1)

	store = f.openStore(t, store.fs)
	f.checkRootHash(t, store, f.open.FirstVersion-1)
	_, err := store.ReadFrames(1, 1)
	require.ErrorIs(t, err, ErrArchiveUnavailable)
}

type blockedArchive struct{ entered, released chan struct{} }

func (a blockedArchive) OpenChunk(ledger.Version) (ledger.ChunkName, *io.SectionReader, error) {
	close(a.entered)
	<-a.released
	return ledger.ChunkName{}, nil, io.EOF
}

func (blockedArchive) ReportDamage(ledger.ChunkName, error) {}

func TestHangingArchiveBlocksNoOtherCall(t *testing.T) {
	f := newFixture(t, 2048, 600, 1)
	store := f.openStore(t, vfs.NewMem())
	require.NoError(t, errors.Join(store.AppendFrames(f.joinFrames(0, 200)), store.Sync(), store.Prune(f.sealed[1].FirstVersion)))
	archive := blockedArchive{make(chan struct{}), make(chan struct{})}
	store.SetArchive(archive)
	readErrors := make(chan error)
	go func() {
		_, err := store.ReadFrames(1, 1)
		readErrors <- err
	}()
	<-archive.entered
	require.NoError(t, errors.Join(store.AppendFrames(f.joinFrames(200, 600)), store.Sync(), store.Prune(f.sealed[2].FirstVersion), store.Close()))
	close(archive.released)
	require.ErrorIs(t, <-readErrors, ErrArchiveUnavailable)
}

func TestCrashAtEachStepOfPruneAndSkip(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	reference := f.openStore(t, f.copyFiles(t))
	start, err := reference.ReadChunkHeader(f.sealed[12].FirstVersion)
	require.NoError(t, err)
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var crashes []*vfs.MemFS
	isRecording := false
	store := f.openStore(t, wrapFS(fs, func(errorfs.Op) error {
		if isRecording {
			crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))
	require.NoError(t, errors.Join(store.AppendFrames(f.joinFrames(0, 150)), store.Sync()))
	isRecording = true
	require.NoError(t, errors.Join(store.Prune(f.sealed[3].FirstVersion), store.DeferChunksBefore(&start, true), store.EndDeferral()))

	seenFirsts := map[ledger.Version]bool{}
	for _, crashed := range crashes {
		store := f.openStore(t, crashed)
		first := store.GetFirstLocalVersion()
		if !store.IsIncomplete() || first == start.GetFirstVersion() {
			seenFirsts[first] = true
		} else {
			require.GreaterOrEqual(t, first, f.sealed[3].FirstVersion, "only the deferral marks the store as incomplete")
			require.Less(t, first, start.GetFirstVersion())
		}
		require.NoError(t, errors.Join(store.AppendFrames(f.joinFrames(int(store.GetLastID().Version), 400)), store.Close()))
		expected := map[string][]byte{}
		for _, name := range append(f.sealed, f.open) {
			if name.FirstVersion >= first {
				expected[name.String()] = f.getFile(name)
			}
		}
		require.Equal(t, expected, readFiles(t, crashed, testDirectory))
		if first > f.sealed[3].FirstVersion {
			detached, err := store.ListDetachedChunks()
			require.NoError(t, err)
			require.Contains(t, detached, f.sealed[3], "an unverified chunk is never deleted")
			for _, name := range f.sealed[4:] {
				if name.FirstVersion < first && name.LastVersion < 150 {
					require.Contains(t, detached, name, "an unverified chunk is never deleted")
				}
			}
		}
	}
	require.Equal(t, map[ledger.Version]bool{1: true, f.sealed[3].FirstVersion: true, start.GetFirstVersion(): true}, seenFirsts)
}

func TestDamagedMarkerIsRebuiltFromTheFirstChunk(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	fs := f.copyFiles(t)
	store := f.openStore(t, fs)
	require.NoError(t, errors.Join(store.Prune(f.sealed[3].FirstVersion), store.Close()))
	writeFile(t, fs, "../ledger"+ledger.PrunedMarkerSuffix, []byte("damage"))
	require.Equal(t, f.sealed[3:], f.openStore(t, fs).ListSealedChunks())
}

// BenchmarkOpen opens a ledger of chunks of 1 KiB on disk.
func BenchmarkOpen(b *testing.B) {
	genesis, directory := newGenesis(b, 1, 1<<10), ""
	openStore := func(b *testing.B, fs vfs.FS) *Store {
		store, err := Open(fs, directory, genesis)
		require.NoError(b, err)
		return store
	}
	measureOpen := func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, openStore(b, vfs.Default).Close())
		}
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		store := openStore(b, vfs.Default)
		runtime.GC()
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.HeapAlloc)-float64(before.HeapAlloc), "retained-B")
		require.NoError(b, store.Close())
	}
	for _, chunkCount := range []int{1_000, 10_000, 100_000} {
		directory = fmt.Sprintf("%s/%d/ledger", b.TempDir(), chunkCount)
		store := openStore(b, unsyncedFS{vfs.Default})
		for version := range ledger.Version(chunkCount) {
			require.NoError(b, store.AppendFrames(appendFrame(nil, ledger.TransactionID{Term: 2, Version: version + 2}, make([]byte, 600))))
		}
		require.NoError(b, store.Close())
		b.Run(fmt.Sprintf("chunks=%d/unpruned", chunkCount), measureOpen)
		store = openStore(b, vfs.Default)
		require.NoError(b, errors.Join(store.Prune(ledger.Version(chunkCount-100)), store.Close()))
		b.Run(fmt.Sprintf("chunks=%d/pruned", chunkCount), measureOpen)
	}
}

// unsyncedFS makes writing many chunks fast.
type unsyncedFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (f unsyncedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return unsyncedFile{file}, err
}

func (unsyncedFile) SyncData() error {
	return nil
}

func TestPrunedRootsAreRemovedOnlyFromANewLedger(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	reference := f.openStore(t, f.copyFiles(t))
	pruned, err := reference.ReadChunkHeader(f.sealed[3].FirstVersion)
	require.NoError(t, err)
	start, err := reference.ReadChunkHeader(f.sealed[12].FirstVersion)
	require.NoError(t, err)
	for _, isArchived := range []bool{false, true} {
		fs := vfs.NewMem()
		store := f.openStore(t, fs)
		require.NoError(t, errors.Join(store.AppendFrames(f.joinFrames(0, 150)), store.Sync(), store.Prune(pruned.GetFirstVersion())))
		require.NoError(t, errors.Join(store.DeferChunksBefore(&start, isArchived), store.Close()))
		require.True(t, store.HasPrunedRoot(pruned.Tree.GetRootHash()), "the deferral removes the pruned roots")

		for _, suffix := range []string{"", ledger.PrunedMarkerSuffix, ledger.IncompleteMarkerSuffix} {
			require.NoError(t, fs.RemoveAll(testDirectory+suffix))
		}
		require.False(t, f.openStore(t, fs).HasPrunedRoot(pruned.Tree.GetRootHash()), "a new ledger keeps the pruned roots")
	}
}

func TestDetachedOpenChunkIsListedThroughItsLastRecord(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	start, err := f.openStore(t, f.copyFiles(t)).ReadChunkHeader(f.sealed[12].FirstVersion)
	require.NoError(t, err)
	first, last := f.sealed[3].FirstVersion, f.sealed[3].LastVersion-1
	require.Less(t, first+1, last)
	store := f.openStore(t, vfs.NewMem())
	require.NoError(t, errors.Join(store.AppendFrames(f.joinFrames(0, int(last))), store.Sync(), store.Prune(first), store.DeferChunksBefore(&start, true)))
	requireLastVersion := func(expected ledger.Version) {
		for range 2 { // The second call uses the cached result.
			holding, err := store.VerifyHolding(VersionRange{}, 0, nil)
			require.NoError(t, err)
			require.Equal(t, []VersionRange{{First: first, Last: expected}}, holding.Detached, "versions of the detached open chunk")
		}
	}
	requireLastVersion(last)

	name := ledger.ChunkName{FirstVersion: first}
	content := readFiles(t, store.fs, testDirectory+detachedSuffix)[name.String()]
	require.NoError(t, durable.ReplaceFile(store.fs, store.GetDetachedPath(name), content[:len(content)-1]))
	requireLastVersion(last - 1)
	require.NoError(t, durable.ReplaceFile(store.fs, store.GetDetachedPath(name), content[:3]))
	requireLastVersion(first)
}

func TestRecordsAfterDamageInADetachedOpenChunkAreListed(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	start, err := f.openStore(t, f.copyFiles(t)).ReadChunkHeader(f.sealed[5].FirstVersion)
	require.NoError(t, err)
	name, last := ledger.ChunkName{FirstVersion: f.sealed[3].FirstVersion}, f.sealed[3].LastVersion-1
	store := f.openStore(t, vfs.NewMem())
	require.NoError(t, errors.Join(store.AppendFrames(f.joinFrames(0, int(last))), store.Sync(), store.Prune(name.FirstVersion), store.DeferChunksBefore(&start, true)))
	getHolding := func() Holding {
		holding, err := store.VerifyHolding(VersionRange{}, 0, nil)
		require.NoError(t, err)
		return holding
	}
	requireListed := func(fault string) {
		holding := getHolding()
		listed := holding.Detached
		for _, versions := range holding.PossiblyDetached {
			listed = AppendVersionRange(listed, versions)
		}
		require.Len(t, listed, 1, fault)
		require.GreaterOrEqual(t, listed[0].Last, last, "versions after the damage: %s", fault)
		require.Less(t, listed[0].Last, holding.FirstVersion, fault)
	}
	require.Empty(t, getHolding().PossiblyDetached, "intact file")

	content := readFiles(t, store.fs, testDirectory+detachedSuffix)[name.String()]
	for offset := range content {
		damaged := slices.Clone(content)
		damaged[offset] ^= 0xff
		require.NoError(t, durable.ReplaceFile(store.fs, store.GetDetachedPath(name), damaged))
		store.detachedExtents.Clear() // The modification time may be unchanged.
		requireListed(fmt.Sprintf("inverted byte %d", offset))
	}

	require.NoError(t, durable.ReplaceFile(store.fs, store.GetDetachedPath(name), content))
	intactFS := store.fs
	for _, kinds := range [][]errorfs.OpKind{{errorfs.OpFileRead}, {errorfs.OpOpen}, {errorfs.OpOpen, errorfs.OpStat}} {
		store.detachedExtents.Clear()
		store.fs = errorfs.Wrap(intactFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Path == store.GetDetachedPath(name) && slices.Contains(kinds, operation.Kind) {
				return syscall.EIO
			}
			return nil
		}))
		requireListed(fmt.Sprintf("EIO of operations %v", kinds))
		require.NotEmpty(t, getHolding().PossiblyDetached, "EIO of operations %v", kinds)
		store.fs = intactFS
		require.Empty(t, getHolding().PossiblyDetached, "after EIO of operations %v", kinds)
	}
}

func TestRecordsOfAQuarantinedOpenChunkAreListedAfterADeferral(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	start, err := f.openStore(t, f.copyFiles(t)).ReadChunkHeader(f.sealed[5].FirstVersion)
	require.NoError(t, err)
	for _, sealed := range []ledger.ChunkName{f.sealed[0], f.sealed[3]} {
		name, last := ledger.ChunkName{FirstVersion: sealed.FirstVersion}, sealed.LastVersion-1
		original := f.openStore(t, vfs.NewMem())
		require.NoError(t, errors.Join(original.AppendFrames(f.joinFrames(0, int(last))), original.Sync(), original.removeOpenIndex()))
		files := readFiles(t, original.fs, testDirectory)
		content := files[name.String()]
		// Damage in the header quarantines the file, and damage in a record its suffix.
		for _, offset := range []int{bytes.Index(content, f.joinFrames(int(name.FirstVersion)-1, int(name.FirstVersion))) - 1, bytes.Index(content, f.joinFrames(int(last)-2, int(last)-1)) + 5} {
			files[name.String()] = slices.Clone(content)
			files[name.String()][offset] ^= 0xff
			fileSystem := vfs.NewMem()
			require.NoError(t, fileSystem.MkdirAll(testDirectory, directoryMode))
			for fileName, fileContent := range files {
				require.NoError(t, durable.ReplaceFile(fileSystem, fileSystem.PathJoin(testDirectory, fileName), fileContent))
			}
			store := f.openStore(t, fileSystem)
			require.Less(t, store.GetLastID().Version, last)
			require.NoError(t, store.DeferChunksBefore(&start, true))
			holding, err := store.VerifyHolding(VersionRange{}, 0, nil)
			require.NoError(t, err)
			require.True(t, len(holding.Detached) > 0 && holding.Detached[len(holding.Detached)-1].Last == last, "versions of the quarantined file are %v, expected through %d", holding.Detached, last)
			require.Empty(t, holding.PossiblyDetached)
		}
	}
}

func TestFileQuarantinedByAnEarlierReleaseIsListedIfItPrecedesTheLocalChunks(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	store := f.openStore(t, f.copyFiles(t))
	files := readFiles(t, store.fs, testDirectory)
	prunedName, localName := f.sealed[1], f.sealed[3]
	require.NoError(t, store.Prune(localName.FirstVersion))
	for _, name := range []ledger.ChunkName{prunedName, localName} {
		path, err := store.createSiblingPath(quarantineSuffix, name.String())
		require.NoError(t, err)
		require.NoError(t, durable.ReplaceFile(store.fs, path, files[name.String()]))
	}
	// Each start repeats the call.
	for range 2 {
		require.NoError(t, store.DetachOldDamagedFiles())
		holding, err := store.VerifyHolding(VersionRange{}, 0, nil)
		require.NoError(t, err)
		require.Equal(t, []VersionRange{{First: prunedName.FirstVersion, Last: prunedName.LastVersion}}, holding.Detached, "versions of the old quarantined file")
		linkedFiles, err := store.ListDetachedDamagedFiles()
		require.NoError(t, err)
		require.Len(t, linkedFiles, 1, "the original of a local chunk is linked")
		require.Len(t, readFiles(t, store.fs, testDirectory+quarantineSuffix), 2, "files in ledger.damaged")
	}
}
