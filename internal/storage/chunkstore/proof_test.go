package chunkstore

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestProofsEqualThoseOfTheReferenceTree(t *testing.T) {
	const recordCount = 3000
	// The sizes give chunks of less than one block, and of several.
	for _, chunkSizeBytes := range []int64{1 << 10, 24 << 10} {
		f := newFixture(t, chunkSizeBytes, recordCount, 'x')
		store := f.openStore(t, f.copyFiles(t))
		checkProofs := func(version, treeSize ledger.Version) {
			expected, err := f.tree.InclusionProof(uint64(version-1), uint64(treeSize))
			require.NoError(t, err)
			actual, err := store.ProveInclusion(version, treeSize)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "inclusion of %d in %d", version, treeSize)

			expected, err = f.tree.ConsistencyProof(uint64(version), uint64(treeSize))
			require.NoError(t, err)
			actual, err = store.ProveConsistency(version, treeSize)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "consistency of %d with %d", version, treeSize)
		}
		edges := []ledger.Version{1, 2, 63, 64, 65, 128, 1024, 1025, 2048, f.sealed[3].LastVersion, f.sealed[4].FirstVersion, f.open.FirstVersion, recordCount}
		for _, first := range edges {
			for _, second := range edges {
				checkProofs(min(first, second), max(first, second))
			}
		}
		random := rand.New(rand.NewPCG(7, uint64(chunkSizeBytes)))
		for range 1000 {
			treeSize := 1 + random.Uint64N(recordCount)
			checkProofs(ledger.Version(1+random.Uint64N(treeSize)), ledger.Version(treeSize))
		}
		_, err := store.ProveInclusion(5, recordCount+1)
		require.ErrorIs(t, err, ErrNotFound)
		require.NoError(t, store.Close())
	}
}

type openCountingFS struct {
	vfs.FS
	openCount int
}

func (fs *openCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	fs.openCount++
	return fs.FS.Open(name, options...)
}

func TestProofOpensLogarithmicallyManyChunks(t *testing.T) {
	const recordCount, treeHeight = 16_000, 14
	f := newFixture(t, 4<<10, recordCount, 'x')
	fs := &openCountingFS{FS: f.copyFiles(t)}
	store := f.openStore(t, fs)
	defer func() { require.NoError(t, store.Close()) }()
	require.Greater(t, len(f.sealed), 20*treeHeight)
	for version := ledger.Version(1); version <= recordCount; version += 97 {
		// The first proof also opens the chunks that authenticate its own.
		for _, maxOpenCount := range []int{2 * treeHeight, treeHeight} {
			fs.openCount = 0
			_, err := store.ProveInclusion(version, recordCount)
			require.NoError(t, err)
			require.LessOrEqual(t, fs.openCount, maxOpenCount, "version %d", version)
		}
	}
}
