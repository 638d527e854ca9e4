package archiver

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestChunksOfBothLayoutsFormOneSequence(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	bucket, err := objectstore.Open(objectstore.Location{Directory: directory}, objectstore.Options{})
	require.NoError(t, err)
	flat, ranged := archive.New(bucket, "id"), archive.New(bucket, "id")
	ranged.EnableChunkRanges(4096)
	var names []ledger.ChunkName
	for first := ledger.Version(1); len(names) < 1300; first = names[len(names)-1].LastVersion + 1 {
		name := ledger.ChunkName{FirstVersion: first, LastVersion: first + ledger.Version(random.IntN(1000))}
		for _, writer := range [][]*archive.Archive{{flat}, {ranged}, {flat, ranged}}[random.IntN(3)] {
			path := filepath.Join(directory, writer.GetChunkObjectName(name))
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, []byte(name.String()), 0o600))
		}
		names = append(names, name)
	}
	for _, index := range []int{0, 1, 150, 700, len(names) - 1} {
		var listed []ledger.ChunkName
		for stored, err := range flat.IterateChunks(t.Context(), names[index].FirstVersion) {
			require.NoError(t, err)
			listed = append(listed, stored.Name)
		}
		require.Equal(t, names[index:], listed)
		object, err := archiveaudit.NewSource(t.Context(), flat, "").OpenChunk(names[index])
		require.NoError(t, err)
		require.NoError(t, iotest.TestReader(object, []byte(names[index].String())))

		for _, limit := range []ledger.Version{2, names[500].FirstVersion, names[1100].LastVersion, math.MaxUint64} {
			last, err := flat.FindLastChunk(t.Context(), names[index].LastVersion+1, limit)
			require.NoError(t, err)
			require.Equal(t, names[sort.Search(len(names), func(i int) bool { return names[i].FirstVersion >= limit })-1], last.Name)
		}
	}
}

func TestNodeWritesRangesFromClusterVersion2(t *testing.T) {
	node := newTestCluster(t, 4096, 600).nodes[0]
	name := ledger.ChunkName{FirstVersion: archive.FirstRangeVersion, LastVersion: archive.FirstRangeVersion}
	for _, version := range []ledger.ClusterVersion{ledger.ClusterVersion1, ledger.ClusterVersion2} {
		node.GetClusterVersion = func() ledger.ClusterVersion { return version }
		require.NoError(t, node.prepareUpload(t.Context()))
		require.Equal(t, version == ledger.ClusterVersion2, strings.Contains(node.archive.GetChunkObjectName(name), archive.RangeDirectory))
	}
}
