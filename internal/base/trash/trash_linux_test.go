package trash

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var largeContent = bytes.Repeat([]byte{7}, 3*stepBytes+1)

// fixedUsageFS reports availableBytes, whatever the disk has.
type fixedUsageFS struct {
	vfs.FS
	availableBytes uint64
}

func (f *fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes}, nil
}

func newBaseFS() *fixedUsageFS {
	return &fixedUsageFS{FS: vfs.Default, availableBytes: minFreeBytes}
}

func writeLargeFile(t *testing.T, elements ...string) string {
	path := filepath.Join(elements...)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, largeContent, 0o600))
	return path
}

func listTrashSizes(t *testing.T, f *FileSystem) (sizes []int64) {
	entries, _ := os.ReadDir(f.directory)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		sizes = append(sizes, info.Size())
	}
	return sizes
}

func skipWithoutLeases(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skipf("the file system of the temporary directory has no leases: %v", err)
	}
}

func TestRemovedFileShrinksOneStepPerInterval(t *testing.T) {
	skipWithoutLeases(t)
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		f := Start(newBaseFS(), directory)
		defer f.Stop()
		synctest.Wait()
		path := writeLargeFile(t, directory, "table")
		require.NoError(t, f.Remove(path))
		require.NoFileExists(t, path)
		require.ErrorIs(t, f.Remove(path), os.ErrNotExist)
		time.Sleep(closeDelay)
		for _, expected := range [][]int64{{3*stepBytes + 1}, {3 * stepBytes}, {2 * stepBytes}, {stepBytes}, nil} {
			synctest.Wait()
			require.Equal(t, expected, listTrashSizes(t, f))
			time.Sleep(maxStepInterval)
		}
	})
}

func TestLargeBatchIsFreedWithinDrainDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		f := newFileSystem(newBaseFS(), directory)
		path := writeLargeFile(t, directory, "table")
		require.NoError(t, os.Truncate(path, 4*int64(drainDuration/maxStepInterval)*stepBytes))
		require.NoError(t, f.Remove(path))
		startTime := time.Now()
		f.freeBatch(t.Context(), 0)
		require.LessOrEqual(t, time.Since(startTime), drainDuration)
		require.Empty(t, listTrashSizes(t, f))
	})
}

func TestReferencedFileKeepsItsContent(t *testing.T) {
	// Each function adds a reference to the file at path, and returns its reader.
	references := map[string]func(t *testing.T, path string) func() []byte{
		"descriptor": func(t *testing.T, path string) func() []byte {
			file, err := os.Open(path)
			require.NoError(t, err)
			return func() []byte {
				var content bytes.Buffer
				_, err := content.ReadFrom(file)
				require.NoError(t, err)
				require.NoError(t, file.Close())
				return content.Bytes()
			}
		},
		"hard link": func(t *testing.T, path string) func() []byte {
			linkPath := filepath.Join(t.TempDir(), "link")
			require.NoError(t, os.Link(path, linkPath))
			return func() []byte {
				content, err := os.ReadFile(linkPath)
				require.NoError(t, err)
				return content
			}
		},
	}
	for name, addReference := range references {
		for _, stage := range []string{"before Remove", "in the trash"} {
			t.Run(name+" "+stage, func(t *testing.T) {
				directory := t.TempDir()
				f := newFileSystem(newBaseFS(), directory)
				path := writeLargeFile(t, directory, "table")
				var readContent func() []byte
				if stage == "before Remove" {
					readContent = addReference(t, path)
				}
				require.NoError(t, f.Remove(path))
				if readContent == nil {
					paths, _ := filepath.Glob(filepath.Join(f.directory, "*"))
					require.Len(t, paths, 1)
					readContent = addReference(t, paths[0])
				}
				f.freeBatch(t.Context(), 0)
				require.True(t, bytes.Equal(largeContent, readContent()))
				require.False(t, f.freeBatch(t.Context(), 0))
				require.Empty(t, listTrashSizes(t, f))
			})
		}
	}
}

func TestRemoveAllMovesLargeFilesAndFollowsNoSymbolicLink(t *testing.T) {
	directory := t.TempDir()
	f := newFileSystem(newBaseFS(), directory)
	base, outsidePath := filepath.Join(directory, "base"), writeLargeFile(t, directory, "outside", "table")
	writeLargeFile(t, base, "first")
	writeLargeFile(t, base, "nested", "second")
	require.NoError(t, os.WriteFile(filepath.Join(base, "small"), []byte{1}, 0o600))
	require.NoError(t, os.Symlink(outsidePath, filepath.Join(base, "file link")))
	require.NoError(t, os.Symlink(filepath.Dir(outsidePath), filepath.Join(base, "directory link")))
	require.NoError(t, f.RemoveAll(base))
	require.NoError(t, f.RemoveAll(base))
	require.NoDirExists(t, base)
	require.Len(t, listTrashSizes(t, f), 2)

	require.NoError(t, os.Symlink(outsidePath, filepath.Join(f.directory, "link"+fileSuffix)))
	f.freeBatch(t.Context(), 0)
	require.Empty(t, listTrashSizes(t, f))
	content, err := os.ReadFile(outsidePath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(largeContent, content))
}

// A data directory need not be empty at the first start.
func TestForeignFileInTrashDirectoryIsKept(t *testing.T) {
	directory := t.TempDir()
	f := newFileSystem(newBaseFS(), directory)
	foreignPath := writeLargeFile(t, f.directory, "2024")
	require.NoError(t, f.Remove(writeLargeFile(t, directory, "table")))
	f.freeBatch(t.Context(), 0)
	require.FileExists(t, foreignPath)
	require.Equal(t, []int64{int64(len(largeContent))}, listTrashSizes(t, f))
}

func TestFileIsTruncatedOnlyAfterItsRenameIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		f := newFileSystem(errorfs.Wrap(newBaseFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync {
				return errorfs.ErrInjected
			}
			return nil
		})), directory)
		require.NoError(t, f.Remove(writeLargeFile(t, directory, "table")))
		startTime := time.Now()
		f.freeBatch(t.Context(), 0)
		require.Zero(t, time.Since(startTime), "expected no truncation step")
		require.Empty(t, listTrashSizes(t, f))
	})
}

func TestLowDiskFreesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, base := t.TempDir(), newBaseFS()
		f := newFileSystem(base, directory)
		require.NoError(t, f.Remove(writeLargeFile(t, directory, "first")))
		base.availableBytes--
		require.NoError(t, f.Remove(writeLargeFile(t, directory, "second")))
		require.Len(t, listTrashSizes(t, f), 1)
		startTime := time.Now()
		f.freeBatch(t.Context(), 0)
		require.Zero(t, time.Since(startTime))
		require.Empty(t, listTrashSizes(t, f))
	})
}

func TestStartFreesTheFilesOfAnInterruptedBatch(t *testing.T) {
	skipWithoutLeases(t)
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		interrupted := newFileSystem(newBaseFS(), directory)
		require.NoError(t, interrupted.Remove(writeLargeFile(t, directory, "table")))
		ctx, cancel := context.WithTimeout(t.Context(), maxStepInterval*3/2)
		defer cancel()
		interrupted.freeBatch(ctx, 0)
		require.Equal(t, []int64{3 * stepBytes}, listTrashSizes(t, interrupted))

		f := Start(newBaseFS(), directory)
		defer f.Stop()
		time.Sleep(closeDelay + drainDuration)
		require.Empty(t, listTrashSizes(t, f))
	})
}
