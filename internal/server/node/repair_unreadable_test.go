package node

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
)

func TestLogWithAnUnopenableFileIsMovedAside(t *testing.T) {
	s := newSupervisorWithLog(t)
	cause := &fs.PathError{Op: "open", Path: filepath.Join(s.getDataPath(datadir.WALDirectoryName), "00000001.segment"), Err: syscall.EBADMSG}
	s.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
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
