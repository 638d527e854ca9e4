package chunkstore

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// newIndexedLedger returns a closed ledger whose open chunk has an open index.
func newIndexedLedger(t *testing.T) (*fixture, vfs.FS) {
	f, fs := newFixtureWithLargeValues(t, 3<<20, 2900, 1, func(int) int { return 2000 }), vfs.NewMem()
	store := f.openStore(t, fs)
	require.NoError(t, errors.Join(store.AppendFrames(f.joinFrames(0, 2800)), store.Close()))
	require.NotEmpty(t, store.readOpenIndex(store.getOpenChunkLocked().builder.GetHeader()))
	return f, fs
}

func TestOpenIndexGivesTheSameLedger(t *testing.T) {
	f, fs := newIndexedLedger(t)
	store := f.openStore(t, fs)
	for _, version := range []ledger.Version{f.open.FirstVersion, 2000, 2799, 2800} {
		f.checkRootHash(t, store, version)
	}
	f.completeAndCompare(t, store)

	// The index now reaches past the end of the file.
	writeFile(t, fs, f.open.String(), f.getFile(f.open)[:1<<20])
	f.completeAndCompare(t, f.openStore(t, fs))
}

func TestDamageBehindTheOpenIndexIsFoundAndCut(t *testing.T) {
	f, fs := newIndexedLedger(t)
	writeFile(t, fs, f.open.String(), f.getDamagedFile(f.open, 1<<20))
	store := f.openStore(t, fs)
	require.True(t, isDamage(store.VerifyOpenChunk(func(int) error { return nil })))
	require.NoError(t, store.Close())
	f.completeAndCompare(t, f.openStore(t, fs))
}

func TestResumedVerificationFindsEveryFlippedByte(t *testing.T) {
	f := newFixture(t, 32<<10, 450, 1)
	name := f.sealed[0]
	for offset := -1; offset < len(f.getFile(name)); offset += 37 {
		fs := f.copyFiles(t)
		store := f.openStore(t, fs)
		if offset >= 0 {
			writeFile(t, fs, name.String(), f.getDamagedFile(name, offset))
		}
		// Each call stands for a process that ends after one block, so only the last result counts.
		var err error
		callCount := 0
		for start, next := ledger.Version(0), name.FirstVersion; next > start; callCount++ {
			start = next
			err = store.ResumeChunkVerification(start, nil, func(version ledger.Version) {
				if next == start {
					next = version + 1
				}
			})
		}
		require.Equal(t, offset >= 0, isDamage(err), "offset %d: %v", offset, err)
		require.True(t, offset >= 0 || err == nil && callCount > 2)
	}
}

func FuzzDecodeOpenIndex(f *testing.F) {
	f.Add(make([]byte, 80))
	f.Fuzz(func(t *testing.T, entries []byte) {
		header := []byte("header")
		content := slices.Concat(header, entries)
		require.Len(t, decodeOpenIndex(binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), header), len(entries)/36)
		require.Empty(t, decodeOpenIndex(binary.LittleEndian.AppendUint32(content, ^crc32.ChecksumIEEE(content)), header))
	})
}
