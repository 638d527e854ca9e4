// Package fingerprint lets a reader that already has a row's payload, such as the value of
// a condition, confirm it and learn the row's header without reading the table.
//
// A row's value is a header of two varints, and the payload. A Set describes one immutable table, so it is never out of date.
// It holds only the rows under the prefixes that a Demand has seen in use. A Directory keeps sets across restarts.
// A wrong payload matches with a probability of about 2^-61, or 2^-53 if it is chosen for that; see package keyedhash.
package fingerprint

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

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
	// A segment is built within the processor's cache, and freed once compactions have consumed its keys.
	rowsPerSegment = 4096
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

// Set holds the puts of one table, and is immutable. A nil Set is empty.
type Set struct {
	key      *keyedhash.Key
	prefixes Prefixes
	// segments is in key order.
	segments  []segment
	sizeBytes int64
}

// segment is a hash table of the rows from firstKey through lastKey.
type segment struct {
	firstKey, lastKey []byte
	// Bucket i is entries[starts[i]:starts[i+1]]. An entry is a tag of the key and the payload, and the header.
	starts  []uint32
	entries []byte
}

func (s *Set) appendSegment(added segment) {
	s.segments = append(s.segments, added)
	s.sizeBytes += int64(len(added.firstKey) + len(added.lastKey) + 4*len(added.starts) + len(added.entries))
}

func selectBucket(slot uint32, bucketCount int) uint64 {
	return uint64(slot) * uint64(bucketCount) >> 32
}

// GetPrefixes returns the keys whose eligible rows were all added to s.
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
	return s.sizeBytes
}

// SelectRanges returns s without the key ranges for which isNeeded is false. Both ends of a range are inclusive.
func (s *Set) SelectRanges(isNeeded func(firstKey, lastKey []byte) bool) *Set {
	isUnneeded := func(part segment) bool { return !isNeeded(part.firstKey, part.lastKey) }
	if s == nil || !slices.ContainsFunc(s.segments, isUnneeded) {
		return s
	}
	selected := &Set{key: s.key, prefixes: s.prefixes}
	for _, part := range s.segments {
		if !isUnneeded(part) {
			selected.appendSegment(part)
		}
	}
	return selected
}

// ConfirmRow returns the value of key if its payload is the given one. It returns nil if not, or if s lacks the row.
func (s *Set) ConfirmRow(key, payload []byte) []byte {
	if s == nil || !IsEligible(payload) {
		return nil
	}
	index := sort.Search(len(s.segments), func(index int) bool { return bytes.Compare(s.segments[index].lastKey, key) >= 0 })
	if index == len(s.segments) {
		return nil
	}
	part, hash := &s.segments[index], s.key.HashPair(key, payload)
	bucket := selectBucket(uint32(hash.Slot), len(part.starts)-1)
	for entries := part.entries[part.starts[bucket]:part.starts[bucket+1]]; len(entries) > 0; {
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
	set Set
	// unvisited holds the prefixes that do not precede the last key.
	unvisited Prefixes
	// The other fields describe the incomplete segment.
	firstKey, lastKey []byte
	rows              []addedRow
	entries           []byte
}

type addedRow struct {
	slot, entryBytes uint32
}

// NewBuilder returns a builder of the rows under prefixes.
func NewBuilder(key *keyedhash.Key, prefixes Prefixes) Builder {
	return Builder{set: Set{key: key, prefixes: prefixes}, unvisited: prefixes}
}

// AddRow takes the newest write of each key, in key order. value is nil for a delete.
func (b *Builder) AddRow(key, value []byte) {
	if !b.unvisited.advanceTo(key) {
		return
	}
	header, payload := SplitValue(value)
	if !IsEligible(payload) {
		return
	}
	if b.lastKey = append(b.lastKey[:0], key...); len(b.rows) == 0 {
		b.firstKey = append(b.firstKey[:0], key...)
	}
	hash := b.set.key.HashPair(key, payload)
	b.rows = append(b.rows, addedRow{uint32(hash.Slot), uint32(tagBytes + len(header))})
	b.entries = append(binary.LittleEndian.AppendUint64(b.entries, hash.Tag), header...)
	if len(b.rows) == rowsPerSegment {
		b.finishSegment()
	}
}

func (b *Builder) finishSegment() {
	bucketCount := (len(b.rows) + rowsPerBucket - 1) / rowsPerBucket
	part := segment{firstKey: bytes.Clone(b.firstKey), lastKey: bytes.Clone(b.lastKey), starts: make([]uint32, bucketCount+1), entries: make([]byte, len(b.entries))}
	for _, row := range b.rows {
		part.starts[selectBucket(row.slot, bucketCount)] += row.entryBytes
	}
	// Each element is the end of its bucket, and becomes the start as the bucket is filled backwards.
	for bucket := range bucketCount {
		part.starts[bucket+1] += part.starts[bucket]
	}
	entries := b.entries
	for _, row := range b.rows {
		start := &part.starts[selectBucket(row.slot, bucketCount)]
		*start -= row.entryBytes
		entries = entries[copy(part.entries[*start:], entries[:row.entryBytes]):]
	}
	b.set.appendSegment(part)
	b.rows, b.entries = b.rows[:0], b.entries[:0]
}

// BuildSet returns nil if the builder has no prefix. It ends the use of b.
func (b *Builder) BuildSet() *Set {
	if len(b.set.prefixes) == 0 {
		return nil
	}
	if len(b.rows) > 0 {
		b.finishSegment()
	}
	return new(b.set)
}
