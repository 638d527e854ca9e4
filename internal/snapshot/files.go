package snapshot

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix marks a file or directory that is not complete.
const TemporarySuffix = ".tmp"

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}

// CreateAtomically calls create with a temporary path, then renames the result
// to name. create must sync what it writes. The name is durable after Sync.
func (d *Directory) CreateAtomically(name string, create func(temporaryPath string) error) error {
	path := d.GetPath(name)
	err := d.removeFiles([]string{name + TemporarySuffix})
	if err == nil {
		err = create(path + TemporarySuffix)
	}
	if err == nil {
		err = d.fs.Rename(path+TemporarySuffix, path)
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return nil
}
