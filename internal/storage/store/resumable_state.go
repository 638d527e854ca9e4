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
	reader, err := openState(s.options, linked, index)
	if err != nil {
		if err = s.RemoveResumableState(index); err == nil {
			reader, err = s.retainState(linked, index)
		}
	}
	if err != nil {
		return nil, err
	}
	reader.cursorPath = linked.GetPath(cursorFileName)
	return reader, nil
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
	writeCursor := func(cursor DigestCursor) { _, _ = file.WriteAt(codec.AppendBytes(nil, cursor), 0) }
	return pass.hashRemainingRowsInParallel(throttle.SerializeCalls(), writeCursor, func(cursor DigestCursor) {
		if cursorCount++; cursorCount%cursorsPerWrite == 1 {
			writeCursor(cursor)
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
