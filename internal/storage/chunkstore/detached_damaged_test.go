package chunkstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
)

func TestQuarantinedFileIsLinkedOnlyUntilItsChunkWasRead(t *testing.T) {
	f := newFixture(t, 2048, 400, 1)
	store := f.openStore(t, f.copyFiles(t))
	content := readFiles(t, store.fs, testDirectory)[f.sealed[1].String()]
	require.NoError(t, store.Prune(f.sealed[3].FirstVersion))
	for name, content := range map[string][]byte{f.sealed[1].String(): content, f.sealed[2].String() + ".from-500": {44, 1, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8}} {
		path, err := store.createSiblingPath(quarantineSuffix, name)
		require.NoError(t, err)
		require.NoError(t, durable.ReplaceFile(store.fs, path, content))
	}
	linkFiles := func() []DamagedFile {
		require.NoError(t, store.DetachOldDamagedFiles())
		files, err := store.ListDetachedDamagedFiles()
		require.NoError(t, err)
		return files
	}
	files := linkFiles()
	require.Len(t, files, 1, "a file without a record is linked")
	require.NoError(t, store.RemoveDetachedDamagedFile(files[0]))
	require.Empty(t, linkFiles(), "the next start links the file again")
	require.Len(t, readFiles(t, store.fs, testDirectory+quarantineSuffix), 2, "files in ledger.damaged")
}
