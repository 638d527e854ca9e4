package host

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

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
