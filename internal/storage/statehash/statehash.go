// Package statehash defines the state hash: SHA-256 over the logical rows of a
// replica's state, in order. docs/ledger-format.md specifies the encoding.
//
// Invariant: the hash depends on the rows alone, and not on the files, flushes,
// compactions or compression that hold them. Signed hashes outlive releases, so
// the encoding of an existing kind never changes.
package statehash

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

const (
	domainPrefix = "ledgerkv state v1\n"
	// bufferBytes of rows are hashed in one call, since a call per field costs as much as the hash.
	bufferBytes = 32 << 10
)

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

// Hasher computes the hash of rows that arrive in order.
type Hasher struct {
	hash    hash.Hash
	buffer  []byte
	lastRow Row // without its value
}

// NewHasher returns the Hasher of the empty state.
func NewHasher() *Hasher {
	return &Hasher{hash: sha256.New(), buffer: []byte(domainPrefix)}
}

// AddRow fails unless row follows the previous one. It does not retain row.
func (h *Hasher) AddRow(row Row) error {
	if cmp.Or(cmp.Compare(row.Kind, h.lastRow.Kind), bytes.Compare(row.Key, h.lastRow.Key)) <= 0 {
		return fmt.Errorf("row of kind %d and key %.64q follows kind %d and key %.64q, expected ascending order", row.Kind, row.Key, h.lastRow.Kind, h.lastRow.Key)
	}
	h.lastRow.Kind, h.lastRow.Key = row.Kind, append(h.lastRow.Key[:0], row.Key...)
	h.buffer = codec.AppendBytes(codec.AppendBytes(append(h.buffer, byte(row.Kind)), row.Key), row.Value)
	if len(h.buffer) >= bufferBytes {
		h.flushBuffer()
	}
	return nil
}

func (h *Hasher) flushBuffer() {
	h.hash.Write(h.buffer)
	h.buffer = h.buffer[:0]
}

// GetHash returns the hash of the rows so far.
func (h *Hasher) GetHash() ledger.Hash {
	h.flushBuffer()
	return ledger.Hash(h.hash.Sum(nil))
}
