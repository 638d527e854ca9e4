package trash

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/host"
)

// createFile checks that the file then has exactly the written bytes.
func createFile(t *testing.T, f *FileSystem, name string, category vfs.DiskWriteCategory, sizeBytes int) os.FileInfo {
	t.Helper()
	path, expected := filepath.Join(filepath.Dir(f.directory), name), bytes.Repeat([]byte{9}, sizeBytes)
	file, err := f.Create(path, category)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(expected))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "file has %d bytes, expected the %d written", len(actual), sizeBytes)
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info
}

// newFileSystemWithRemovedTable calls beforeRemoval with the table's path.
func newFileSystemWithRemovedTable(t *testing.T, base vfs.FS, beforeRemoval func(path string)) (*FileSystem, os.FileInfo) {
	directory := t.TempDir()
	f, path := newFileSystem(base, directory), writeLargeFile(t, directory, "1.sst")
	createFile(t, f, "2.sst", host.TableCategory, 1)
	info, err := os.Stat(path)
	require.NoError(t, err)
	beforeRemoval(path)
	require.NoError(t, f.Remove(path))
	require.True(t, f.freeBatch(t.Context(), 0))
	return f, info
}

func TestNewTableOverwritesARemovedOneOfItsKind(t *testing.T) {
	skipWithoutLeases(t)
	for _, sizeBytes := range []int{0, 5, stepBytes, len(largeContent), len(largeContent) + 1} {
		f, removed := newFileSystemWithRemovedTable(t, &fixedUsageFS{host.NewFileSystem(), 2 * minFreeBytes}, func(string) {})
		require.False(t, os.SameFile(removed, createFile(t, f, "3.delta", host.TableCategory, sizeBytes)))
		require.False(t, os.SameFile(removed, createFile(t, f, "4.sst", vfs.WriteCategoryUnspecified, sizeBytes)))
		require.True(t, os.SameFile(removed, createFile(t, f, "5.sst.tmp", host.TableCategory, sizeBytes)))
		require.Empty(t, listTrashSizes(t, f))
	}
}

func TestNewDeltaOverwritesARemovedTableOfItsSize(t *testing.T) {
	skipWithoutLeases(t)
	f, removed := newFileSystemWithRemovedTable(t, &fixedUsageFS{host.NewFileSystem(), 2 * minFreeBytes}, func(string) {})
	require.False(t, os.SameFile(removed, createFile(t, f, "3.delta", host.TableCategory, len(largeContent)/2)))
	require.False(t, os.SameFile(removed, createFile(t, f, "4.delta", host.TableCategory, len(largeContent)-1)))
	require.True(t, os.SameFile(removed, createFile(t, f, "5.delta", host.TableCategory, len(largeContent)-1)))
}

func TestOpenTableIsNotOverwritten(t *testing.T) {
	var reader *os.File
	f, removed := newFileSystemWithRemovedTable(t, &fixedUsageFS{vfs.Default, 2 * minFreeBytes}, func(path string) {
		var err error
		reader, err = os.Open(path)
		require.NoError(t, err)
	})
	require.False(t, os.SameFile(removed, createFile(t, f, "3.sst", host.TableCategory, 5)))
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(largeContent, content))
	require.NoError(t, reader.Close())
}

func TestReusableFilesAreFreedWithoutDemandOrSpace(t *testing.T) {
	for _, lacksSpace := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			base := &fixedUsageFS{vfs.Default, minFreeBytes + spareShareDivisor*uint64(len(largeContent))}
			f, _ := newFileSystemWithRemovedTable(t, base, func(string) {})
			if lacksSpace {
				base.availableBytes--
			} else {
				time.Sleep(reuseTimeout)
			}
			require.False(t, f.freeBatch(t.Context(), 0))
			require.Empty(t, listTrashSizes(t, f))
			createFile(t, f, "3.sst", host.TableCategory, 5)
		})
	}
}

func TestExcessOfRemovedTablesDoesNotAccumulate(t *testing.T) {
	skipWithoutLeases(t)
	for _, isRestarting := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const interval, maxExcessCount = 4 * time.Second, 16
			directory, base := t.TempDir(), &fixedUsageFS{vfs.Default, 100 * minFreeBytes}
			f := newFileSystem(base, directory)
			for range 2 * maxExcessCount {
				if isRestarting {
					f = newFileSystem(base, directory)
				}
				createFile(t, f, "1.sst", host.TableCategory, stepBytes+1)
				require.NoError(t, f.Remove(filepath.Join(directory, "1.sst")))
				require.NoError(t, f.Remove(writeLargeFile(t, directory, "2.sst")))
				require.True(t, f.freeBatch(t.Context(), interval))
			}
			if isRestarting {
				require.LessOrEqual(t, len(listTrashSizes(t, f)), 2*maxExcessCount)
			} else {
				require.LessOrEqual(t, len(listTrashSizes(t, f)), maxExcessCount)
			}
		})
	}
}
