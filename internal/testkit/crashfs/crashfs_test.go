package crashfs

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestLinkDoesNotDeadlockWithCrashClone(t *testing.T) {
	const repetitionCount = 20_000
	fs := &FS{MemFS: vfs.NewCrashableMem()}
	file, err := fs.Create("/source", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	var linker errgroup.Group
	linker.Go(func() (err error) {
		for index := 0; index < repetitionCount && err == nil; index++ {
			err = errors.Join(fs.Link("/source", "/link"), fs.Remove("/link"))
		}
		return err
	})
	for range repetitionCount {
		fs.CrashClone(vfs.CrashCloneCfg{})
	}
	require.NoError(t, linker.Wait())
}
