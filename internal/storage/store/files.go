package store

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
)

const directoryMode = 0o750

func checkExists(fs vfs.FS, path string) (bool, error) {
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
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

// linkBase fills the new directory target with the files of a base.
// The engine replaces or removes the files of a directory, and never modifies one.
func linkBase(fs vfs.FS, source, target string) error {
	names, err := fs.List(source)
	if err == nil {
		err = durable.CreateDirectoryIfMissing(fs, target, directoryMode)
	}
	for index := 0; index < len(names) && err == nil; index++ {
		err = linkDurably(fs, fs.PathJoin(source, names[index]), fs.PathJoin(target, names[index]))
	}
	if err != nil {
		return fmt.Errorf("link base %s to %s: %w", source, target, err)
	}
	return durable.SyncDirectory(fs, target)
}

// readCheckedJSON decodes a file of package checkedjson.
func readCheckedJSON(fs vfs.FS, path string, maxBytes int64, target any) error {
	content, err := durable.ReadLimitedFile(fs, path, maxBytes)
	if err != nil {
		return err
	}
	return checkedjson.Unmarshal(content, target)
}
