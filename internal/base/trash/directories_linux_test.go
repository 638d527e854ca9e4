package trash

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/host"
)

func TestFileIsReusedOnlyAfterTheRemovalOfEachLinkIsDurable(t *testing.T) {
	for _, syncErr := range []error{nil, errorfs.ErrInjected} {
		directory := t.TempDir()
		linkDirectory, isSynced := filepath.Join(directory, "snapshots", "base"), false
		f := newFileSystem(errorfs.Wrap(&fixedUsageFS{vfs.Default, 2 * minFreeBytes}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileSync || operation.Path != linkDirectory {
				return nil
			}
			isSynced = true
			return syncErr
		})), directory)
		createFile(t, f, "2.sst", host.TableCategory, 1)
		path, linkPath := writeLargeFile(t, directory, "1.sst"), filepath.Join(linkDirectory, "1.sst")
		require.NoError(t, errors.Join(os.MkdirAll(linkDirectory, 0o700), os.Link(path, linkPath), os.Remove(linkPath), f.Remove(path)))
		isKeptForReuse := f.freeBatch(t.Context(), 0)
		require.True(t, isSynced, "a power loss can bring back the other link")
		require.Equal(t, syncErr == nil, isKeptForReuse)
	}
}
