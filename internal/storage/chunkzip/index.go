// Package chunkzip compresses chunks and increments into independently readable
// segments. docs/operations/archive.md specifies the format.
//
// Invariants:
//  1. Decompression returns exactly the input, whether or not that was a valid chunk.
//  2. The compressed bytes identify nothing: another build may produce others.
//  3. Decoding a segment takes memory and time in proportion to SegmentBytes, whatever the input.
package chunkzip

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// SegmentBytes is the uncompressed size of every segment but the last.
	SegmentBytes = 64 << 10
	// PreambleBytes is the size of the part of the index that determines the size of the rest.
	PreambleBytes = len(magic) + 4 + 8 + sha256.Size + checksumBytes

	magic           = ledger.CompressedChunkMagic
	formatVersion   = 1
	checksumBytes   = 4
	indexEntryBytes = 4 + checksumBytes
	// maxContentBytes exceeds the largest chunk, and bounds an index to 256 KiB.
	maxContentBytes = 2 << 30
	// maxStoredSegmentBytes allows for a segment that is stored as it is.
	maxStoredSegmentBytes = SegmentBytes + 64
)

var (
	// ErrCorrupt reports a compressed object that fails a checksum or a format rule.
	ErrCorrupt = fmt.Errorf("%w in a compressed object", ledger.ErrCorrupt)
	// ErrUnsupportedFormat is not damage: a later release may have written the object.
	ErrUnsupportedFormat = errors.New("unsupported compression format")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// Index starts a compressed object.
type Index struct {
	// ContentBytes and ContentSHA256 are what the writer declared of the uncompressed content.
	ContentBytes  int64
	ContentSHA256 [sha256.Size]byte
	entries       []indexEntry
}

type indexEntry struct {
	// endOffset counts from the end of the index.
	endOffset uint32
	// checksum covers the uncompressed bytes. Decoding recomputes the checksums of frames, so those cannot show damage.
	checksum uint32
}

// IsCompressed reports whether an object that starts with prefix has an Index.
func IsCompressed(prefix []byte) bool {
	return bytes.HasPrefix(prefix, []byte(magic))
}

// GetIndexSize returns the size of the index of contentBytes.
func GetIndexSize(contentBytes int64) int64 {
	return int64(PreambleBytes) + (contentBytes+SegmentBytes-1)/SegmentBytes*indexEntryBytes + checksumBytes
}

// GetSegmentOffset returns the offset of a segment in the object. After the last segment, that is the object's size.
func (x *Index) GetSegmentOffset(segmentIndex int) int64 {
	offset := GetIndexSize(x.ContentBytes)
	if count := min(segmentIndex, len(x.entries)); count > 0 {
		offset += int64(x.entries[count-1].endOffset)
	}
	return offset
}

// GetObjectSize returns the size of the index and all segments.
func (x *Index) GetObjectSize() int64 {
	return x.GetSegmentOffset(len(x.entries))
}

func (x *Index) getStoredSize(segmentIndex int) int {
	return int(x.GetSegmentOffset(segmentIndex+1) - x.GetSegmentOffset(segmentIndex))
}

// EncodeIndex returns the bytes that precede the segments.
func (x *Index) EncodeIndex() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(x.ContentBytes))
	encoded = append(encoded, x.ContentSHA256[:]...)
	encoded = binary.LittleEndian.AppendUint32(encoded, computeChecksum(encoded))
	for _, entry := range x.entries {
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, entry.endOffset), entry.checksum)
	}
	return binary.LittleEndian.AppendUint32(encoded, computeChecksum(encoded[PreambleBytes:]))
}

func computeChecksum(content []byte) uint32 {
	return crc32.Checksum(content, castagnoliTable)
}

// cutSection returns prefix[start:end] without the checksum that ends it.
func cutSection(prefix []byte, start, end int) ([]byte, error) {
	if len(prefix) < end {
		return nil, fmt.Errorf("%w: the index ends after %d bytes, expected at least %d", ErrCorrupt, len(prefix), end)
	}
	section := prefix[start : end-checksumBytes]
	if stored, computed := binary.LittleEndian.Uint32(prefix[end-checksumBytes:]), computeChecksum(section); stored != computed {
		return nil, fmt.Errorf("%w: index checksum is %08x, computed %08x", ErrCorrupt, stored, computed)
	}
	return section, nil
}

func parsePreamble(prefix []byte) (*Index, error) {
	preamble, err := cutSection(prefix, 0, PreambleBytes)
	if err != nil {
		return nil, err
	}
	fields := preamble[len(magic):]
	if version := binary.LittleEndian.Uint32(fields); version != formatVersion {
		return nil, fmt.Errorf("%w: format version is %d, this release supports %d", ErrUnsupportedFormat, version, formatVersion)
	}
	contentBytes := binary.LittleEndian.Uint64(fields[4:])
	if contentBytes > maxContentBytes {
		return nil, fmt.Errorf("%w: content size is %d, expected at most %d", ErrCorrupt, contentBytes, int64(maxContentBytes))
	}
	return &Index{ContentBytes: int64(contentBytes), ContentSHA256: [sha256.Size]byte(fields[12:])}, nil
}

// ParseIndexSize returns the number of bytes that ParseIndex needs. prefix has at least PreambleBytes.
func ParseIndexSize(prefix []byte) (int, error) {
	index, err := parsePreamble(prefix)
	if err != nil {
		return 0, err
	}
	return int(GetIndexSize(index.ContentBytes)), nil
}

// ParseIndex parses the start of an object for which IsCompressed is true.
func ParseIndex(prefix []byte) (*Index, error) {
	index, err := parsePreamble(prefix)
	if err != nil {
		return nil, err
	}
	table, err := cutSection(prefix, PreambleBytes, int(GetIndexSize(index.ContentBytes)))
	if err != nil {
		return nil, err
	}
	index.entries = make([]indexEntry, 0, len(table)/indexEntryBytes)
	for start := uint32(0); len(table) > 0; table = table[indexEntryBytes:] {
		entry := indexEntry{binary.LittleEndian.Uint32(table), binary.LittleEndian.Uint32(table[4:])}
		if entry.endOffset <= start || entry.endOffset-start > maxStoredSegmentBytes {
			return nil, fmt.Errorf("%w: segment %d has offsets %d to %d, expected 1 to %d bytes", ErrCorrupt, len(index.entries), start, entry.endOffset, maxStoredSegmentBytes)
		}
		index.entries, start = append(index.entries, entry), entry.endOffset
	}
	return index, nil
}
