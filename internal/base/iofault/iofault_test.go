package iofault

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestClassifyTellsReadsFromWrites(t *testing.T) {
	failedRead := &fs.PathError{Op: "read", Path: "table", Err: syscall.EIO}
	for expected, errs := range map[Class][]error{
		Other:       {nil, errors.New("wrong checksum"), syscall.EROFS},
		Absent:      {fs.ErrNotExist, &fs.PathError{Op: "open", Err: syscall.ENOENT}},
		Exhausted:   {errors.Join(fs.ErrNotExist, &fs.PathError{Op: "open", Err: syscall.EMFILE})},
		Unreadable:  {failedRead, fmt.Errorf("%w: %w", fs.ErrInvalid, &fs.PathError{Op: "read table", Err: failedRead})},
		Full:        {errors.Join(failedRead, syscall.EDQUOT)},
		WriteFailed: {syscall.EIO, errors.Join(failedRead, syscall.ENOSPC, &fs.PathError{Op: "write", Err: syscall.EIO})},
	} {
		for _, err := range errs {
			require.Equal(t, expected, Classify(err), "%v", err)
		}
	}
	require.Equal(t, "table", FindUnreadablePath(errors.Join(syscall.EIO, failedRead)))
	require.Empty(t, FindUnreadablePath(syscall.EIO))
}

func TestReplacementKeepsTheReadableBlocksAndTheOriginal(t *testing.T) {
	path, keptDirectory := filepath.Join(t.TempDir(), "segment"), t.TempDir()
	content := bytes.Repeat([]byte{1}, 3*BlockBytes+7)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	failing := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt && operation.Offset == BlockBytes {
			return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
		}
		return nil
	}))
	require.True(t, IsUnreadable(failing, path))
	require.False(t, IsUnreadable(vfs.Default, path))
	require.NoError(t, ReplaceUnreadableBlocks(failing, path, keptDirectory))

	keptPaths, _ := filepath.Glob(filepath.Join(keptDirectory, "*"))
	require.Len(t, keptPaths, 1)
	kept, err := os.ReadFile(keptPaths[0])
	require.NoError(t, err)
	require.Equal(t, content, kept)
	copy(content[BlockBytes:], bytes.Repeat([]byte{fillByte}, BlockBytes))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, actual)
}
