package audit

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// chunkListArchive implements Archive.
type chunkListArchive []testChunk

func (chunkListArchive) GetLocation() string { return "archive" }

func (a chunkListArchive) ListChunks(ledger.Version) (names []ledger.ChunkName, err error) {
	for _, chunk := range a {
		names = append(names, chunk.name)
	}
	slices.SortFunc(names, func(left, right ledger.ChunkName) int { return strings.Compare(left.String(), right.String()) })
	return names, nil
}

func (a chunkListArchive) OpenChunk(name ledger.ChunkName) (*io.SectionReader, error) {
	content := a[slices.IndexFunc(a, func(chunk testChunk) bool { return chunk.name == name })].content
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), nil
}

func TestVerifyPassesOverNoArchivedChunk(t *testing.T) {
	l := generateLedger(t, 1, 150)
	chunks := l.encodeChunks()
	require.Greater(t, len(chunks), 4)
	for _, directory := range []string{"", writeChunks(t, chunks), writeChunks(t, chunks[2:])} {
		verifyArchive := func(archive chunkListArchive) error {
			_, err := Source{Directory: directory, Archive: &archive}.Verify(t.Context(), VerifyOptions{Genesis: l.genesis})
			return err
		}
		require.NoError(t, verifyArchive(chunks))
		for index, chunk := range chunks[:4] {
			first, last := chunk.name.FirstVersion, chunk.name.LastVersion
			for _, versions := range [][2]ledger.Version{{first, last - 1}, {first, last + 1}, {first + 1, last}, {last, last + 1}} {
				extra := testChunk{name: ledger.ChunkName{FirstVersion: versions[0], LastVersion: versions[1]}, content: chunk.content}
				requireCheckError(t, verifyArchive(append(slices.Clone(chunks), extra)), "overlaps")
			}
			for _, content := range [][]byte{flipByte(chunk.content, len(chunk.content)/2, 1), chunk.content[:len(chunk.content)-1], append(slices.Clone(chunk.content), 0)} {
				altered := slices.Clone(chunks)
				altered[index].content = content
				require.Equal(t, "archive/"+chunk.name.String(), requireCheckError(t, verifyArchive(altered), "").File)
			}
		}
		if directory != "" {
			shifted := slices.Clone(chunks)
			shifted[3].name.FirstVersion++
			requireCheckError(t, verifyArchive(shifted), "overlaps")
		}
	}
}
