package engine

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	testtier "hubbard.example/ledgerkv/internal/testkit/tier"
)

func TestOnlyAFailedReadIsDamage(t *testing.T) {
	require.ErrorIs(t, ClassifyParseError(&fs.PathError{Op: "read", Err: syscall.EIO}), ErrDamaged)
	require.NotErrorIs(t, ClassifyParseError(&fs.PathError{Op: "write", Err: syscall.EIO}), ErrDamaged)
	require.NotErrorIs(t, ClassifyParseError(&fs.PathError{Op: "open", Err: syscall.EMFILE}), ErrDamaged)
}

func TestUnorderedInputOfACompactionIsDamage(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	e := openTestEngine(t, options)
	writer, err := createPagedTable(options.FS, "/delta", &pagedWriter{}, 0)
	require.NoError(t, err)
	for _, key := range []string{"a", "c", "b", "d"} {
		// Only the check of the order uses the count.
		rowCount := writer.(*pagedWriter).footer.RowCount
		writer.(*pagedWriter).footer.RowCount = 0
		require.NoError(t, writer.AddRow([]byte(key), []byte("value")))
		writer.(*pagedWriter).footer.RowCount += rowCount
	}
	require.NoError(t, writer.Close())
	err = e.Ingest("/delta")
	for count := 0; count < 100 && err == nil && e.GetDamage() == nil; count++ {
		err = ingestChanges(t, e, options.FS, model{"a": "value", "d": "value"})
	}
	require.ErrorIs(t, e.GetDamage(), ErrDamaged, "%v", err)
	require.ErrorIs(t, e.GetDamage(), errRowOrder)
}

// Damage that keeps a table from opening needs no classification, since the table then supplies no row at all.
func TestEachDamagedByteOfAnOpenTableIsARejectedBlock(t *testing.T) {
	testtier.SkipUnlessFull(t)
	fs := vfs.NewMem()
	sstableWriter, err := CreateSSTable(fs, "/sstable")
	require.NoError(t, err)
	for index := range 100 {
		require.NoError(t, sstableWriter.AddRow([]byte(formatKey(index)), []byte("value")))
	}
	require.NoError(t, sstableWriter.Close())
	writeUniformTable(t, fs, "/paged", 1)
	for _, path := range []string{"/sstable", "/paged"} {
		opened := &table{}
		require.NoError(t, opened.openFile(fs, path))
		content := make([]byte, opened.fileBytes)
		require.NoError(t, opened.ReadAt(t.Context(), content, 0))
		// All data blocks have the same checks, so only the end of the last one is included.
		for offset := max(opened.tailOffset-64, 0); offset < opened.fileBytes; offset++ {
			for _, mask := range []byte{0x01, 0xff} {
				overwriteFile(t, fs, path, []byte{content[offset] ^ mask}, offset)
				damaged := &table{}
				if damaged.openFile(fs, path) != nil {
					continue
				}
				require.Equal(t, opened.id, damaged.id, "path=%s offset=%d", path, offset)
				if paged, isPaged := damaged.reader.(*pagedReader); isPaged {
					require.Equal(t, opened.reader.(*pagedReader).fixedBlocksDigest, paged.fixedBlocksDigest, "offset=%d", offset)
				}
				for _, err := range []error{damaged.describeError(damaged.reader.verifyBlocks()), damaged.loadTail()} {
					require.True(t, err == nil || IsRejectedBlock(err), "path=%s offset=%d: %v", path, offset, err)
				}
				require.NoError(t, damaged.Close())
			}
			overwriteFile(t, fs, path, content[offset:offset+1], offset)
		}
		opened.fileBytes++ // The file is now shorter than it was at the opening.
		err := opened.loadTail()
		require.True(t, IsRejectedBlock(err), "path=%s: %v", path, err)
		require.False(t, IsRejectedBlock(errors.Join(err, errRowOrder)))
		require.NoError(t, opened.Close())
	}
}
