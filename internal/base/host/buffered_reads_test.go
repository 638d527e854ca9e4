package host

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBufferedReadsEqualDirectOnes(t *testing.T) {
	source, content, path := rand.NewChaCha8([32]byte{}), make([]byte, 3*readBufferBytes+5), filepath.Join(t.TempDir(), "file")
	_, _ = source.Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := BufferReads(vfs.Default).Open(path)
	require.NoError(t, err)
	random := rand.New(source)
	for range 300 {
		offset, actual := random.IntN(len(content)), make([]byte, 1+random.IntN(1<<random.IntN(22)))
		expected := content[offset:min(offset+len(actual), len(content))]
		count, err := file.ReadAt(actual, int64(offset))
		require.Equal(t, len(expected) == len(actual), err == nil)
		require.True(t, bytes.Equal(expected, actual[:count]))
	}
	require.NoError(t, file.Close())
}
