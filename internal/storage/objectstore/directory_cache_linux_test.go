package objectstore

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/host"
)

func TestReadOfASegmentAddsNoPageToThePageCache(t *testing.T) {
	const offset, lengthBytes = 100_001, 50_000
	content, directory := make([]byte, 1<<20), t.TempDir()
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	bucket := newDirectoryBucket(directory)
	require.NoError(t, bucket.CreateObject(t.Context(), "object", bytes.NewReader(content), Digest{}))
	file, err := os.Open(filepath.Join(directory, "object"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	host.ReadWithoutCaching(file.Fd(), make([]byte, lengthBytes), offset)
	if isCached, err := host.CheckRangeCached(file.Fd(), offset, lengthBytes); isCached || err != nil {
		t.Skip("the kernel or the file system of the temporary directory cannot read around the page cache")
	}

	var actual bytes.Buffer
	require.NoError(t, bucket.ReadObject(t.Context(), "object", offset, lengthBytes, &actual))
	require.Equal(t, content[offset:][:lengthBytes], actual.Bytes())
	isCached, err := host.CheckRangeCached(file.Fd(), offset, lengthBytes)
	require.NoError(t, err)
	require.False(t, isCached)
}
