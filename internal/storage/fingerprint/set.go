// Package fingerprint lets a reader that already has a row's payload, such as the value of
// a condition, confirm it and learn the row's header without reading the table.
//
// A row's value is a header of two varints, and the payload. A Set exists only in memory, and describes one immutable
// table, so it is never out of date. It holds only the rows under the prefixes that a Demand has seen in use.
// A wrong payload matches with a probability of about 2^-61, or 2^-53 if it is chosen for that; see package keyedhash.
package fingerprint

import (
	"encoding/binary"
	"slices"

	"hubbard.example/ledgerkv/internal/base/keyedhash"
)

const (
	// MaxPayloadBytes bounds the rows of a Set. The time to hash a larger one is near that of its read.
	MaxPayloadBytes = 4 << 10
	// EstimatedRowBytes is the size of a row in a Set if its header has 7 bytes.
	EstimatedRowBytes = 16

	tagBytes = 8
	// rowsPerBucket lie within about two cache lines.
	rowsPerBucket = 8
)

// SplitValue returns a nil header unless value starts with two varints.
func SplitValue(value []byte) (header, payload []byte) {
	payload = value
	for range 2 {
		_, fieldBytes := binary.Uvarint(payload)
		if fieldBytes <= 0 {
			return nil, nil
		}
		payload = payload[fieldBytes:]
	}
	return value[:len(value)-len(payload)], payload
}

// IsEligible reports whether a Set can hold a row that has payload.
func IsEligible(payload []byte) bool {
	return len(payload) > 0 && len(payload) <= MaxPayloadBytes
}

// Set is an immutable hash table of the puts of one table. A nil Set is empty.
type Set struct {
	prefixes Prefixes
	// Bucket i is entries[starts[i]:starts[i+1]]. An entry is a tag of the key and the payload, and the header.
	starts  []uint32
	entries []byte
}

func selectBucket(slot uint32, bucketCount int) uint64 {
	return uint64(slot) * uint64(bucketCount) >> 32
}

// GetPrefixes returns the keys whose eligible rows are all in s.
func (s *Set) GetPrefixes() Prefixes {
	if s == nil {
		return nil
	}
	return s.prefixes
}

// GetSizeBytes returns the memory of s.
func (s *Set) GetSizeBytes() int64 {
	if s == nil {
		return 0
	}
	return int64(4*len(s.starts) + len(s.entries))
}

// ConfirmRow returns the value of key if its payload is the given one. It returns nil if not, or if s lacks the row.
func (s *Set) ConfirmRow(key, payload []byte) []byte {
	if s == nil || !IsEligible(payload) {
		return nil
	}
	hash := keyedhash.HashPair(key, payload)
	bucket := selectBucket(uint32(hash.Slot), len(s.starts)-1)
	for entries := s.entries[s.starts[bucket]:s.starts[bucket+1]]; len(entries) > 0; {
		header, remainder := SplitValue(entries[tagBytes:])
		if binary.LittleEndian.Uint64(entries) == hash.Tag {
			return slices.Concat(header, payload)
		}
		entries = remainder
	}
	return nil
}

// Builder collects the rows of one table. The zero value ignores every row.
type Builder struct {
	prefixes Prefixes
	// unvisited holds the prefixes that do not precede the last key.
	unvisited Prefixes
	rows      []addedRow
	entries   []byte
}

type addedRow struct {
	slot, entryBytes uint32
}

// NewBuilder returns a builder of the rows under prefixes.
func NewBuilder(prefixes Prefixes) Builder {
	return Builder{prefixes: prefixes, unvisited: prefixes}
}

// AddRow takes the newest write of each key, in key order. value is nil for a delete.
func (b *Builder) AddRow(key, value []byte) {
	if !b.unvisited.advanceTo(key) {
		return
	}
	if header, payload := SplitValue(value); IsEligible(payload) {
		hash := keyedhash.HashPair(key, payload)
		if len(b.rows) == cap(b.rows) {
			b.rows, b.entries = slices.Grow(b.rows, 3*len(b.rows)), slices.Grow(b.entries, 3*len(b.entries))
		}
		b.rows = append(b.rows, addedRow{uint32(hash.Slot), uint32(tagBytes + len(header))})
		b.entries = append(binary.LittleEndian.AppendUint64(b.entries, hash.Tag), header...)
	}
}

// BuildSet returns nil if the builder has no prefix.
func (b *Builder) BuildSet() *Set {
	if len(b.prefixes) == 0 {
		return nil
	}
	bucketCount := len(b.rows)/rowsPerBucket + 1
	set := &Set{prefixes: b.prefixes, starts: make([]uint32, bucketCount+1), entries: make([]byte, len(b.entries))}
	for _, row := range b.rows {
		set.starts[selectBucket(row.slot, bucketCount)] += row.entryBytes
	}
	// Each element is the end of its bucket, and becomes the start as the bucket is filled backwards.
	for bucket := range bucketCount {
		set.starts[bucket+1] += set.starts[bucket]
	}
	entries := b.entries
	for _, row := range b.rows {
		start := &set.starts[selectBucket(row.slot, bucketCount)]
		*start -= row.entryBytes
		entries = entries[copy(set.entries[*start:], entries[:row.entryBytes]):]
	}
	return set
}
