package chunkstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// crashState is a disk after a power loss, and the last version that it must hold.
type crashState struct {
	fs            *vfs.MemFS
	syncedVersion ledger.Version
}

// recordCrashes wraps disk so that each operation first appends to states one
// crash for each percentage of unsynced data that survives.
func recordCrashes(disk *vfs.MemFS, random *rand.Rand, syncedVersion *ledger.Version, states *[]crashState, percentages ...int) vfs.FS {
	return wrapFS(disk, func(errorfs.Op) error {
		for _, percentage := range percentages {
			clone := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percentage, RNG: random})
			*states = append(*states, crashState{fs: clone, syncedVersion: *syncedVersion})
		}
		return nil
	})
}

func (f *fixture) checkRecovery(t *testing.T, state crashState) {
	t.Helper()
	recoveredID := f.openStore(t, state.fs).GetLastID()
	require.GreaterOrEqual(t, recoveredID.Version, state.syncedVersion)
	store := f.openStore(t, state.fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, recoveredID, store.GetLastID(), "what Open finds must be durable")
	f.completeAndCompare(t, store)
}

func TestCrashAtEveryOperation(t *testing.T) {
	f := newFixture(t, 6000, 400, 1)
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 0))
		var states []crashState
		var syncedVersion ledger.Version
		store := f.openStore(t, recordCrashes(vfs.NewCrashableMem(), random, &syncedVersion, &states, 0, 50, 85, 100))
		// The batches give a Sync with no, one and three pending chunks.
		for _, end := range []int{20, 40, 100, 330, 400} {
			require.NoError(t, store.AppendFrames(f.joinFrames(0, end)))
			require.NoError(t, store.Sync())
			syncedVersion = store.GetLastID().Version
		}
		require.NoError(t, store.Close())

		for index, state := range states {
			if index%61 == 2 {
				var nestedStates []crashState
				disk := state.fs.CrashClone(vfs.CrashCloneCfg{})
				f.openStore(t, recordCrashes(disk, random, &state.syncedVersion, &nestedStates, 50))
				for _, nestedState := range nestedStates {
					f.checkRecovery(t, nestedState)
				}
			}
			f.checkRecovery(t, state)
		}
	}
}

func TestCrashDuringTruncationKeepsValidPrefix(t *testing.T) {
	f := newFixture(t, 6000, 100, 1)
	disk := vfs.NewCrashableMem()
	store := f.openStore(t, disk)
	require.NoError(t, store.AppendFrames(f.joinFrames(0, 100)))
	require.NoError(t, store.Sync())
	require.NoError(t, store.getOpenChunkLocked().writeAt([]byte("torn frame"), int64(len(f.getFile(f.open)))))
	require.NoError(t, store.Close())

	var states []crashState
	syncedVersion := ledger.Version(100)
	f.openStore(t, recordCrashes(disk, rand.New(rand.NewPCG(1, 1)), &syncedVersion, &states, 0, 50, 100))
	for _, state := range states {
		f.checkRecovery(t, state)
	}
}

func TestOpenKeepsDamagedTailOutsideLedger(t *testing.T) {
	f := newFixture(t, 6000, 100, 1)
	fs := f.copyFiles(t)
	offset := len(f.getFile(f.open)) - len(f.joinFrames(97, 100))
	damaged := f.getDamagedFile(f.open, offset+9)
	writeFile(t, fs, f.open.String(), damaged)
	store := f.openStore(t, fs)
	require.Equal(t, ledger.Version(97), store.GetLastID().Version)
	require.Equal(t, map[string][]byte{fmt.Sprintf("%s.from-%d", f.open, offset): damaged[offset:]},
		readFiles(t, fs, testDirectory+quarantineSuffix))
	f.completeAndCompare(t, store)
}

func TestOpenTruncatesAnOperatingSystemFileWithoutCopyingIt(t *testing.T) {
	f, directory := newFixture(t, 6000, 100, 1), filepath.Join(t.TempDir(), "ledger")
	require.NoError(t, os.Mkdir(directory, directoryMode))
	offset := len(f.getFile(f.open)) - len(f.joinFrames(97, 100))
	files := maps.Clone(f.files)
	damaged := f.getDamagedFile(f.open, offset+9)
	files[f.open.String()] = damaged
	for fileName, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), content, 0o600))
	}
	store, err := Open(vfs.Default, directory, f.genesis)
	require.NoError(t, err)
	require.Equal(t, ledger.Version(97), store.GetLastID().Version)
	require.Equal(t, damaged[:offset], readFiles(t, vfs.Default, directory)[f.open.String()])
	require.Equal(t, map[string][]byte{fmt.Sprintf("%s.from-%d", f.open, offset): damaged[offset:]},
		readFiles(t, vfs.Default, directory+quarantineSuffix))
	require.NoDirExists(t, directory+stagingSuffix)
	f.completeAndCompare(t, store)
}

