package restore

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
)

const DirectoryMode = 0o700

// CloneDirectory durably copies the tree at source to the new directory target.
// It links the files for which isImmutable reports true, if the file system can.
func CloneDirectory(source, target string, isImmutable func(name string) bool) error {
	entries, err := os.ReadDir(source)
	if err == nil {
		err = durable.CreateDirectoryIfMissing(vfs.Default, target, DirectoryMode)
	}
	for index := 0; index < len(entries) && err == nil; index++ {
		name := entries[index].Name()
		switch from, to := filepath.Join(source, name), filepath.Join(target, name); {
		case entries[index].IsDir():
			err = CloneDirectory(from, to, isImmutable)
		case isImmutable(name):
			err = vfs.LinkOrCopy(vfs.Default, from, to)
		default:
			err = vfs.Copy(vfs.Default, from, to)
		}
	}
	if err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, target)
}

func IsImmutableFile(name string) bool {
	return slices.Contains(immutableExtensions, filepath.Ext(name))
}
