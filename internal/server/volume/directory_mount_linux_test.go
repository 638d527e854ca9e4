package volume

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
)

func TestSubdirectoryOnAnotherMountIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, datadir.LedgerDirectoryName), 0o700))
	require.NoError(t, checkSingleMount(directory))
	require.NoError(t, os.Symlink("/proc", filepath.Join(directory, datadir.StoreDirectoryName)))
	require.ErrorContains(t, checkSingleMount(directory), "store is on another mount")
}
