package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// The state digest follows from the records, each of which names the rows that the leader read. After a wrong
// read on a leader, the intact rows of every replica therefore differ from the digest by the same offset, which
// later records leave unchanged. Only a comparison with other replicas tells that from local damage.
const (
	digestOffsetsFormatVersion = 1
	maxDigestOffsetsBytes      = 1 << 20
)

// digestOffset is the recorded digest and key count, less those of the rows.
type digestOffset struct {
	Digest   string `json:"digest"`
	KeyCount int64  `json:"key_count"`
}

// digestOffsetsFile lists the accepted offsets. A retained base may have an earlier one than the store.
type digestOffsetsFile struct {
	FormatVersion int            `json:"format_version"`
	Offsets       []digestOffset `json:"offsets"`
}

// DigestMismatchError reports well-formed rows that differ from the recorded digest. It wraps ErrDamaged.
type DigestMismatchError struct {
	// State is the result that the pass would otherwise have returned.
	State            HashedState
	actual, expected Position
}

func (e *DigestMismatchError) Error() string {
	return fmt.Sprintf("%v: computed digest=%s key_count=%d, expected digest=%s key_count=%d",
		ErrDamaged, e.actual.Digest, e.actual.KeyCount, e.expected.Digest, e.expected.KeyCount)
}

func (e *DigestMismatchError) Unwrap() error { return ErrDamaged }

// CutDigestMismatch takes the results of a pass, for a caller that compares the statement with the voters'.
func CutDigestMismatch(statement ledger.StateStatement, err error) (ledger.StateStatement, *DigestMismatchError, error) {
	if mismatch, found := errors.AsType[*DigestMismatchError](err); found {
		return mismatch.State.Statement, mismatch, nil
	}
	return statement, nil, err
}

func (e *DigestMismatchError) computeOffset() digestOffset {
	difference := e.expected.Digest
	difference.SubtractHash(ledger.Hash(e.actual.Digest))
	return digestOffset{Digest: difference.String(), KeyCount: int64(e.expected.KeyCount - e.actual.KeyCount)}
}

// HasSameOffset reports whether the rows of both passes differ from their digests by the same amount.
func (e *DigestMismatchError) HasSameOffset(other *DigestMismatchError) bool {
	return e.computeOffset() == other.computeOffset()
}

// readDigestOffsets leaves a missing or damaged file to the next comparison with the voters.
func (o Options) readDigestOffsets() []digestOffset {
	var stored digestOffsetsFile
	if o.DataDirectory == "" || readCheckedJSON(o.FS, o.getPath(datadir.DigestOffsetsFileName), maxDigestOffsetsBytes, &stored) != nil ||
		stored.FormatVersion != digestOffsetsFormatVersion {
		return nil
	}
	return stored.Offsets
}

// compareDigest returns a DigestMismatchError unless actual has the digest of r, or an accepted offset from it.
func (r *StateReader) compareDigest(actual Position, statement ledger.StateStatement) error {
	if actual.Digest == r.point.Digest && actual.KeyCount == r.point.KeyCount {
		return nil
	}
	mismatch := &DigestMismatchError{State: HashedState{Index: r.point.Log.Index, Statement: statement}, actual: actual, expected: r.point.Position}
	if slices.Contains(r.options.readDigestOffsets(), mismatch.computeOffset()) {
		return nil
	}
	return mismatch
}

// digestOffsetsMutex orders the replacements of the file.
var digestOffsetsMutex sync.Mutex

// AcceptDigestMismatch makes later passes in options.DataDirectory accept the same offset. The
// caller has established that mismatch.State is the state that the committed records lead to.
func AcceptDigestMismatch(options Options, mismatch *DigestMismatchError) error {
	digestOffsetsMutex.Lock()
	defer digestOffsetsMutex.Unlock()
	options = options.applyDefaults()
	offsets, offset := options.readDigestOffsets(), mismatch.computeOffset()
	if slices.Contains(offsets, offset) {
		return nil
	}
	options.Logger.Error("the rows are intact, but a committed record names a wrong previous write; `ledgerkv audit replay` finds that record",
		"through", mismatch.State.Statement.ID.String(), "key_count_offset", offset.KeyCount)
	content, err := checkedjson.Marshal(digestOffsetsFile{FormatVersion: digestOffsetsFormatVersion, Offsets: append(offsets, offset)})
	if err != nil {
		return err
	}
	return durable.ReplaceFile(options.FS, options.getPath(datadir.DigestOffsetsFileName), content)
}

// AcceptDigestMismatch is the function of that name for the store's own directory.
func (s *Store) AcceptDigestMismatch(mismatch *DigestMismatchError) error {
	return AcceptDigestMismatch(s.options, mismatch)
}

// CompareTables fails unless the tables hold the rows that confirm returns for their flush point. The
// voters hash their snapshot files, so their agreement alone says nothing about the rows that the store serves.
func (s *Store) CompareTables(throttle pacing.Throttle, confirm func(cluster.LogIndex) (ledger.StateStatement, error)) (err error) {
	reader := &StateReader{options: s.options, view: s.database.AcquireView()}
	defer func() { err = errors.Join(err, reader.Close()) }()
	if reader.point, err = readMetadata(reader.view, s.options.Genesis); err != nil {
		return err
	}
	expected, err := confirm(reader.point.Log.Index)
	if err != nil {
		return err
	}
	actual, _, err := CutDigestMismatch(reader.ComputeStatementInParallel(s.endAtClose(throttle)))
	if err == nil && actual != expected {
		return fmt.Errorf("%w: the tables at %s have state_hash=%s, expected state_hash=%s", ErrDamaged, actual.ID, actual.StateHash, expected.StateHash)
	}
	return err
}

// ExportDigestOffset reads all flushed rows, and accepts their offset, if they have one, in dataDirectory.
// The caller has built the store from a verified state and the committed records.
func (s *Store) ExportDigestOffset(dataDirectory string) error {
	reader := &StateReader{options: s.options, point: s.getDurableMetadata(), view: s.database.AcquireView()}
	reader.options.DataDirectory = dataDirectory
	_, mismatch, err := CutDigestMismatch(reader.ComputeStatementInParallel(nil))
	if mismatch != nil {
		err = AcceptDigestMismatch(reader.options, mismatch)
	}
	return errors.Join(err, reader.Close())
}
