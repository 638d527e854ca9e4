package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A table is opened without the kernel's readahead, so each of these reads would wait for the disk.
func TestSequentialReadsSpanThePaddingBetweenBlocks(t *testing.T) {
	for _, valueBytes := range []int{128, 450, 1500, 7900} {
		fs, source, value := vfs.NewMem(), rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
		writer, err := CreateTable(fs, "/table")
		require.NoError(t, err)
		for index := 0; writer.EstimateBytes() < 2<<20; index++ {
			_, _ = source.Read(value)
			require.NoError(t, writer.AddRow([]byte(formatKey(index)), value))
		}
		require.NoError(t, writer.Close())
		var readCount, readBytes int64
		require.NoError(t, VerifyTable(fs, "/table", func(bytes int) error {
			readCount, readBytes = readCount+1, readBytes+int64(bytes)
			return nil
		}))
		require.Less(t, readCount, 2*writer.EstimateBytes()/maxReadaheadBytes, "value_bytes=%d", valueBytes)
		require.Less(t, readBytes, writer.EstimateBytes()*6/5)
	}
}
