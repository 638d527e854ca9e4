package host

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/wal"
)

func TestLogFileReadsBackAlignedAndUnalignedWrites(t *testing.T) {
	const fileBytes, blockBytes = 4 << 20, 4096
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	file, err := NewFileSystem().Create(filepath.Join(t.TempDir(), "segment"), wal.WriteCategory)
	require.NoError(t, err)
	expected, actual := make([]byte, fileBytes), make([]byte, fileBytes)
	_, err = file.WriteAt(expected, 0)
	require.NoError(t, err)

	for iteration := range 20 {
		offset, length := random.IntN(fileBytes/2), random.IntN(fileBytes/2)
		if iteration%3 != 0 {
			offset, length = offset/blockBytes*blockBytes, length/blockBytes*blockBytes
		}
		_, _ = source.Read(expected[offset : offset+length])
		count, err := file.WriteAt(expected[offset:offset+length], int64(offset))
		require.NoError(t, err)
		require.Equal(t, length, count)
		_, err = file.ReadAt(actual, 0)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "after %d bytes at offset %d", length, offset)
	}
	require.NoError(t, file.Close())
}

func TestBulkFileHoldsEveryWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table")
	file, err := NewFileSystem().Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	source := rand.NewChaCha8([32]byte{2})
	var expected []byte
	for _, length := range []int{0, 1, 128 << 10, 1<<20 + 7, 100} {
		piece := make([]byte, length)
		_, _ = source.Read(piece)
		expected = append(expected, piece...)
		_, err := file.Write(piece)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
