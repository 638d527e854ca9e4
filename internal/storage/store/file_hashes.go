package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

// A table that was replaced as a whole passes its own checks, and so does the delta that is a hard link to it. The snapshots
// directory therefore lists the hash of each table and each delta, in two copies, so that no other damage hides a mismatch.
// A file that differs from a listed hash is damaged. A file without one is listed as it is, once the store has opened:
// an earlier release wrote it, or a crash preceded the update of the list.
//
// A copy holds its format version, the number of entries, each entry (kind, number, hash), and an XXH64 of all that.
const (
	fileHashesFormatVersion = 1
	fileHashesChecksumBytes = 8
	maxFileHashesBytes      = 64 << 20
)

// fileKey names a delta by its log index, or a table by its number.
type fileKey struct {
	isDelta bool
	number  uint64
}

type fileHashes map[fileKey]engine.TableHash

func (h fileHashes) encodeContent() []byte {
	content := codec.AppendUvarint([]byte{fileHashesFormatVersion}, len(h))
	for _, key := range slices.SortedFunc(maps.Keys(h), compareFileKeys) {
		hash := h[key]
		content = append(codec.AppendUvarint(codec.AppendBool(content, key.isDelta), key.number), hash[:]...)
	}
	return binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content))
}

func compareFileKeys(a, b fileKey) int {
	switch {
	case a.isDelta == b.isDelta:
		return cmp.Compare(a.number, b.number)
	case a.isDelta:
		return 1
	}
	return -1
}

func decodeFileHashes(content []byte) (fileHashes, error) {
	bodyBytes := len(content) - fileHashesChecksumBytes
	if bodyBytes < 1 || xxhash.Sum64(content[:bodyBytes]) != binary.LittleEndian.Uint64(content[bodyBytes:]) {
		return nil, errors.New("checksum mismatch")
	}
	if content[0] != fileHashesFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", content[0], fileHashesFormatVersion)
	}
	decoder, hashes := codec.NewDecoder(content[1:bodyBytes]), fileHashes{}
	var hash engine.TableHash
	for count := decoder.ReadCount(len(hash)); count > 0; count-- {
		key := fileKey{isDelta: decoder.ReadBool(), number: decoder.ReadUvarint()}
		copy(hash[:], decoder.ReadFixed(len(hash)))
		hashes[key] = hash
	}
	return hashes, decoder.Finish()
}

// readFileHashes unites the intact copies in directory, and counts them. It fails only if there is none, and one exists.
// A file on which they disagree gets the zero hash, which no file has.
func readFileHashes(fs vfs.FS, directory string) (united fileHashes, copyCount int, err error) {
	united = fileHashes{}
	for _, name := range snapshot.FileHashesNames {
		var hashes fileHashes
		path := fs.PathJoin(directory, name)
		content, copyErr := readLimitedFile(fs, path, maxFileHashesBytes)
		if copyErr == nil {
			hashes, copyErr = decodeFileHashes(content)
		}
		if copyErr != nil {
			if !errors.Is(copyErr, os.ErrNotExist) {
				err = errors.Join(err, fmt.Errorf("read %s: %w", path, engine.ClassifyParseError(copyErr)))
			}
			continue
		}
		for key, hash := range hashes {
			if other, isListed := united[key]; isListed && other != hash {
				hash = engine.TableHash{}
			}
			united[key] = hash
		}
		copyCount++
	}
	if copyCount > 0 {
		err = nil
	}
	return united, copyCount, err
}

func (h fileHashes) compareHash(key fileKey, actual engine.TableHash, path string) error {
	if expected, isListed := h[key]; isListed && actual != expected {
		return fmt.Errorf("%w: %s has the hash %x, expected %x", ErrDamaged, path, actual, expected)
	}
	return nil
}

// verifyDeltaHash compares the delta at path with the hashes in its directory. A directory of received files has none.
func verifyDeltaHash(fs vfs.FS, path string, delta metadata) error {
	hashes, _, err := readFileHashes(fs, fs.PathDir(path))
	if err != nil {
		return fmt.Errorf("look up the hash of %s: %w", path, err)
	}
	actual, err := engine.HashTable(fs, path)
	if err != nil {
		return err
	}
	return hashes.compareHash(fileKey{isDelta: true, number: uint64(delta.Log.Index)}, actual, path)
}

// loadFileHashes compares the open tables with the stored hashes. It runs once, at Open.
func (s *Store) loadFileHashes() error {
	fs := s.options.FS
	hashes, copyCount, err := readFileHashes(fs, s.snapshots.GetPath(""))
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
		if err := hashes.compareHash(fileKey{number: number}, actual, path); err != nil {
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
	hashes, durablePoint := fileHashes{}, s.getDurableMetadata()
	// A retained delta keeps its hash while its file is missing.
	for key, hash := range s.fileHashes {
		if key.isDelta && key.number > uint64(durablePoint.retention.OldestBase.Index) {
			hashes[key] = hash
		}
	}
	for _, index := range selectThrough(contents.Deltas, durablePoint.Log.Index) {
		key := fileKey{isDelta: true, number: uint64(index)}
		if hash, isListed := s.fileHashes[key]; isListed {
			hashes[key] = hash
		} else if hash, err := engine.HashTable(s.options.FS, s.snapshots.GetPath(snapshot.FormatDeltaName(index))); err == nil {
			hashes[key] = hash // The scrub reports a delta that does not open.
		}
	}
	view := s.database.AcquireView()
	for number, hash := range view.IterateTableHashes() {
		hashes[fileKey{number: number}] = hash
	}
	view.Release()
	if maps.Equal(hashes, s.fileHashes) && (s.areFileHashesStored || len(hashes) == 0) {
		return nil
	}
	s.fileHashes, s.areFileHashesStored = hashes, false
	content := hashes.encodeContent()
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
func (s *Store) rewriteFileHashes(replacedKeys ...fileKey) error {
	s.fileHashesMutex.Lock()
	for _, key := range replacedKeys {
		delete(s.fileHashes, key)
	}
	s.areFileHashesStored = false
	s.fileHashesMutex.Unlock()
	return s.updateFileHashes()
}
