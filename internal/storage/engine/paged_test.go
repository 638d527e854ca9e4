package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBlocksAreCompressedOrWithinOnePage(t *testing.T) {
	const rowCount, valueBytes = 2000, 200
	source := rand.NewChaCha8([32]byte{})
	for _, isCompressible := range []bool{false, true} {
		options, expected := newTestOptions(vfs.NewMem()), model{}
		writer, err := CreateTable(options.FS, "/table")
		require.NoError(t, err)
		for index := range rowCount {
			value := fmt.Appendf(nil, "%*d", valueBytes, source.Uint64())
			if !isCompressible {
				_, _ = source.Read(value)
			}
			expected[formatKey(index)] = string(value)
			require.NoError(t, writer.AddRow([]byte(formatKey(index)), value))
		}
		require.NoError(t, writer.Close())
		view, err := OpenView(options, "", "/table")
		require.NoError(t, err)
		require.Equal(t, isCompressible, view.tables[0].fileBytes < rowCount*valueBytes/3)
		require.NoError(t, view.tables[0].reader.verifyBlocks())
		cursor := view.tables[0].reader.(*pagedReader).newCursor(t.Context(), KeyRange{})
		for block, found, _ := cursor.findNextBlock(); found && !isCompressible; block, found, _ = cursor.findNextBlock() {
			require.LessOrEqual(t, block.Offset%pageBytes+block.SizeBytes, int64(pageBytes))
		}
		requireRows(t, expected, view, rand.New(source), rowCount)
	}
}

// The input becomes the only data block or the only index block, with a valid checksum.
func FuzzPagedTable(f *testing.F) {
	var seed blockBuilder
	seed.addRow([]byte("key"), location{0, 20}.appendEncoding(nil))
	f.Add(seed.content, false)
	f.Add(seed.content, true)
	f.Fuzz(func(t *testing.T, content []byte, isIndex bool) {
		fs := vfs.NewMem()
		created, err := CreateTable(fs, "/table")
		require.NoError(t, err)
		writer := created.(*pagedWriter)
		require.NoError(t, writer.AddRow([]byte("key"), []byte("value")))
		if isIndex {
			writer.finishDataBlock()
			writer.index.content = bytes.Clone(content)
		} else {
			writer.data.content = bytes.Clone(content)
		}
		require.NoError(t, writer.Close())
		verifyErr := VerifyTable(fs, "/table", func(int) error { return nil })
		view, err := OpenView(Options{FS: fs}, "", "/table")
		if err == nil {
			err = view.VisitRows(KeyRange{}, func(row *Row) error {
				value, err := view.GetRow(row.Key)
				require.True(t, verifyErr != nil || bytes.Equal(row.Value, value))
				return err
			})
			view.Release()
		}
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			require.ErrorIs(t, verifyErr, ErrDamaged)
		}
	})
}
