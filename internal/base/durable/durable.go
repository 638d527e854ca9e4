// Package durable creates files and directories so that they survive a power loss.
package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsDiskFull reports whether err is a lack of space or of quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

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

// CreateDirectory creates path and its missing ancestors. It syncs the parent
// even if path exists, because an earlier process may have crashed before that sync.
func CreateDirectory(fs vfs.FS, path string, mode os.FileMode) error {
	parent := fs.PathDir(fs.PathJoin(path))
	if parent != path {
		if err := CreateDirectoryIfMissing(fs, parent, mode); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, mode); err != nil {
		return fmt.Errorf("create directory %s: %w", path, err)
	}
	return SyncDirectory(fs, parent)
}

// CreateDirectoryIfMissing is CreateDirectory, but does nothing if path exists,
// so the parent of an existing directory need not be readable.
func CreateDirectoryIfMissing(fs vfs.FS, path string, mode os.FileMode) error {
	switch _, err := fs.Stat(path); {
	case errors.Is(err, os.ErrNotExist):
		return CreateDirectory(fs, path, mode)
	case err != nil:
		return fmt.Errorf("create directory %s: %w", path, err)
	default:
		return nil
	}
}

// ReplaceFile atomically creates or replaces the file at path.
func ReplaceFile(fs vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// ReadLimitedFile returns the first maxBytes of the file at path.
func ReadLimitedFile(fs vfs.FS, path string, maxBytes int64) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxBytes))
	return content, errors.Join(err, file.Close())
}
