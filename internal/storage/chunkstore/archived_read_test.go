package chunkstore

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/compact"

	"hubbard.example/ledgerkv/ledger"
)

// replaceableArchive serves the chunks of a fixture, or their replacements, and counts the reads.
type replaceableArchive struct {
	*fixture
	replacements map[ledger.ChunkName][]byte
	// footerReadCount reads started after the frames of a chunk.
	footerReadCount int
	openedNames     map[ledger.ChunkName]bool
}

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (read readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) {
	return read(buffer, offset)
}

func (a *replaceableArchive) OpenChunk(version ledger.Version) (ledger.ChunkName, *io.SectionReader, error) {
	name, _, _ := a.fixture.OpenChunk(version)
	content, isReplaced := a.replacements[name]
	if !isReplaced {
		content = a.getFile(name)
	}
	a.openedNames[name] = true
	return name, io.NewSectionReader(readerAtFunc(func(buffer []byte, offset int64) (int, error) {
		if offset >= int64(len(content))-ledger.GetChunkFooterSize(name.FirstVersion, name.LastVersion) {
			a.footerReadCount++
		}
		return bytes.NewReader(content).ReadAt(buffer, offset)
	}), 0, int64(len(content))), nil
}

func newFixtureOfSmallRecords(t *testing.T, chunkSizeBytes int64, recordCount int, valueByte byte) *fixture {
	t.Helper()
	return newFixtureWithLargeValues(t, chunkSizeBytes, recordCount, valueByte, func(int) int { return 1 })
}

func (f *fixture) openPrunedStore(t *testing.T) (*Store, *replaceableArchive) {
	t.Helper()
	archive := &replaceableArchive{fixture: f, replacements: map[ledger.ChunkName][]byte{}, openedNames: map[ledger.ChunkName]bool{}}
	store := f.openStore(t, f.copyFiles(t))
	store.SetArchive(archive)
	store.ConfirmThrough(store.GetLastID())
	require.NoError(t, store.Prune(f.open.FirstVersion))
	return store, archive
}

// readRecordAndProof returns the error of a read, and fails the test for a wrong result.
func (f *fixture) readRecordAndProof(t *testing.T, store *Store, version, treeSize ledger.Version) error {
	t.Helper()
	frame, err := store.ReadFrames(version, 1)
	if err != nil {
		return err
	}
	require.Equal(t, f.frames[version-1], frame)
	actual, err := store.ProveInclusion(version, treeSize)
	if err != nil {
		return err
	}
	expected, err := f.tree.InclusionProof(uint64(version-1), uint64(treeSize))
	require.NoError(t, err)
	require.Equal(t, expected, actual, "version %d in the tree of size %d", version, treeSize)
	return nil
}

func TestReadsOfPrunedRecordsTransferEachFooterOnce(t *testing.T) {
	f := newFixtureOfSmallRecords(t, 256<<10, 30_000, 1)
	store, archive := f.openPrunedStore(t)
	treeSize := ledger.Version(len(f.frames))
	for _, name := range f.sealed {
		require.NoError(t, f.readRecordAndProof(t, store, name.FirstVersion, treeSize))
	}
	archive.footerReadCount = 0
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		require.NoError(t, f.readRecordAndProof(t, store, 1+ledger.Version(random.IntN(len(f.frames))), treeSize))
	}
	require.Zero(t, archive.footerReadCount)
}

func TestProofsShareTheHashesOfLargeSubtrees(t *testing.T) {
	const subtreeVersions = 1 << minCachedSubtreeLevel
	f := newFixtureOfSmallRecords(t, 64<<10, 4*subtreeVersions+3000, 1)
	store, archive := f.openPrunedStore(t)
	treeSize := ledger.Version(len(f.frames))
	require.NoError(t, f.readRecordAndProof(t, store, 100, treeSize))
	clear(archive.openedNames)
	require.NoError(t, f.readRecordAndProof(t, store, 200, treeSize))
	for name := range archive.openedNames {
		require.LessOrEqual(t, name.FirstVersion, ledger.Version(subtreeVersions))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		treeSize := 1 + random.IntN(len(f.frames))
		require.NoError(t, f.readRecordAndProof(t, store, 1+ledger.Version(random.IntN(treeSize)), ledger.Version(treeSize)))
	}
}

func TestSubtreeOfUnconfirmedRecordsIsNotCached(t *testing.T) {
	const subtreeVersions = 1 << minCachedSubtreeLevel
	f := newFixtureOfSmallRecords(t, 256<<10, 2*subtreeVersions+10, 1)
	fs := vfs.NewMem()
	store := f.openStore(t, fs)
	require.NoError(t, store.AppendFrames(f.joinFrames(0, len(f.frames))))
	require.NoError(t, store.Close())
	store = f.openStore(t, fs)
	require.Less(t, store.GetConfirmedID().Version, ledger.Version(2*subtreeVersions))
	require.NoError(t, f.readRecordAndProof(t, store, 1, ledger.Version(len(f.frames))))
	_, isCached := store.subtreeHashes.Get(compact.NewNodeID(minCachedSubtreeLevel, 1))
	require.False(t, isCached)
}

// The caches must neither return what an altered archive has supplied, nor keep a read failing after its repair.
func TestCachesOfPrunedChunksSurviveAnAlteredArchive(t *testing.T) {
	const chunkSizeBytes, recordCount = 256 << 10, 2<<minCachedSubtreeLevel + 12_000
	f, other := newFixtureOfSmallRecords(t, chunkSizeBytes, recordCount, 1), newFixtureOfSmallRecords(t, chunkSizeBytes, recordCount, 2)
	store, archive := f.openPrunedStore(t)
	random, failureCount := rand.New(rand.NewPCG(2, 2)), 0
	for range 300 {
		name := f.sealed[random.IntN(len(f.sealed))]
		if random.IntN(2) == 0 {
			// Every proof in the first subtree needs this chunk for the hash of the second.
			name, _, _ = f.OpenChunk(2 << minCachedSubtreeLevel)
		}
		content := f.getFile(name)
		switch footerBytes := int(ledger.GetChunkFooterSize(name.FirstVersion, name.LastVersion)); random.IntN(3) {
		case 0:
			archive.replacements[name] = other.getFile(name)
		case 1:
			archive.replacements[name] = f.getDamagedFile(name, len(content)-1-random.IntN(footerBytes))
		default:
			archive.replacements[name] = content[:len(content)-1-random.IntN(footerBytes)]
		}
		for _, clearCache := range []func(){store.summaries.Clear, store.indexPages.Clear, store.subtreeHashes.Clear, store.boundaryTrees.Clear, store.proofTrees.Clear} {
			if random.IntN(3) == 0 {
				clearCache()
			}
		}
		version := 1 + ledger.Version(random.IntN(int(name.LastVersion)))
		if err := f.readRecordAndProof(t, store, version, recordCount); err != nil {
			require.ErrorIs(t, err, ErrArchiveUnavailable)
			failureCount++
		}
		clear(archive.replacements)
		// A summary of the altered object fails at most one read, which discards it.
		if f.readRecordAndProof(t, store, version, recordCount) != nil {
			require.NoError(t, f.readRecordAndProof(t, store, version, recordCount))
		}
	}
	require.Positive(t, failureCount)
}
