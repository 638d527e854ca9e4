package store

import (
	"cmp"
	"errors"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/statehash"
	"hubbard.example/ledgerkv/ledger"
)

// An export or a rebuild has the voters hash one state for up to an hour. To continue after a restart, the node keeps a
// directory per log index, with links to that state's base and deltas, and an unsynced cursor.
const (
	cursorFileName = "cursor"
	// cursorsPerWrite calls of a Throttle, or about 4 MiB of rows, pass between two writes of the cursor.
	cursorsPerWrite = 64
	maxCursorBytes  = 4 << 10
)

func (s *Store) getResumablePath(index cluster.LogIndex) string {
	return s.options.FS.PathJoin(s.options.getPath(datadir.HashedStatesDirectoryName), strconv.FormatUint(uint64(index), 10))
}

// OpenResumableState is OpenRetainedState, but the reader's ComputeStatement continues that of an
// earlier reader or process. The files of a large state are retained until RemoveResumableState.
func (s *Store) OpenResumableState(index cluster.LogIndex) (*StateReader, error) {
	if s.checkUsable() != nil || !s.isPassResumable() {
		return s.OpenRetainedState(index)
	}
	linked := snapshot.NewDirectory(s.options.FS, s.getResumablePath(index))
	// An error here is no damage: the links may be absent, or incomplete after a crash.
	if reader, err := s.openLinkedState(linked, index); err == nil {
		return reader, nil
	}
	err := s.RemoveResumableState(index)
	if err == nil {
		err = s.linkState(linked, index)
	}
	var reader *StateReader
	if err == nil {
		reader, err = s.openLinkedState(linked, index)
	}
	if err != nil {
		return nil, errors.Join(err, s.RemoveResumableState(index))
	}
	return reader, nil
}

func (s *Store) openLinkedState(linked *snapshot.Directory, index cluster.LogIndex) (*StateReader, error) {
	contents, err := linked.ListContents()
	if err != nil {
		return nil, err
	}
	reader, err := openState(s.options, linked, contents, index, func(basePath string) (string, error) { return basePath, nil })
	if err == nil {
		reader.cursorPath = linked.GetPath(cursorFileName)
	}
	return reader, err
}

func (s *Store) linkState(linked *snapshot.Directory, index cluster.LogIndex) error {
	pin, fs := s.PinSnapshots(), s.options.FS
	defer pin.Release()
	contents, err := s.snapshots.ListPinned(pin.pinned)
	err = cmp.Or(err, fs.MkdirAll(linked.GetPath(""), directoryMode))
	var baseIndex cluster.LogIndex
	if bases := selectThrough(contents.Bases, index); err == nil && len(bases) > 0 {
		baseIndex = bases[len(bases)-1]
		err = linkDirectory(fs, s.snapshots.GetPath(snapshot.FormatBaseName(baseIndex)), linked.GetPath(snapshot.FormatBaseName(baseIndex)))
	}
	for _, deltaIndex := range selectAfter(selectThrough(contents.Deltas, index), baseIndex) {
		if name := snapshot.FormatDeltaName(deltaIndex); err == nil {
			err = vfs.LinkOrCopy(fs, s.snapshots.GetPath(name), linked.GetPath(name))
		}
	}
	return err
}

// resumeStatement is ComputeStatement for a reader with a cursorPath.
func (r *StateReader) resumeStatement(throttle pacing.Throttle) (ledger.StateStatement, error) {
	file, err := r.options.FS.OpenReadWrite(r.cursorPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return ledger.StateStatement{}, err
	}
	// A cursor that is not read or written costs only time.
	defer func() { _ = file.Close() }()
	stored := make([]byte, maxCursorBytes)
	_, _ = file.ReadAt(stored, 0)
	decoder, cursorCount := codec.NewDecoder(stored), 0
	pass := cmp.Or(decodeDigestPass(r, decoder.ReadBytes()), &digestPass{reader: r, hasher: statehash.NewHasher()})
	return pass.hashRemainingRows(throttle.WaitForBytes, func(cursor DigestCursor) {
		if cursorCount++; cursorCount%cursorsPerWrite == 1 {
			_, _ = file.WriteAt(codec.AppendBytes(nil, cursor), 0)
		}
	})
}

// ListResumableStates returns when the hash of each retained state last advanced, or the zero time.
func (s *Store) ListResumableStates() map[cluster.LogIndex]time.Time {
	advancedAt, fs := map[cluster.LogIndex]time.Time{}, s.options.FS
	names, _ := fs.List(s.options.getPath(datadir.HashedStatesDirectoryName)) // The directory is usually absent.
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			index := cluster.LogIndex(number)
			advancedAt[index] = time.Time{}
			if info, err := fs.Stat(fs.PathJoin(s.getResumablePath(index), cursorFileName)); err == nil {
				advancedAt[index] = info.ModTime()
			}
		}
	}
	return advancedAt
}

// RemoveResumableState frees what OpenResumableState retains, if anything.
func (s *Store) RemoveResumableState(index cluster.LogIndex) error {
	return s.options.FS.RemoveAll(s.getResumablePath(index))
}

// RemoveInterruptedPasses frees the files that the scrub, the exports, the leases and the scans of a closed store retain.
func RemoveInterruptedPasses(options Options) (err error) {
	options = options.applyDefaults()
	for _, name := range []string{datadir.ScrubbedStateDirectoryName, datadir.HashedStatesDirectoryName, datadir.PinsDirectoryName, datadir.ScanStatesDirectoryName} {
		err = errors.Join(err, options.FS.RemoveAll(options.getPath(name)))
	}
	return err
}
