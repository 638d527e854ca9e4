package host

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectReadsReturnTheBytesOfAnyRangeAndCacheNone(t *testing.T) {
	content, source := make([]byte, 3*directReadBufferBytes+123), rand.NewChaCha8([32]byte{})
	_, _ = source.Read(content)
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, os.Remove(file.Name()))
	if !readDirectly(file.Fd(), make([]byte, 1), 0) {
		t.Skip("the file system of the temporary directory lacks O_DIRECT")
	}
	if isCached, err := CheckRangeCached(file.Fd(), 1, len(content)-1); err == nil {
		require.True(t, isCached)
	}
	EvictPages(file.Fd(), 0, 0)
	wasCached, _ := CheckRangeCached(file.Fd(), 0, 1) // tmpfs evicts nothing.

	random := rand.New(source)
	for round := range 200 {
		offset := random.IntN(len(content) - minDirectReadBytes)
		actual := make([]byte, len(content)-offset)
		if round%4 > 0 {
			actual = actual[:minDirectReadBytes+random.IntN(len(actual)-minDirectReadBytes+1)]
		}
		require.True(t, ReadWithoutCaching(file.Fd(), actual, int64(offset)))
		require.Equal(t, content[offset:][:len(actual)], actual)
		isCached, _ := CheckRangeCached(file.Fd(), int64(offset), 1)
		require.Equal(t, wasCached, isCached)
	}
	require.False(t, ReadWithoutCaching(file.Fd(), make([]byte, len(content)), 1), "the range ends after the file")
}
