package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// Package durable has the same functions, but would link Pebble into every client program.

// replaceFile creates or replaces path atomically and durably.
func replaceFile(path, temporaryPath string, content []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	// Windows refuses to flush a directory that is open for reading.
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// createDirectory durably creates the absolute path and its missing ancestors.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}
