package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestCloneSharesOnlyImmutableFiles(t *testing.T) {
	source, target := t.TempDir(), filepath.Join(t.TempDir(), "clone")
	isShared := map[string]bool{
		ledger.ChunkName{FirstVersion: 1, LastVersion: 9}.String(): true,
		ledger.ChunkName{FirstVersion: 10}.String():                false,
		"MANIFEST-000001": false,
	}
	require.NoError(t, os.Mkdir(filepath.Join(source, "nested"), DirectoryMode))
	for name := range isShared {
		require.NoError(t, os.WriteFile(filepath.Join(source, "nested", name), []byte(name), 0o600))
	}
	require.NoError(t, CloneDirectory(source, target, IsImmutableFile))
	for name, expected := range isShared {
		original, err := os.Stat(filepath.Join(source, "nested", name))
		require.NoError(t, err)
		clone, err := os.Stat(filepath.Join(target, "nested", name))
		require.NoError(t, err)
		require.Equal(t, expected, os.SameFile(original, clone), name)
		require.EqualValues(t, len(name), clone.Size())
	}
}
