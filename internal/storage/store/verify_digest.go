package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/statehash"
	"hubbard.example/ledgerkv/ledger"
)

// A pass over a large store outlasts many restarts. It therefore reads a checkpoint of hard
// links, which retains no more than an open view would, and reports the state of its hashes.
const digestCursorFormatVersion = 1

// DigestCursor is the position of a pass of ResumeDigestVerification. The empty cursor starts a pass.
type DigestCursor []byte

// digestPass is the state of a pass after some rows.
type digestPass struct {
	reader *StateReader
	hasher *statehash.Hasher
	// sum has the Digest and the KeyCount of those rows.
	sum Position
}

// VerifyDigest recomputes the state digest and the key count of the on-disk
// store at its flush point. A mismatch wraps ErrDamaged. The same pass computes
// the state hash, which the caller can compare with that of other replicas.
func (s *Store) VerifyDigest(throttle pacing.Throttle) error {
	return s.ResumeDigestVerification(nil, throttle, nil)
}

// ResumeDigestVerification is VerifyDigest after cursor, at the flush point where that pass began. It starts
// a new pass if cursor is unusable. Unless the store is small or recordCursor is nil, it calls that as it reads.
func (s *Store) ResumeDigestVerification(cursor DigestCursor, throttle pacing.Throttle, recordCursor func(DigestCursor)) (err error) {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	for err = s.runDigestPass(cursor, throttle, recordCursor); errors.Is(err, errRetiredTableDamaged); {
		s.options.Logger.Warn("the scrub starts again", "cause", err)
		err = s.runDigestPass(nil, throttle, recordCursor)
	}
	return err
}

// errRetiredTableDamaged ends a pass without a verdict on the store.
var errRetiredTableDamaged = errors.New("a table that the store no longer has is damaged")

// isRetiredTableDamage reports whether err is damage to a table that a compaction has removed from the store.
func (s *Store) isRetiredTableDamage(err error) bool {
	failure, isTableError := errors.AsType[*engine.TableError](err)
	if !isTableError || !errors.Is(err, ErrDamaged) {
		return false
	}
	view := s.database.AcquireView()
	defer view.Release()
	return !slices.ContainsFunc(view.ListTablePaths(), func(path string) bool { return s.options.FS.PathBase(path) == s.options.FS.PathBase(failure.Path) })
}

func (s *Store) runDigestPass(cursor DigestCursor, throttle pacing.Throttle, recordCursor func(DigestCursor)) (err error) {
	if err := s.checkUsable(); err != nil {
		return err
	}
	pass := s.resumeDigestPass(cursor)
	if pass == nil {
		if !s.isPassResumable() {
			recordCursor = nil
		}
		if pass, err = s.startDigestPass(recordCursor != nil); err != nil {
			return s.database.CheckError(err)
		}
	}
	statement, err := pass.hashRemainingRows(s.endAtClose(throttle), recordCursor)
	if err == nil {
		s.scrubbed.Store(&HashedState{Index: pass.reader.point.Log.Index, Statement: statement})
	}
	if err = cmp.Or(err, pass.reader.Close()); s.isRetiredTableDamage(err) {
		return fmt.Errorf("%w: %s", errRetiredTableDamaged, err.Error())
	}
	if err = s.database.CheckError(err); err == nil || errors.Is(err, ErrDamaged) {
		return cmp.Or(err, s.options.FS.RemoveAll(s.options.getPath(datadir.ScrubbedStateDirectoryName)))
	}
	return err
}

// isPassResumable is false for a store that is read in a second, and while the node may
// return to release 0.1.0, which would never remove the links of an interrupted pass.
func (s *Store) isPassResumable() bool {
	return s.GetMetrics().DiskBytes >= uint64(s.options.Shape.StepBytes/2) && s.getDurableMetadata().ClusterVersion >= ledger.ClusterVersion2
}

func (s *Store) startDigestPass(isResumable bool) (_ *digestPass, err error) {
	reader, path := &StateReader{options: s.options}, s.options.getPath(datadir.ScrubbedStateDirectoryName)
	if err := s.options.FS.RemoveAll(path); err != nil {
		return nil, err
	}
	if !isResumable {
		reader.view = s.database.AcquireView()
		reader.point, err = readMetadata(reader.view, s.options.Genesis)
	} else if err = s.database.WriteCheckpoint(path); err == nil {
		err = reader.openFiles(path, nil)
	}
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return &digestPass{reader: reader, hasher: statehash.NewHasher()}, nil
}

// resumeDigestPass returns nil unless cursor belongs to the checkpoint on disk.
func (s *Store) resumeDigestPass(cursor DigestCursor) *digestPass {
	reader := &StateReader{options: s.options}
	if len(cursor) > 0 && reader.openFiles(s.options.getPath(datadir.ScrubbedStateDirectoryName), nil) == nil {
		if pass := decodeDigestPass(reader, cursor); pass != nil {
			return pass
		}
	}
	_ = reader.Close() // It fails only for a reader with a link directory.
	return nil
}

// decodeDigestPass returns nil unless cursor is intact and belongs to the flush point of reader.
func decodeDigestPass(reader *StateReader, cursor DigestCursor) *digestPass {
	end := len(cursor) - sha256.Size
	if end < 1 || sha256.Sum256(cursor[:end]) != [sha256.Size]byte(cursor[end:]) || cursor[0] != digestCursorFormatVersion {
		return nil
	}
	pass, decoder := &digestPass{reader: reader, hasher: statehash.NewHasher()}, codec.NewDecoder(cursor[1:end])
	index := cluster.LogIndex(decoder.ReadUvarint())
	pass.sum.KeyCount = decoder.ReadUvarint()
	copy(pass.sum.Digest[:], decoder.ReadFixed(len(pass.sum.Digest)))
	pass.hasher.ReadState(&decoder)
	if decoder.Finish() != nil || reader.point.Log.Index != index {
		return nil
	}
	return pass
}

func (p *digestPass) encodeCursor() DigestCursor {
	cursor := codec.AppendUvarint(codec.AppendUvarint([]byte{digestCursorFormatVersion}, p.reader.point.Log.Index), p.sum.KeyCount)
	cursor = p.hasher.AppendState(append(cursor, p.sum.Digest[:]...))
	checksum := sha256.Sum256(cursor)
	return append(cursor, checksum[:]...)
}

func (p *digestPass) hashRemainingRows(throttle pacing.Throttle, recordCursor func(DigestCursor)) (ledger.StateStatement, error) {
	err := p.hashRowsBefore(nil, throttle, recordCursor)
	return p.reader.buildStatement(p.hasher.FinishHash(), p.sum, err)
}

// hashRowsBefore continues the pass up to endKey, which is that of visitRows.
func (p *digestPass) hashRowsBefore(endKey []byte, throttle pacing.Throttle, recordCursor func(DigestCursor)) error {
	start := p.hasher.GetLastRow()
	if start.Kind == statehash.KindActiveClient {
		start.Key = requesttable.AppendPageKey(nil, start.Key, math.MaxUint64)
	}
	start.Key = append(start.Key, 0)
	return p.reader.visitPacedRows(start, endKey, &p.sum, func(bytes int) error {
		if recordCursor != nil && p.hasher.GetLastRow().Kind != statehash.KindPosition {
			recordCursor(p.encodeCursor())
		}
		return throttle(bytes)
	}, func(row statehash.Row) error { return engine.MarkDamage(p.hasher.AddRow(row)) })
}
