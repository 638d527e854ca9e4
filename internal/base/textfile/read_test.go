package textfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadLimitedAcceptsExactlyMaxBytes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "text")
	_, err := ReadLimited(path, 4)
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, os.WriteFile(path, []byte("ab\r\n"), 0o600))
	content, err := ReadLimited(path, 4)
	require.NoError(t, err)
	require.Equal(t, "ab\r\n", string(content))

	_, err = ReadLimited(path, 3)
	require.EqualError(t, err, path+" exceeds the limit of 3 bytes")
}
