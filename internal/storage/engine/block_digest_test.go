package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The forged table has the ID, the size and the layout of the original, and valid checksums, tags and digests.
func TestForgedTableIsDamage(t *testing.T) {
	forged := writeUniformTable(t, vfs.NewMem(), "/table", 2)
	for _, lastForgedPart := range []string{"blocks", "digests", "directory", "root"} {
		for _, isReopened := range []bool{false, true} {
			options := newTestOptions(vfs.NewMem())
			options.MemoryBytes = 0
			e := openTestEngine(t, options)
			require.Len(t, writeUniformTable(t, options.FS, "/table", 1), len(forged))
			require.NoError(t, e.Ingest("/table"))
			original := e.current.Load().tables[0]
			tree := &original.hashTree
			directoryOffset := tree.offset + tree.root.BlockCount*digestBytes
			forgedBytes := map[string]int64{
				"blocks": tree.offset, "digests": directoryOffset, "directory": directoryOffset + tree.root.getDirectoryBytes(), "root": original.fileBytes,
			}[lastForgedPart]
			overwriteFile(t, options.FS, original.path, forged[:forgedBytes], 0)

			var err error
			if isReopened {
				require.NoError(t, e.Close())
				e, err = Open(options, "/store")
			}
			if err == nil {
				view := e.AcquireView()
				_, err = view.GetRow([]byte(formatKey(40)))
				view.Release()
				require.NoError(t, e.Close())
			}
			require.ErrorIs(t, err, ErrDamaged, "last_forged_part=%s is_reopened=%t", lastForgedPart, isReopened)
		}
	}
}

// An empty filter would report every key as absent.
func TestForgedFilterIsDamage(t *testing.T) {
	fs := vfs.NewMem()
	writeUniformTable(t, fs, "/table", 1)
	whole, err := openSpan(fs, "/table")
	require.NoError(t, err)
	defer whole.table.releaseReference()
	filter := whole.table.reader.(*pagedReader).footer.Filter
	block := appendBlockTrailer(make([]byte, filter.SizeBytes-blockTrailerBytes), encodingPlain)
	overwriteFile(t, fs, "/table", whole.table.id.appendTag(block, block, filter.Offset), filter.Offset)
	require.ErrorIs(t, whole.table.loadTail(), ErrDamaged)
}

func overwriteFile(t *testing.T, fs vfs.FS, path string, content []byte, offset int64) {
	t.Helper()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(slices.Clone(content), offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

// The tail is in memory, and only its filter was verified when it was loaded.
func TestForgedIndexBlockIsNeverUsedInPlace(t *testing.T) {
	fs := vfs.NewMem()
	writer, err := CreateTable(fs, "/table")
	require.NoError(t, err)
	for index := range 200 {
		value := make([]byte, pageBytes/2)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
		require.NoError(t, writer.AddRow([]byte(formatKey(index)), value))
	}
	require.NoError(t, writer.Close())
	whole, err := openSpan(fs, "/table")
	require.NoError(t, err)
	defer whole.table.releaseReference()
	top := whole.table.reader.(*pagedReader).topIndex.Load()
	forged := top.entries[1].location
	require.GreaterOrEqual(t, forged.SizeBytes, int64(indexBlockBytes))
	block := appendBlockTrailer(make([]byte, forged.SizeBytes-blockTrailerBytes), encodingPlain)
	overwriteFile(t, fs, "/table", whole.table.id.appendTag(block, block, forged.Offset), forged.Offset)
	require.NoError(t, whole.table.loadTail())
	for range 2 {
		_, found, err := whole.table.seekRow(context.Background(), top.getLastKey(0), new(location))
		require.NoError(t, err)
		require.True(t, found)
		_, _, err = whole.table.seekRow(context.Background(), top.getLastKey(1), new(location))
		require.ErrorIs(t, err, errAlteredBlock)
	}
}
