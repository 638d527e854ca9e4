package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyCompressibleValuesGetLargeCompressedBlocks(t *testing.T) {
	const rowCount, valueBytes = 2000, 200
	source := rand.NewChaCha8([32]byte{})
	for _, isCompressible := range []bool{false, true} {
		options, expected := newTestOptions(vfs.NewMem()), model{}
		writer, err := CreateTable(options.FS, "/table", true)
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
		blocks, err := view.tables[0].reader.Layout()
		require.NoError(t, err)
		require.Equal(t, isCompressible, view.tables[0].fileBytes < rowCount*valueBytes/3)
		require.Equal(t, isCompressible, len(blocks.Data) < 2*rowCount*valueBytes/compressedBlockBytes)
		requireRows(t, expected, view, rand.New(source), rowCount)
	}
}
