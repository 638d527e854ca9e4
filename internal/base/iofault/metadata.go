package iofault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
)

// lookupOperations are the values of fs.PathError.Op that read an inode or a directory block before they change anything.
var lookupOperations = []string{"remove", "unlinkat", "openat", "openfdat", "fstatat", "lstat", "mkdir", "rename", "link"}

// FindFailedLookup returns the failed read of an inode or directory block that explains why a removal, rename, link
// or mkdir in err failed. It returns nil if there is none, or if err includes any other error of class WriteFailed.
func FindFailedLookup(fileSystem vfs.FS, err error) (failedLookup error) {
	hasFailedWrite := false
	visitCauses(err, nil, func(cause error, operation *fs.PathError) {
		if classifyCause(cause, operation) != WriteFailed {
			return
		}
		if operation == nil || !slices.Contains(lookupOperations, operation.Op) {
			hasFailedWrite = true
			return
		}
		for _, damage := range FindDamagedEntries(fileSystem, operation.Path) {
			failedLookup = damage
		}
	})
	if hasFailedWrite {
		return nil
	}
	return failedLookup
}

// readMetadata reads the inode at path, and lists a directory. A failed listing returns info and the names before the failure.
func readMetadata(fileSystem vfs.FS, path string) (info fs.FileInfo, names []string, err error) {
	if info, err = fileSystem.Stat(path); err != nil {
		return nil, nil, err
	}
	if info.IsDir() {
		names, err = fileSystem.List(path)
	}
	return info, names, err
}

// HasDamagedMetadata reports whether the inode at path, a directory block of it, or one that leads to it is Unreadable.
func HasDamagedMetadata(fileSystem vfs.FS, path string) bool {
	_, _, err := readMetadata(fileSystem, path)
	return Classify(err) == Unreadable
}

// FindDamagedEntries returns the error of each path at or below root whose inode or listing is Unreadable.
func FindDamagedEntries(fileSystem vfs.FS, root string) map[string]error {
	damaged := map[string]error{}
	for paths := []string{root}; len(paths) > 0; paths = paths[1:] {
		_, names, err := readMetadata(fileSystem, paths[0])
		if Classify(err) == Unreadable {
			damaged[paths[0]] = err
		}
		for _, name := range names {
			paths = append(paths, fileSystem.PathJoin(paths[0], name))
		}
	}
	return damaged
}

// ReplaceDamagedDirectory replaces the directory at path with one that has hard links to its accessible files, so that their owner
// finds and repairs missing files. An entry with a damaged inode cannot be unlinked, renamed or overwritten, so it stays
// in the original, which becomes a sibling of path. A failed read of an entry that is not in damaged changes nothing.
// fileSystem must be the operating system's, and nothing may write to the directory meanwhile.
func ReplaceDamagedDirectory(fileSystem vfs.FS, path string, damaged map[string]error) error {
	if _, err := fileSystem.Stat(path); err != nil {
		return err
	}
	parent := fileSystem.PathDir(path)
	siblingPath := formatKeptPath(fileSystem, path, parent)
	if err := linkAccessibleFiles(fileSystem, path, siblingPath, damaged); err != nil {
		return errors.Join(err, fileSystem.RemoveAll(siblingPath))
	}
	if err := exchangeDirectories(path, siblingPath); err != nil {
		return err
	}
	if err := durable.SyncDirectory(fileSystem, parent); err != nil {
		return err
	}
	RemoveDuplicateLinks(parent)
	return nil
}

// RemoveDuplicateLinks unlinks the files that the siblings of ReplaceDamagedDirectory in parent share with the directories in use.
// It ignores errors, since a second link only keeps the file's space in use.
func RemoveDuplicateLinks(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		usedName, _, isKept := strings.Cut(entry.Name(), keptInfix)
		keptPath, usedPath := filepath.Join(parent, entry.Name()), filepath.Join(parent, usedName)
		if !isKept {
			continue
		}
		_ = filepath.WalkDir(keptPath, func(keptFile string, file fs.DirEntry, err error) error {
			usedFile := usedPath + strings.TrimPrefix(keptFile, keptPath)
			// Through a symbolic link to a directory, both paths may name the only link.
			if err == nil && file.Type().IsRegular() && isSameFile(os.Lstat, keptFile, usedFile) &&
				!isSameFile(os.Stat, filepath.Dir(keptFile), filepath.Dir(usedFile)) {
				_ = os.Remove(keptFile)
			}
			return nil
		})
	}
}

func isSameFile(readInfo func(string) (fs.FileInfo, error), firstPath, secondPath string) bool {
	first, firstErr := readInfo(firstPath)
	second, secondErr := readInfo(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func linkAccessibleFiles(fileSystem vfs.FS, source, target string, damaged map[string]error) error {
	info, names, err := readMetadata(fileSystem, source)
	switch {
	case err != nil && (damaged[source] == nil || Classify(err) != Unreadable):
		return err
	case info == nil:
		return nil
	case !info.IsDir():
		return fileSystem.Link(source, target)
	}
	if err := fileSystem.MkdirAll(target, info.Mode().Perm()); err != nil {
		return err
	}
	for _, name := range names {
		if err := linkAccessibleFiles(fileSystem, fileSystem.PathJoin(source, name), fileSystem.PathJoin(target, name), damaged); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(fileSystem, target)
}

// exchangeByRenames is for a file system without an atomic exchange. A crash may leave path missing, but deletes no file.
func exchangeByRenames(path, siblingPath string) error {
	originalPath := siblingPath + ".original"
	for _, paths := range [][2]string{{path, originalPath}, {siblingPath, path}, {originalPath, siblingPath}} {
		if err := vfs.Default.Rename(paths[0], paths[1]); err != nil {
			return err
		}
	}
	return nil
}
