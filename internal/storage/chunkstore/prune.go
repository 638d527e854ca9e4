package chunkstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// errPruned tells the caller to use the archive, after releasing its locks.
var errPruned = errors.New("version is pruned")

// GetFirstLocalVersion returns the version at which the local files start: 1, unless earlier ones are pruned. It never waits for the disk.
func (s *Store) GetFirstLocalVersion() ledger.Version {
	return ledger.Version(s.firstLocalVersion.Load())
}

// setStart requires mutex once the Store is shared.
func (s *Store) setStart(start ledger.ChunkHeader) {
	s.start = start
	s.firstLocalVersion.Store(uint64(start.GetFirstVersion()))
}

// IsRootPruned reports whether GetRootHash needs the Archive for version.
func (s *Store) IsRootPruned(version ledger.Version) bool {
	return version+1 < s.GetFirstLocalVersion()
}

// EncodeChunkHeader returns the bytes of header in this ledger.
func (s *Store) EncodeChunkHeader(header *ledger.ChunkHeader) []byte {
	return header.AppendEncoding(nil, s.genesis)
}

// GetArchivedVersion returns the value of the last SetArchivedVersion, or the last pruned version if that is higher.
// It tells a peer where to start its copy, and permits no loss of a chunk.
func (s *Store) GetArchivedVersion() ledger.Version {
	return max(ledger.Version(s.archivedVersion.Load()), s.GetFirstLocalVersion()-1)
}

// SetArchivedVersion records that the archive holds every chunk that ends at or before version.
func (s *Store) SetArchivedVersion(version ledger.Version) {
	s.archivedVersion.Store(uint64(version))
}

// Prune deletes the sealed chunks before the one that starts at first. The
// caller has verified their archived copies, except for those of detachedNames, which are detached instead.
func (s *Store) Prune(first ledger.Version, detachedNames ...ledger.ChunkName) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if first <= s.GetFirstLocalVersion() {
		return nil
	}
	start, err := s.ReadChunkHeader(first)
	if err != nil {
		return err
	}
	if start.GetFirstVersion() != first {
		return fmt.Errorf("prune the ledger: a chunk with first version %d is %w", first, ErrNotFound)
	}
	// Pruning must work on a full disk. Without a root, a read before a lost archived chunk fails.
	_ = s.recordPrunedRoots(first)
	if err := s.writeStart(&start, s.IsIncomplete()); err != nil {
		return err
	}
	// The removals are not synced: Open detaches the files that a crash brings back.
	for _, name := range s.advanceStart(&start) {
		if slices.Contains(detachedNames, name) {
			err = s.moveChunkToSibling(name, detachedSuffix)
		} else {
			err = s.fs.Remove(s.getChunkPath(name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("prune chunk %s: %w", name, err)
		}
	}
	return nil
}

// advanceStart returns the chunks before start, which no later lookup finds.
func (s *Store) advanceStart(start *ledger.ChunkHeader) (pruned []ledger.ChunkName) {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, _ := slices.BinarySearch(s.sealedFirsts, start.GetFirstVersion())
	for index := range count {
		pruned = append(pruned, s.getSealedNameLocked(index))
		s.verifiedStamps.Delete(pruned[index])
	}
	s.setStart(*start)
	s.sealedFirsts = s.sealedFirsts[count:]
	return pruned
}

func (s *Store) writeStart(start *ledger.ChunkHeader, isDeferred bool) error {
	content := s.EncodeChunkHeader(start)
	if isDeferred {
		content = append(content, deferredTag...)
	}
	if err := durable.ReplaceFile(s.fs, s.directory+ledger.PrunedMarkerSuffix, content); err != nil {
		return fmt.Errorf("record that the ledger starts at version %d: %w", start.GetFirstVersion(), err)
	}
	return nil
}

// ReadPrunedVersion returns the last version that the closed ledger in directory has pruned.
// It returns 0 if chunks may be deferred, or if the marker is absent, unreadable or invalid.
func ReadPrunedVersion(fileSystem vfs.FS, directory string, genesis *ledger.Genesis) ledger.Version {
	if _, err := fileSystem.Stat(directory + ledger.IncompleteMarkerSuffix); !errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	closed, path := &Store{fs: fileSystem, genesis: genesis}, directory+ledger.PrunedMarkerSuffix
	if content, err := closed.readMarkerFile(path); err != nil || bytes.HasSuffix(content, []byte(deferredTag)) {
		return 0
	}
	if start, isValid, _ := closed.readStartMarker(path); isValid {
		return start.GetFirstVersion() - 1
	}
	return 0
}

// recoverStart finds the first local version. names starts with the oldest chunk.
func (s *Store) recoverStart(names []ledger.ChunkName) error {
	if err := s.recoverPrunedStart(names); err != nil {
		return err
	}
	return s.recoverDeferredStart(names)
}

// recoverPrunedStart reads the marker of a pruned ledger. If the marker is damaged,
// the oldest chunk supplies the same header.
func (s *Store) recoverPrunedStart(names []ledger.ChunkName) error {
	start, isValid, err := s.readStartMarker(s.directory + ledger.PrunedMarkerSuffix)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case isValid:
		s.setStart(start)
	case len(names) > 0:
		if start, err = s.readChunkHeader(names[0]); err != nil {
			return ignoreInvalid(err)
		}
		s.setStart(start)
		return s.writeStart(&start, false)
	}
	return nil
}

func (s *Store) readMarkerFile(path string) ([]byte, error) {
	file, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer closeReadOnly(file)
	content, err := io.ReadAll(io.LimitReader(file, int64(ledger.MaxChunkHeaderBytes+len(deferredTag))))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

func (s *Store) readStartMarker(path string) (start ledger.ChunkHeader, isValid bool, err error) {
	encoding, err := s.readMarkerFile(path)
	if err != nil {
		return start, false, err
	}
	start, ledgerID, err := ledger.ParseChunkHeader(encoding)
	switch {
	case errors.Is(err, ledger.ErrUnsupportedFormat):
		return start, false, fmt.Errorf("%s: %w", path, err)
	case err == nil && ledgerID != s.genesis.GetGenesisAt(start.GetFirstVersion()).LedgerID:
		return start, false, fmt.Errorf("%s: %w: ledger ID is %s, expected %s", path, ledger.ErrForeignLedger, ledgerID, s.genesis.LedgerID)
	}
	return start, err == nil, nil
}
