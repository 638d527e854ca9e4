package iofault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func createDirectoryWithFiles(t *testing.T, names ...string) string {
	directory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Mkdir(directory, 0o700))
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	return directory
}

func listMatchingNames(t *testing.T, directoryPattern string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(directoryPattern, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

func TestReplacementOmitsOnlyEntriesThatFailedTwice(t *testing.T) {
	directory := createDirectoryWithFiles(t, "damaged", "early", "intact", "late")
	isFailing := map[string]bool{"damaged": true, "early": true}
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing[filepath.Base(operation.Path)] {
			return &fs.PathError{Op: "stat", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
	damaged := FindDamagedEntries(fileSystem, directory)
	isFailing["early"], isFailing["late"] = false, true
	require.ErrorIs(t, ReplaceDamagedDirectory(fileSystem, directory, damaged), syscall.EIO, "a transient error omits a file")
	require.Len(t, listMatchingNames(t, directory+"*"), 4)

	isFailing["late"] = false
	require.NoError(t, ReplaceDamagedDirectory(fileSystem, directory, damaged))
	require.Equal(t, []string{"early", "intact", "late"}, listMatchingNames(t, directory))
	require.Equal(t, []string{"damaged"}, listMatchingNames(t, directory+".unreadable-*"))
}

func TestRenamesExchangeTwoDirectories(t *testing.T) {
	first, second := createDirectoryWithFiles(t, "first"), createDirectoryWithFiles(t, "second")
	require.NoError(t, exchangeByRenames(first, second))
	require.Equal(t, []string{"second"}, listMatchingNames(t, first))
	require.Equal(t, []string{"first"}, listMatchingNames(t, second))
}

func TestDirectoryWithADamagedBlockIsRenamedWithinItsParent(t *testing.T) {
	directory := createDirectoryWithFiles(t, "segment")
	require.NoError(t, MoveUnreadableDirectory(fixedParentFileSystem{vfs.Default}, directory, t.TempDir()))
	require.NoDirExists(t, directory)
	require.Equal(t, []string{"segment"}, listMatchingNames(t, directory+".unreadable-*"))
}

// fixedParentFileSystem cannot update the ".." entry of a directory.
type fixedParentFileSystem struct{ vfs.FS }

func (f fixedParentFileSystem) Rename(oldPath, newPath string) error {
	if filepath.Dir(oldPath) != filepath.Dir(newPath) {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: syscall.EBADMSG}
	}
	return f.FS.Rename(oldPath, newPath)
}

func TestFailedListingInARemovalHasItsWholePath(t *testing.T) {
	err := &fs.PathError{Op: "readdirnames", Path: "/data/base", Err: &fs.PathError{Op: "readdirent", Path: "base", Err: syscall.EBADMSG}}
	require.Equal(t, err.Path, FindUnreadablePath(errors.Join(err)))
}

func TestLinksOfAnInterruptedReplacementAreRemoved(t *testing.T) {
	directory := createDirectoryWithFiles(t, "linked", "repaired")
	keptDirectory := directory + keptInfix + "1"
	require.NoError(t, os.Rename(createDirectoryWithFiles(t, "damaged", "repaired"), keptDirectory))
	require.NoError(t, os.Link(filepath.Join(directory, "linked"), filepath.Join(keptDirectory, "linked")))
	RemoveDuplicateLinks(filepath.Dir(directory))
	require.Equal(t, []string{"linked", "repaired"}, listMatchingNames(t, directory))
	require.Equal(t, []string{"damaged", "repaired"}, listMatchingNames(t, keptDirectory))

	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Symlink(keptDirectory, directory)))
	RemoveDuplicateLinks(filepath.Dir(directory))
	require.Equal(t, []string{"damaged", "repaired"}, listMatchingNames(t, keptDirectory), "the only link is removed")
}
