package iofault

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
)

const (
	// BlockBytes is the unit in which a disk fails.
	BlockBytes = 4 << 10
	// fillByte differs from the zeros of space that was allocated and never written.
	fillByte = 0xA5
	// keptInfix separates the name of a kept original from the time of its replacement.
	keptInfix = ".unreadable-"
)

// IsUnreadable reads the whole file or lists the directory at path, and reports whether that fails with class Unreadable.
func IsUnreadable(fileSystem vfs.FS, path string) bool {
	file, err := fileSystem.Open(path)
	if err == nil {
		_, err = io.Copy(io.Discard, struct{ io.Reader }{file})
		_ = file.Close() // The file was only read.
	}
	if errors.Is(err, syscall.EISDIR) {
		_, err = fileSystem.List(path)
	}
	return Classify(err) == Unreadable
}

// ReplaceUnreadableBlocks replaces the file at path with a copy that has invalid bytes in place of its unreadable
// blocks, so that the file's owner finds and repairs ordinary damage. The original is linked into keptDirectory.
func ReplaceUnreadableBlocks(fileSystem vfs.FS, path, keptDirectory string) error {
	if err := durable.CreateDirectory(fileSystem, keptDirectory, 0o750); err != nil {
		return err
	}
	keptPath := formatKeptPath(fileSystem, path, keptDirectory)
	copyPath := fileSystem.PathJoin(keptDirectory, "replacement.tmp")
	if err := copyReadableBlocks(fileSystem, path, copyPath); err != nil {
		return errors.Join(fmt.Errorf("copy the readable blocks of %s: %w", path, err), fileSystem.RemoveAll(copyPath))
	}
	if err := errors.Join(fileSystem.Link(path, keptPath), durable.SyncDirectory(fileSystem, keptDirectory)); err != nil {
		return err
	}
	if err := fileSystem.Rename(copyPath, path); err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// MoveUnreadableDirectory moves the directory at path into keptDirectory, which exists, or else renames it within its parent.
func MoveUnreadableDirectory(fileSystem vfs.FS, path, keptDirectory string) error {
	err := fileSystem.Rename(path, formatKeptPath(fileSystem, path, keptDirectory))
	if IsDeviceError(err) {
		// Another parent needs an update of "..", which may be in the damaged block.
		err = fileSystem.Rename(path, formatKeptPath(fileSystem, path, fileSystem.PathDir(path)))
	}
	if err != nil {
		return err
	}
	return errors.Join(durable.SyncDirectory(fileSystem, keptDirectory), durable.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

func formatKeptPath(fileSystem vfs.FS, path, keptDirectory string) string {
	return fileSystem.PathJoin(keptDirectory, fmt.Sprintf("%s%s%d", fileSystem.PathBase(path), keptInfix, time.Now().UnixNano()))
}

func copyReadableBlocks(fileSystem vfs.FS, path, copyPath string) (err error) {
	source, err := fileSystem.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }() // The file is only read.
	info, err := source.Stat()
	if err != nil {
		return err
	}
	target, err := fileSystem.Create(copyPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	buffer := make([]byte, BlockBytes)
	for offset := int64(0); offset < info.Size(); offset += BlockBytes {
		block := buffer[:min(BlockBytes, info.Size()-offset)]
		if count, err := source.ReadAt(block, offset); Classify(err) == Unreadable {
			block = bytes.Repeat([]byte{fillByte}, len(block))
		} else if count < len(block) {
			return err
		}
		if _, err := target.Write(block); err != nil {
			return err
		}
	}
	return target.Sync()
}
