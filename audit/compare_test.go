package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

func TestCompareAcceptsEveryPrefix(t *testing.T) {
	l := generateLedger(t, 1, 40)
	full, last := l.writeDirectory(), l.getLastVersion()
	for version := last; version >= 1; version-- {
		l.records = l.records[:version]
		prefix := l.writeDirectory()
		result, err := Compare(t.Context(), newSources(full, prefix, full), 0)
		require.NoError(t, err)
		require.Equal(t, &CompareResult{Replicas: []Replica{{full, last}, {prefix, version}, {full, last}}, CommonVersion: version}, result)
	}
}

func TestCompareNamesFirstDifferingVersion(t *testing.T) {
	l := generateLedger(t, 1, 40)
	original := l.writeDirectory()
	l.records[len(l.records)-1].Time++
	laterFork := l.writeDirectory()
	for version := l.getLastVersion() - 1; version >= 1; version-- {
		l.records[version-1].Time++
		_, err := Compare(t.Context(), newSources(original, laterFork, l.writeDirectory()), 0)
		require.Equal(t, version, requireCheckError(t, err, "differs from").Version)
	}
}

func TestCompareNamesDamagedReplica(t *testing.T) {
	tier.SkipUnlessFull(t)
	_, chunks := generateSmallChunks(t)
	intact, damaged, chunk := writeChunks(t, chunks), writeChunks(t, chunks), chunks[1]
	for offset := range chunk.content {
		chunk.writeContent(t, damaged, flipByte(chunk.content, offset, 0x10))
		for _, directories := range [][]string{{intact, damaged}, {damaged, intact}} {
			_, err := Compare(t.Context(), newSources(directories...), 0)
			failure := requireCheckError(t, err, "")
			require.Equal(t, chunk.getPath(damaged), failure.File, "offset %d", offset)
			require.Equal(t, chunk.getVersionAt(offset), failure.Version, "offset %d", offset)
		}
	}
	chunk.writeContent(t, damaged, chunk.content[:len(chunk.content)-1])
	_, err := Compare(t.Context(), newSources(intact, damaged), 0)
	require.ErrorIs(t, err, ledger.ErrTruncated)
}

func TestCompareDetectsDifferentBoundary(t *testing.T) {
	l := generateLedger(t, 1, 40)
	original, chunks := l.writeDirectory(), l.encodeChunks(2)
	_, err := Compare(t.Context(), newSources(original, writeChunks(t, chunks)), 0)
	requireCheckError(t, err, "differs from")

	// Without its footer, the short chunk is a prefix of the original.
	chunks[0].name.LastVersion, chunks[0].content = 0, chunks[0].content[:chunks[0].frameOffsets[2]]
	_, err = Compare(t.Context(), newSources(original, writeChunks(t, chunks)), 0)
	require.EqualValues(t, 3, requireCheckError(t, err, "chunk ends here").Version)
}

func TestCompareDetectsMissingChunksAndOtherLedgers(t *testing.T) {
	l := generateLedger(t, 1, 40)
	original, chunks := l.writeDirectory(), l.encodeChunks()
	for index, missing := range chunks[:len(chunks)-1] {
		directories := []string{original, writeChunks(t, slices.Delete(slices.Clone(chunks), index, index+1))}
		_, err := Compare(t.Context(), newSources(directories...), 0)
		requireCheckError(t, err, missing.name.String())
		_, err = Compare(t.Context(), newSources(directories...), missing.name.LastVersion+1)
		require.NoError(t, err)
	}
	_, err := Compare(t.Context(), newSources(original, generateLedger(t, 2, 40).writeDirectory()), 0)
	require.EqualValues(t, 1, requireCheckError(t, err, "differs from").Version)
	_, err = Compare(t.Context(), newSources(original, writeChunks(t, chunks[:1])), 30)
	require.ErrorContains(t, err, "cannot compare from version 30")
}
