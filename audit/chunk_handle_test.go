package audit

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestOpenChunkFollowsPruning(t *testing.T) {
	_, chunks := generateSmallChunks(t)
	pruned, retained := chunks[1], chunks[2]
	directory := writeChunks(t, chunks[2:])
	for _, listedName := range []ledger.ChunkName{{FirstVersion: pruned.name.FirstVersion}, pruned.name} {
		handle, err := openChunk(chunkFile{source: Source{Directory: directory, Archive: chunkListArchive(chunks)}, name: listedName})
		require.NoError(t, err, "listed as %s", listedName)
		require.Equal(t, pruned.name, handle.name)
		require.EqualValues(t, len(pruned.content), handle.content.Size())
	}

	// Without an archived copy, only the marker distinguishes a pruned chunk from a lost one.
	open := chunkFile{source: Source{Directory: directory}, name: ledger.ChunkName{FirstVersion: pruned.name.FirstVersion}}
	_, err := openChunk(open)
	requireCheckError(t, err, "no such file")
	require.NoError(t, os.WriteFile(directory+ledger.PrunedMarkerSuffix, pruned.content[:pruned.frameOffsets[0]], 0o600))
	_, err = openChunk(open)
	requireCheckError(t, err, "no such file")
	require.NoError(t, os.WriteFile(directory+ledger.PrunedMarkerSuffix, retained.content[:retained.frameOffsets[0]], 0o600))
	_, err = openChunk(open)
	require.ErrorIs(t, err, ErrPruned)
	open.source.Archive = chunkListArchive(chunks[:1])
	_, err = openChunk(open)
	requireCheckError(t, err, "no such file")
}