func TestOpenEndsLedgerBeforeUnusableChunks(t *testing.T) {
	f, diverged := newFixture(t, 2048, 200, 1), newFixture(t, 2048, 200, 2)
	last := f.sealed[len(f.sealed)-1]
	for name, testCase := range map[string]struct {
		// A nil content removes the file.
		files    map[ledger.ChunkName][]byte
		expected ledger.Version
	}{
		"open chunk missing":        {map[ledger.ChunkName][]byte{f.open: nil}, last.LastVersion},
		"open chunk empty":          {map[ledger.ChunkName][]byte{f.open: {}}, last.LastVersion},
		"format version bit damage": {map[ledger.ChunkName][]byte{f.open: f.getDamagedFile(f.open, 8)}, last.LastVersion},
		"ledger ID bit damage":      {map[ledger.ChunkName][]byte{f.open: f.getDamagedFile(f.open, 20)}, last.LastVersion},
		"open chunk diverged":       {map[ledger.ChunkName][]byte{f.open: diverged.getFile(f.open)}, last.LastVersion},
		"last sealed chunk missing": {map[ledger.ChunkName][]byte{last: nil}, last.FirstVersion - 1},
		"both unusable":             {map[ledger.ChunkName][]byte{last: f.getDamagedFile(last, 500), f.open: nil}, last.FirstVersion - 1},
	} {
		t.Run(name, func(t *testing.T) {
			fs := f.copyFiles(t)
			for chunkName, content := range testCase.files {
				removeChunk(t, fs, chunkName)
				if content != nil {
					writeFile(t, fs, chunkName.String(), content)
				}
			}
			store := f.openStore(t, fs)
			require.Equal(t, testCase.expected, store.GetLastID().Version)
			f.completeAndCompare(t, store)
		})
	}
}

func TestOpenFinishesReorderedRenames(t *testing.T) {
	f := newFixture(t, 2048, 200, 1)
	fs := f.copyFiles(t)
	for _, name := range f.sealed[1:3] {
		writeFile(t, fs, ledger.ChunkName{FirstVersion: name.FirstVersion}.String(), f.getFile(name))
	}
	removeChunk(t, fs, f.sealed[1])
	store := f.openStore(t, fs)
	require.Equal(t, f.sealed, store.ListSealedChunks())
	f.completeAndCompare(t, store)
}

func TestOpenReadsNoOlderChunk(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	openedFiles := map[string]bool{}
	fs := f.copyFiles(t)
	f.openStore(t, wrapFS(fs, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen {
			openedFiles[fs.PathBase(operation.Path)] = true
		}
		return nil
	}))
	require.Equal(t, map[string]bool{f.sealed[0].String(): true, f.sealed[len(f.sealed)-1].String(): true, f.open.String(): true, "ledger.pruned": true, "ledger.gap": true, "ledger" + openIndexSuffix: true}, openedFiles)
}

func TestOpenRefusesOtherLedgersWithoutChanges(t *testing.T) {
	f := newFixture(t, 4096, 200, 1)
	newerFormat := slices.Clone(f.getFile(f.open))
	newerFormat[8]++
	binary.LittleEndian.PutUint32(newerFormat[12:], crc32.Checksum(newerFormat[:12], crc32.MakeTable(crc32.Castagnoli)))
	for expected, testCase := range map[string]struct {
		genesis   *ledger.Genesis
		openChunk []byte
	}{
		"ledger ID is " + f.genesis.LedgerID: {newGenesis(t, 2, 4096), f.getFile(f.open)},
		"genesis record differs":             {newGenesis(t, 1, 1024), f.getFile(f.open)},
		"format version is 2":                {f.genesis, newerFormat},
	} {
		fs := f.copyFiles(t)
		writeFile(t, fs, f.open.String(), testCase.openChunk)
		files := readFiles(t, fs, testDirectory)
		_, err := Open(fs, testDirectory, testCase.genesis)
		require.ErrorContains(t, err, expected)
		require.NotErrorIs(t, err, ledger.ErrCorrupt)
		require.Equal(t, files, readFiles(t, fs, testDirectory))
	}
}

func TestOpenRefusesOverlappingChunks(t *testing.T) {
	f := newFixture(t, 2048, 200, 1)
	fs := f.copyFiles(t)
	writeFile(t, fs, ledger.ChunkName{FirstVersion: 2, LastVersion: 3}.String(), nil)
	_, err := Open(fs, testDirectory, f.genesis)
	require.ErrorContains(t, err, "overlap")
}
