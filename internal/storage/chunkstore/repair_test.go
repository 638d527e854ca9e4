package chunkstore

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func requireDamage(t *testing.T, err error, name ledger.ChunkName) *DamageError {
	t.Helper()
	var damage *DamageError
	require.ErrorAs(t, err, &damage)
	require.ErrorIs(t, err, ledger.ErrCorrupt)
	require.Equal(t, name.String(), damage.FileName)
	require.Equal(t, name.FirstVersion, damage.FirstVersion)
	return damage
}

func TestDamageNeverGivesWrongAnswer(t *testing.T) {
	f := newFixture(t, 12_000, 480, 1)
	fs, name := f.copyFiles(t), f.sealed[1]
	store, content := f.openStore(t, fs), f.getFile(name)
	footerOffset := len(content) - int(ledger.GetChunkFooterSize(name.FirstVersion, name.LastVersion))
	variants := [][]byte{nil, content[:len(content)-ledger.BlockEntryBytes], append(slices.Clone(content), 0), f.getFile(f.sealed[0])}
	for offset := 0; offset < len(content); offset += 3 {
		if offset < 200 || offset >= footerOffset || offset%99 == 0 {
			variants = append(variants, f.getDamagedFile(name, offset))
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, variant := range variants {
		writeFile(t, fs, name.String(), variant)
		require.LessOrEqual(t, requireDamage(t, store.VerifyChunk(name.FirstVersion, nil), name).Offset, int64(len(variant)))
		for version := name.FirstVersion; version <= name.LastVersion; version += ledger.Version(1 + random.IntN(40)) {
			if root, err := store.GetRootHash(version); err != nil {
				require.Error(t, requireDamage(t, err, name).Err)
			} else {
				require.Equal(t, f.tree.HashAt(uint64(version)), root[:])
			}
			if frame, err := store.ReadFrames(version, 1); err != nil {
				require.Error(t, requireDamage(t, err, name).Err)
			} else {
				require.Equal(t, f.frames[version-1], frame)
			}
		}
	}
}

func TestDamagedChunkIsRepairedFromPeer(t *testing.T) {
	f := newFixture(t, 2048, 200, 1)
	peer := f.openStore(t, f.copyFiles(t))
	for _, name := range f.sealed {
		fs, offset := f.copyFiles(t), ledger.GetChunkHeaderSize(name.FirstVersion)+len(f.frames[name.FirstVersion-1])
		writeFile(t, fs, name.String(), f.getDamagedFile(name, offset+9))
		store := f.openStore(t, fs)
		// A chunk is authenticated through the rest of its last block, so only one that ends in the damaged block may be unreadable.
		var readableVersion ledger.Version
		for _, earlier := range f.sealed {
			if earlier.LastVersion < getBlockFirstVersion(name.FirstVersion+1) {
				readableVersion = earlier.LastVersion
			}
		}
		frames, err := store.ReadFrames(1, 1<<20)
		require.Equal(t, len(frames) == 0, isDamage(err), err)
		require.GreaterOrEqual(t, len(frames), len(f.joinFrames(0, int(readableVersion))))
		require.True(t, bytes.HasPrefix(f.joinFrames(0, int(name.FirstVersion)), frames))
		_, err = store.ReadFrames(name.FirstVersion+1, 1<<20)
		require.LessOrEqual(t, requireDamage(t, err, name).Offset, int64(offset))
		require.Equal(t, int64(offset), requireDamage(t, store.VerifyChunk(name.FirstVersion, nil), name).Offset)

		file, err := peer.OpenChunkFile(name.FirstVersion)
		require.NoError(t, err)
		require.NoError(t, store.ReplaceChunk(name.FirstVersion, file))
		require.NoError(t, file.Close())
		require.NoError(t, store.VerifyChunk(name.FirstVersion, nil))
		f.completeAndCompare(t, store)
	}
}

func TestRunOfMissingChunksIsRepairedInOrder(t *testing.T) {
	f := newFixture(t, 2048, 300, 1)
	for _, start := range []int{0, 2} {
		fs, missing := f.copyFiles(t), f.sealed[start:start+3]
		for _, name := range missing {
			removeChunk(t, fs, name)
		}
		store := f.openStore(t, fs)
		for _, name := range missing {
			gap := ledger.ChunkName{FirstVersion: name.FirstVersion, LastVersion: missing[2].LastVersion}
			require.Contains(t, store.ListSealedChunks(), gap)
			require.Zero(t, requireDamage(t, store.VerifyChunk(gap.FirstVersion, nil), gap).Offset)
			require.NoError(t, store.ReplaceChunk(name.FirstVersion, bytes.NewReader(f.getFile(name))))
		}
		require.Equal(t, f.sealed, store.ListSealedChunks())
		f.completeAndCompare(t, store)
	}
}

func TestReplaceChunkRejectsInvalidCopies(t *testing.T) {
	f, diverged := newFixture(t, 2048, 200, 1), newFixture(t, 2048, 200, 2)
	fs, name := f.copyFiles(t), f.sealed[2]
	store, content := f.openStore(t, fs), f.getFile(name)
	footerBytes := int(ledger.GetChunkFooterSize(name.FirstVersion, name.LastVersion))
	for expected, source := range map[string]io.Reader{
		"record checksum":         bytes.NewReader(f.getDamagedFile(name, ledger.GetChunkHeaderSize(name.FirstVersion)+9)),
		"without a footer":        bytes.NewReader(content[:len(content)-footerBytes]),
		"first version":           bytes.NewReader(f.getFile(f.sealed[1])),
		"Merkle tree":             bytes.NewReader(diverged.getFile(name)),
		"data follows the footer": io.MultiReader(bytes.NewReader(content), rand.NewChaCha8([32]byte{})),
	} {
		err := store.ReplaceChunk(name.FirstVersion, source)
		require.ErrorContains(t, err, expected)
		require.False(t, isDamage(err))
	}
	require.ErrorContains(t, store.ReplaceChunk(1, bytes.NewReader(diverged.getFile(f.sealed[0]))), "Merkle tree")
	require.ErrorIs(t, store.ReplaceChunk(f.open.FirstVersion, bytes.NewReader(content)), ErrNotFound)
	require.Equal(t, f.files, readFiles(t, fs, testDirectory))
	require.Empty(t, readFiles(t, fs, testDirectory+stagingSuffix))

	// A copy that cannot be authenticated yet is installed, and is never read.
	for _, later := range f.sealed[3:] {
		removeChunk(t, fs, later)
	}
	store.boundaryTrees.Clear()
	require.NoError(t, store.ReplaceChunk(name.FirstVersion, bytes.NewReader(diverged.getFile(name))))
	_, err := store.ReadFrames(name.FirstVersion, 1)
	require.True(t, isDamage(err))
	for _, later := range f.sealed[3:] {
		require.NoError(t, store.ReplaceChunk(later.FirstVersion, bytes.NewReader(f.getFile(later))))
	}
	require.ErrorContains(t, requireDamage(t, store.VerifyChunk(name.FirstVersion, nil), name), "Merkle tree")
}

func TestVerifyChunkDetectsDivergedChunk(t *testing.T) {
	f, diverged := newFixture(t, 2048, 200, 1), newFixture(t, 2048, 200, 2)
	fs, name := f.copyFiles(t), f.sealed[0]
	writeFile(t, fs, name.String(), diverged.getFile(name))
	require.ErrorContains(t, requireDamage(t, f.openStore(t, fs).VerifyChunk(1, nil), name), "Merkle tree")
}

func TestVerifyChunkIsThrottled(t *testing.T) {
	f := newFixture(t, 2048, 100, 1)
	store, totalBytes := f.openStore(t, f.copyFiles(t)), 0
	require.NoError(t, store.VerifyChunk(1, func(readBytes int) error {
		totalBytes += readBytes
		return nil
	}))
	require.Len(t, f.getFile(f.sealed[0]), totalBytes)
	err := store.VerifyChunk(1, func(int) error { return context.Canceled })
	require.ErrorIs(t, err, context.Canceled)
	require.False(t, isDamage(err))
}
