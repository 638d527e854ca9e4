// Package statehash defines the state hash: two levels of SHA-256 over the logical rows of a
// replica's state, in order. docs/internals/ledger-format.md specifies the encoding.
//
// Invariant: the hash depends on the rows alone, and not on the files, flushes,
// compactions or compression that hold them. Signed hashes outlive releases, so
// the encoding of an existing kind never changes.
package statehash

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

const (
	domainPrefix = "ledgerkv state v1\n"
	// bufferBytes of rows are hashed in one call, since a call per field costs as much as the hash.
	bufferBytes = 32 << 10
	// meanSegmentRowCount rows are in a segment, on average.
	meanSegmentRowCount = 4096
	// maxWaitingBytes of segment hashes wait for the earlier parts, whatever keys clients choose.
	maxWaitingBytes = 4 << 20
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// Kind selects the content of a row. Rows are ordered by kind, and then by key.
type Kind byte

// The kinds of rows.
const (
	// KindActiveClient holds every retained outcome of one active client.
	KindActiveClient Kind = 1
	// KindInactiveClient holds what is retained of one inactive client.
	KindInactiveClient Kind = 2
	// KindTerm holds the committed versions of one term.
	KindTerm Kind = 3
	// KindKey holds the last put or delete of one key.
	KindKey Kind = 4
	// KindPosition has one row, with an empty key, that describes the last log entry.
	KindPosition Kind = 5
	// KindStoredChange is in no state. It is one put or delete of a delta, which only running nodes compare.
	KindStoredChange Kind = 255
)

// Row is one logical row.
type Row struct {
	Kind       Kind
	Key, Value []byte
}

// StartsSegment reports whether a row with key begins a segment. Segments are hashed
// independently, and depend on the keys alone, so each replica may divide the work as it likes.
func StartsSegment(key []byte) bool {
	return crc32.Checksum(key, crcTable)%meanSegmentRowCount == 0
}

// Part passes consecutive rows to addRow, which does not retain them.
type Part func(addRow func(Row) error) error

// ErrRowOrder reports rows that are not ascending, or a part that starts within a segment.
var ErrRowOrder = errors.New("invalid order of rows")

// HashRows returns the hash of the rows of parts. Its parameters are those of Hasher.AddParts.
func HashRows(runTasks func(count int, run func(index int) error) error, parts ...Part) (ledger.Hash, error) {
	hasher := NewHasher()
	err := hasher.AddParts(runTasks, func(int) {}, parts...)
	return hasher.FinishHash(), err
}

// partHasher computes the hashes of consecutive segments. Its last segment stays open, since more rows may follow.
type partHasher struct {
	segment       hash.Hash
	rows          []byte
	segmentHashes []byte
	// lastRow has no value, and kind 0 before the first row.
	lastRow Row
}

func (h *partHasher) addRow(row Row) error {
	if cmp.Or(cmp.Compare(row.Kind, h.lastRow.Kind), bytes.Compare(row.Key, h.lastRow.Key)) <= 0 {
		return fmt.Errorf("%w: a row of kind %d follows one of kind %d", ErrRowOrder, row.Kind, h.lastRow.Kind)
	}
	if StartsSegment(row.Key) {
		h.finishSegment()
	}
	h.lastRow.Kind, h.lastRow.Key = row.Kind, append(h.lastRow.Key[:0], row.Key...)
	if h.rows = codec.AppendBytes(codec.AppendBytes(append(h.rows, byte(row.Kind)), row.Key), row.Value); len(h.rows) >= bufferBytes {
		h.hashBufferedRows()
	}
	return nil
}

func (h *partHasher) hashBufferedRows() {
	h.segment.Write(h.rows)
	h.rows = h.rows[:0]
}

func (h *partHasher) finishSegment() {
	if h.lastRow.Kind != 0 {
		h.hashBufferedRows()
		h.segmentHashes = h.segment.Sum(h.segmentHashes)
		h.segment.Reset()
	}
}
