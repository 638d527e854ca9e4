package engine

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
)

func TestOnlyAFailedReadIsDamage(t *testing.T) {
	require.ErrorIs(t, ClassifyParseError(&fs.PathError{Op: "read", Err: syscall.EIO}), ErrDamaged)
	require.NotErrorIs(t, ClassifyParseError(&fs.PathError{Op: "write", Err: syscall.EIO}), ErrDamaged)
	require.NotErrorIs(t, ClassifyParseError(&fs.PathError{Op: "open", Err: syscall.EMFILE}), ErrDamaged)
}

func TestIngestReplacesALinkThatWasNotRemoved(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.CreatesPebble = true
	e := openTestEngine(t, options)
	require.NoError(t, durable.ReplaceFile(options.FS, options.FS.PathJoin(e.directory, "0"+ingestLinkSuffix), []byte("an earlier input")))
	require.NoError(t, ingestChanges(t, e, options.FS, model{"key": "value"}))
}

func TestUnorderedInputOfACompactionIsDamage(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	e := openTestEngine(t, options)
	writer, err := createPagedTable(options.FS, "/delta", 0, 0)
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
