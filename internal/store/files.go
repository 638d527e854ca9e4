package store

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/snapshot"
)

func checkExists(fs vfs.FS, path string) (bool, error) {
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// createDirectory creates path and its missing parents durably.
func createDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	exists, err := checkExists(fs, path)
	if exists || parent == path {
		return nil
	}
	if err == nil {
		err = createDirectory(fs, parent)
	}
	if err == nil {
		err = fs.MkdirAll(path, 0o750)
	}
	if err != nil {
		return fmt.Errorf("create directory %s: %w", path, err)
	}
	return snapshot.SyncDirectory(fs, parent)
}

// linkDurably links or copies an immutable file, whose writer may not have synced it.
func linkDurably(fs vfs.FS, source, target string) error {
	if err := vfs.LinkOrCopy(fs, source, target); err != nil {
		return err
	}
	file, err := fs.Open(target)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// linkBase fills the new directory target with the files of a base. Pebble
// modifies no file of a database that it opens: it starts a new MANIFEST.
func linkBase(fs vfs.FS, source, target string) error {
	names, err := fs.List(source)
	if err == nil {
		err = createDirectory(fs, target)
	}
	for index := 0; index < len(names) && err == nil; index++ {
		err = linkDurably(fs, fs.PathJoin(source, names[index]), fs.PathJoin(target, names[index]))
	}
	if err != nil {
		return fmt.Errorf("link base %s to %s: %w", source, target, err)
	}
	return snapshot.SyncDirectory(fs, target)
}
