package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/filehashes"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

// verifyDeltaHash compares the delta at path with the hashes in its directory. A directory of received files has none.
func verifyDeltaHash(fs vfs.FS, path string, delta metadata) error {
	hashes, _, err := filehashes.ReadList(fs, fs.PathDir(path))
	if err != nil {
		return fmt.Errorf("look up the hash of %s: %w", path, err)
	}
	actual, err := engine.HashTable(fs, path)
	if err != nil {
		return err
	}
	return hashes.CompareHash(filehashes.Key{IsDelta: true, Number: uint64(delta.Log.Index)}, actual, path)
}

// loadFileHashes compares the open tables with the stored hashes. It runs once, at Open.
func (s *Store) loadFileHashes() error {
	fs := s.options.FS
	hashes, copyCount, err := filehashes.ReadList(fs, s.snapshots.GetPath(""))
	if errors.Is(err, ErrDamaged) {
		s.options.Logger.Warn("listing the hashes of the tables and deltas again", "error", err.Error())
	} else if err != nil {
		return err
	}
	s.fileHashes, s.areFileHashesStored = hashes, copyCount == len(snapshot.FileHashesNames)
	view := s.database.AcquireView()
	defer view.Release()
	for number, actual := range view.IterateTableHashes() {
		path := fs.PathJoin(s.options.getPath(datadir.StoreDirectoryName), engine.FormatTableName(number))
		if err := hashes.CompareHash(filehashes.Key{Number: number}, actual, path); err != nil {
			return s.database.CheckError(err)
		}
	}
	return nil
}

// updateFileHashes lists the current tables and deltas. It reads only the footer of a delta that has no hash yet.
func (s *Store) updateFileHashes() error {
	s.fileHashesMutex.Lock()
	defer s.fileHashesMutex.Unlock()
	contents, err := s.snapshots.ListContents()
	if err != nil {
		return err
	}
	hashes, durablePoint := filehashes.List{}, s.getDurableMetadata()
	// A retained delta keeps its hash while its file is missing.
	for key, hash := range s.fileHashes {
		if key.IsDelta && key.Number > uint64(durablePoint.retention.OldestBase.Index) {
			hashes[key] = hash
		}
	}
	for _, index := range selectThrough(contents.Deltas, durablePoint.Log.Index) {
		key := filehashes.Key{IsDelta: true, Number: uint64(index)}
		if hash, isListed := s.fileHashes[key]; isListed {
			hashes[key] = hash
		} else if hash, err := engine.HashTable(s.options.FS, s.snapshots.GetPath(snapshot.FormatDeltaName(index))); err == nil {
			hashes[key] = hash // The scrub reports a delta that does not open.
		}
	}
	view := s.database.AcquireView()
	for number, hash := range view.IterateTableHashes() {
		hashes[filehashes.Key{Number: number}] = hash
	}
	view.Release()
	if maps.Equal(hashes, s.fileHashes) && (s.areFileHashesStored || len(hashes) == 0) {
		return nil
	}
	s.fileHashes, s.areFileHashesStored = hashes, false
	content := hashes.EncodeContent()
	for _, name := range snapshot.FileHashesNames {
		// vfs.File.Write may modify its argument.
		if err := durable.ReplaceFile(s.options.FS, s.snapshots.GetPath(name), slices.Clone(content)); err != nil {
			return fmt.Errorf("store the hashes of the tables and deltas: %w", err)
		}
	}
	s.areFileHashesStored = true
	return nil
}

// rewriteFileHashes replaces both copies, and hashes the files of replacedKeys again.
func (s *Store) rewriteFileHashes(replacedKeys ...filehashes.Key) error {
	s.fileHashesMutex.Lock()
	for _, key := range replacedKeys {
		delete(s.fileHashes, key)
	}
	s.areFileHashesStored = false
	s.fileHashesMutex.Unlock()
	return s.updateFileHashes()
}
