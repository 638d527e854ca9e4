package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

const (
	stagingSuffix    = ".tmp"
	quarantineSuffix = datadir.DamagedSuffix
	directoryMode    = 0o750
)

func (s *Store) getChunkPath(name ledger.ChunkName) string {
	return s.fs.PathJoin(s.directory, name.String())
}

// closeReadOnly closes a handle that wrote nothing, so that no error of Close matters.
func closeReadOnly(file io.Closer) {
	_ = file.Close()
}

// createSiblingPath creates the sibling directory with suffix, and returns the path of fileName in it.
func (s *Store) createSiblingPath(suffix, fileName string) (string, error) {
	return s.fs.PathJoin(s.directory+suffix, fileName), durable.CreateDirectory(s.fs, s.directory+suffix, directoryMode)
}

// writeSiblingFile copies source to a synced file outside the ledger directory, and returns its path.
func (s *Store) writeSiblingFile(suffix, fileName string, source io.Reader) (string, error) {
	path, err := s.createSiblingPath(suffix, fileName)
	if err != nil {
		return "", err
	}
	file, err := s.fs.Create(path, writeCategory)
	if err != nil {
		return "", fmt.Errorf("create %s: %w", path, err)
	}
	// Periodic writeback keeps the final fsync from delaying the WAL on the same disk.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20, NoSyncOnClose: true})
	if _, err = io.Copy(file, source); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(fmt.Errorf("write %s: %w", path, err), s.fs.Remove(path))
	}
	return path, nil
}

func (s *Store) renameFile(oldPath, newPath string) error {
	if err := s.fs.Rename(oldPath, newPath); err != nil {
		return fmt.Errorf("rename %s to %s: %w", oldPath, newPath, err)
	}
	return nil
}

// quarantineChunk moves a file out of the ledger directory, without deleting it.
func (s *Store) quarantineChunk(name ledger.ChunkName) error {
	return s.moveChunkToSibling(name, quarantineSuffix)
}

func (s *Store) moveChunkToSibling(name ledger.ChunkName, suffix string) error {
	path, err := s.createSiblingPath(suffix, name.String())
	if err != nil {
		return err
	}
	if err := s.renameFile(s.getChunkPath(name), path); err != nil {
		return err
	}
	return errors.Join(durable.SyncDirectory(s.fs, s.directory+suffix), durable.SyncDirectory(s.fs, s.directory))
}

// truncateChunk moves the bytes from sizeBytes on to the quarantine directory, or drops them if isCopyOptional and the disk is full.
// The Sync that ends Open makes the new size durable.
func (s *Store) truncateChunk(name ledger.ChunkName, sizeBytes int64, isCopyOptional bool) error {
	file, err := s.fs.OpenReadWrite(s.getChunkPath(name), writeCategory)
	if err != nil {
		return fmt.Errorf("open chunk %s to truncate it: %w", name, err)
	}
	defer func() { _ = file.Close() }() // No data is written through file.
	if _, err = s.writeSiblingFile(quarantineSuffix, fmt.Sprintf("%s.from-%d", name, sizeBytes), io.NewSectionReader(file, sizeBytes, math.MaxInt64-sizeBytes)); err == nil {
		err = durable.SyncDirectory(s.fs, s.directory+quarantineSuffix)
	}
	if err != nil && (!isCopyOptional || !durable.IsDiskFull(err)) {
		return err
	}
	if file.Fd() == vfs.InvalidFd {
		// vfs.File cannot truncate, so a file without a descriptor is replaced by a copy of its prefix.
		prefixPath, err := s.writeSiblingFile(stagingSuffix, name.String(), io.NewSectionReader(file, 0, sizeBytes))
		if err != nil {
			return err
		}
		return s.renameFile(prefixPath, s.getChunkPath(name))
	}
	if err := host.TruncateDescriptor(file.Fd(), sizeBytes); err != nil {
		return fmt.Errorf("truncate chunk %s to %d bytes: %w", name, sizeBytes, err)
	}
	return nil
}
