package ledgerfixture

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// Location holds one complete backup of a Ledger.
type Location struct {
	*Ledger
	Directory string
	Chunks    []Chunk
}

func NewLocation(source *Ledger) *Location {
	l := &Location{source, source.T.TempDir(), source.BuildChunks(DamageVersions())}
	_, err := source.RunBackup(OpenBucket(l.T, l.Directory))
	require.NoError(l.T, err)
	return l
}

func (l *Location) ListPaths(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(l.Directory, l.Genesis.LedgerID, pattern))
	require.NoError(l.T, err)
	return paths
}

func (l *Location) GetChunkPath(name ledger.ChunkName) string {
	if !name.IsSealed() {
		return slices.Max(l.ListPaths("tails/*"))
	}
	return filepath.Join(l.Directory, l.Genesis.LedgerID, "ledger", name.String())
}

// ReplaceChunk deletes the object if content is nil.
func (l *Location) ReplaceChunk(name ledger.ChunkName, content []byte) {
	path := l.GetChunkPath(name)
	require.NoError(l.T, os.RemoveAll(path))
	if content != nil {
		require.NoError(l.T, os.WriteFile(path, content, 0o600))
	}
}

func InvertByte(content []byte, offset int) []byte {
	content = slices.Clone(content)
	content[offset] ^= 0xff
	return content
}

// EditTail replaces the content of the only tail.
func (l *Location) EditTail(edit func(content []byte) []byte) {
	paths := l.ListPaths("tails/*.open")
	require.Len(l.T, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(l.T, err)
	require.NoError(l.T, os.WriteFile(paths[0], edit(content), 0o600))
}
