package durable

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReplacedFileSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, CreateDirectoryIfMissing(fs, "/a/b/c/", 0o700))
	for _, expected := range []string{"first content", "second"} {
		require.NoError(t, ReplaceFile(fs, "/a/b/c/file", []byte(expected)))
		file, err := fs.CrashClone(vfs.CrashCloneCfg{}).Open("/a/b/c/file")
		require.NoError(t, err)
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}

func TestCreateDirectorySyncsAnExistingDirectory(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, fs.MkdirAll("/a", 0o700))
	_, err := fs.CrashClone(vfs.CrashCloneCfg{}).Stat("/a")
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, CreateDirectory(fs, "/a", 0o700))
	_, err = fs.CrashClone(vfs.CrashCloneCfg{}).Stat("/a")
	require.NoError(t, err)
}

func TestCreateDirectoryFailsBelowAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, ReplaceFile(vfs.Default, path, nil))
	require.ErrorIs(t, CreateDirectoryIfMissing(vfs.Default, filepath.Join(path, "child"), 0o700), syscall.ENOTDIR)
}
