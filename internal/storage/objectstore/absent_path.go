package objectstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// IsPathAbsent reports whether a reachable directory lacks an element of path.
// A failed lookup and a dangling symbolic link are outages, for which it returns false.
func IsPathAbsent(path string) bool {
	path = filepath.Clean(path)
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist) && hasReachableAncestor(path)
}

// hasReachableAncestor reports whether the nearest existing ancestor of the clean path can be resolved.
func hasReachableAncestor(path string) bool {
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		info, err := os.Lstat(parent)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err == nil && info.Mode()&fs.ModeSymlink != 0 {
			_, err = os.Stat(parent)
		}
		return err == nil
	}
	return false
}
