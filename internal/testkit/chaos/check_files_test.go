package chaos

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func writeRawFile(t *testing.T, path string, value []byte) {
	require.NoError(t, os.WriteFile(path, value, 0o600))
}

func writeCompressedTable(t *testing.T, path string, value []byte) {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{Compression: sstable.SnappyCompression})
	require.NoError(t, writer.Set([]byte("key"), value))
	require.NoError(t, writer.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.False(t, bytes.Contains(content, value[len(value)-len(formatValue(1)):]), "the last value is visible without decompression")
}

func TestFileCheckFindsUncommittedValues(t *testing.T) {
	const committedCount = 100
	h, committed := newFixture().buildHistoryChecker(), bytes.Repeat(formatValue(firstPut), committedCount)
	for name, writeFile := range map[string]func(*testing.T, string, []byte){
		"1-9.chunk": writeRawFile, "9.delta": writeCompressedTable, "base-9/1.sst": writeCompressedTable,
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			path := filepath.Join(directory, name)
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			writeFile(t, path, slices.Concat(committed, formatValue(unknownPut)))
			valueCount, err := h.checkFileValues(t.Context(), []string{directory})
			require.NoError(t, err)
			require.EqualValues(t, committedCount+1, valueCount)

			for _, writer := range []operationID{refusedSwap, lostPut} {
				writeFile(t, path, slices.Concat(committed, formatValue(writer)))
				_, err = h.checkFileValues(t.Context(), []string{directory})
				require.ErrorContains(t, err, path+": uncommitted data: the value of "+h.findOperation(writer).String())
			}
		})
	}
}

func TestFileCheckFailsOnAnUnreadableTable(t *testing.T) {
	directory := t.TempDir()
	writeRawFile(t, filepath.Join(directory, "1.sst"), []byte("not a table"))
	_, err := newFixture().buildHistoryChecker().checkFileValues(t.Context(), []string{directory})
	require.ErrorContains(t, err, "1.sst")
}
