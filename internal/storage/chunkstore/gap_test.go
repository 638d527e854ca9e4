package chunkstore

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func (f *fixture) getCheckpoint(version ledger.Version) ledger.Checkpoint {
	return ledger.Checkpoint{Version: version, Root: ledger.Hash(f.tree.HashAt(uint64(version)))}
}

func (f *fixture) getHeader(t *testing.T, name ledger.ChunkName) *ledger.ChunkHeader {
	header, _, err := ledger.ParseChunkHeader(f.getFile(name))
	require.NoError(t, err)
	return &header
}

func TestOpenChunkAfterALostOneIsResumedOnlyWithTheFlushedRoot(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	lost := f.sealed[len(f.sealed)-1]
	for _, flushedVersion := range []ledger.Version{lost.LastVersion, f.open.FirstVersion + 2, 400} {
		fs := f.copyFiles(t)
		removeChunk(t, fs, lost)
		store := f.openStore(t, fs)
		require.NoError(t, store.ResumeQuarantinedChunk(newFixture(t, 2048, 400, 2).getCheckpoint(flushedVersion)))
		require.Equal(t, lost.FirstVersion-1, store.GetLastID().Version, "a chunk with another root is resumed")
		require.NoError(t, store.ResumeQuarantinedChunk(f.getCheckpoint(lost.LastVersion-1)))
		require.Equal(t, lost.FirstVersion-1, store.GetLastID().Version, "a gap that the replay refills is kept")

		require.NoError(t, store.ResumeQuarantinedChunk(f.getCheckpoint(flushedVersion)))
		require.NoError(t, store.Close())
		store = f.openStore(t, fs)
		f.checkRootHash(t, store, 400)
		require.Equal(t, f.sealed, store.ListSealedChunks())
		require.NoError(t, store.ReplaceChunk(lost.FirstVersion, bytes.NewReader(f.getFile(lost))))
		f.completeAndCompare(t, store)
	}
}

// After a power loss, the ledger either repeats the copy of the damaged file or has it. It never continues without it.
func TestPowerLossNeverTurnsADamagedCopyIntoAGap(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	name, next := f.sealed[3], f.sealed[4]
	damaged := bytes.Clone(f.getFile(name))
	damaged[1500] ^= 1
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var crashes []*vfs.MemFS
	isRecording := false
	store := f.openStore(t, wrapFS(memory, func(errorfs.Op) error {
		if isRecording {
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{}), memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}))
		}
		return nil
	}))
	require.NoError(t, store.AppendFrames(f.joinFrames(0, int(name.FirstVersion)+1)))
	require.ErrorIs(t, store.AppendSealedChunk(name, bytes.NewReader(damaged), nil), ErrInvalidCopy)
	oversized := append(bytes.Clone(damaged), make([]byte, store.getMaxChunkBytes(name.FirstVersion))...)
	require.ErrorIs(t, store.AppendSealedChunk(name, bytes.NewReader(oversized), f.getHeader(t, next)), ErrInvalidCopy)
	isRecording = true
	require.NoError(t, store.AppendSealedChunk(name, bytes.NewReader(damaged), f.getHeader(t, next)))
	isRecording = false
	require.NoError(t, store.Close())

	installedCount := 0
	for _, crashed := range append(crashes, memory) {
		if reopened := f.openStore(t, crashed); reopened.GetLastID().Version >= name.LastVersion {
			require.Equal(t, damaged, readFiles(t, crashed, testDirectory)[name.String()])
			installedCount++
		} else {
			f.completeAndCompare(t, reopened)
		}
	}
	require.Positive(t, installedCount)
}

func TestOwnRecordsReplaceTheDamagedStartOfACopy(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	name := f.sealed[3]
	damaged := bytes.Clone(f.getFile(name))
	damaged[ledger.GetChunkHeaderSize(name.FirstVersion)+12] ^= 1
	store := f.openStore(t, vfs.NewMem())
	require.NoError(t, store.AppendFrames(f.joinFrames(0, int(name.FirstVersion)+1)))
	require.NoError(t, store.AppendSealedChunk(name, bytes.NewReader(damaged), f.getHeader(t, f.sealed[4])))
	f.completeAndCompare(t, store)
}

func TestCopyBeforeALostChunkMustHaveTheProvableRecords(t *testing.T) {
	f, other := newFixture(t, 2048, 400, 1), newFixture(t, 2048, 400, 2)
	refusedCount := 0
	for index, name := range f.sealed[:len(f.sealed)-1] {
		fs := f.copyFiles(t)
		removeChunk(t, fs, f.sealed[index+1])
		store := f.openStore(t, fs)
		if _, err := store.ReadFrames(name.FirstVersion, 1); err != nil || !isDamage(store.VerifyChunk(name.FirstVersion, nil)) {
			continue // The file has no readable record, or is authenticated as a whole.
		}
		require.ErrorIs(t, store.ReplaceChunk(name.FirstVersion, bytes.NewReader(other.getFile(name))), ErrInvalidCopy, "another history replaces readable records")
		require.NoError(t, store.ReplaceChunk(name.FirstVersion, bytes.NewReader(f.getFile(name))))
		refusedCount++
	}
	require.Positive(t, refusedCount)
}

func TestAbsentVersionsExcludeEveryFileWithRecords(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	fs := f.copyFiles(t)
	removeChunk(t, fs, f.sealed[2])
	absent, err := FindAbsentVersions(fs, testDirectory, f.genesis, f.sealed[2].LastVersion)
	require.NoError(t, err)
	require.Equal(t, VersionRange{First: f.sealed[2].FirstVersion, Last: f.sealed[2].LastVersion}, absent)
	for _, version := range []ledger.Version{1, f.sealed[3].FirstVersion, f.open.FirstVersion, 1000} {
		_, err = FindAbsentVersions(fs, testDirectory, f.genesis, version)
		require.ErrorContains(t, err, "may hold")
	}

	writeFile(t, fs, f.open.String(), f.getFile(f.open)[:ledger.GetChunkHeaderSize(f.open.FirstVersion)])
	absent, err = FindAbsentVersions(fs, testDirectory, f.genesis, 1000)
	require.NoError(t, err)
	require.Equal(t, VersionRange{First: f.open.FirstVersion, Last: math.MaxUint64}, absent)
}
