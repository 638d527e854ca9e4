package supervisor

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

func TestLogWithAnUnopenableFileIsMovedAside(t *testing.T) {
	s := newSupervisorWithLog(t)
	cause := &fs.PathError{Op: "open", Path: filepath.Join(s.Disk.GetPath(datadir.WALDirectoryName), "00000001.segment"), Err: syscall.EBADMSG}
	s.Disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == cause.Path {
			return cause
		}
		return nil
	}))
	kind, keptDirectory := s.classifyUnreadableFile(cause.Path, cause)
	require.NoError(t, s.replaceUnreadableFile(t.Context(), cause, cause.Path, kind, keptDirectory))
	require.NoDirExists(t, filepath.Dir(cause.Path))
	keptPaths, _ := filepath.Glob(filepath.Join(keptDirectory, "*", filepath.Base(cause.Path)))
	require.Len(t, keptPaths, 1)
}

func TestUnlistableLogDirectoryIsMovedAside(t *testing.T) {
	s := newSupervisorWithLog(t)
	cause := &fs.PathError{Op: "readdirent", Path: s.Disk.GetPath(datadir.WALDirectoryName), Err: syscall.EIO}
	require.False(t, iofault.IsUnreadable(vfs.Default, cause.Path))
	s.Disk.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpList && operation.Path == cause.Path {
			return cause
		}
		return nil
	}))
	require.True(t, iofault.IsUnreadable(s.Disk.FS, cause.Path), "the listing fails")
	kind, keptDirectory := s.classifyUnreadableFile(iofault.FindUnreadablePath(cause), cause)
	require.NoError(t, s.replaceUnreadableFile(t.Context(), cause, cause.Path, kind, keptDirectory))
	require.NoDirExists(t, cause.Path)
	keptPaths, _ := filepath.Glob(filepath.Join(keptDirectory, "*", "*.segment"))
	require.NotEmpty(t, keptPaths)
}

func TestCorruptLogDirectoryInodeIsUnreadable(t *testing.T) {
	const directory = "/wal"
	failing := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path != directory {
			return nil
		} else if operation.Kind == errorfs.OpMkdirAll {
			return &fs.PathError{Op: "mkdir", Path: directory, Err: syscall.EIO}
		}
		return &fs.PathError{Op: "stat", Path: directory, Err: syscall.EIO}
	}))
	_, _, err := wal.Open(wal.Options{FS: failing, Directory: directory})
	require.Equal(t, iofault.Unreadable, iofault.Classify(err), "%v", err)
}
