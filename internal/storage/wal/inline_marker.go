package wal

import (
	"bytes"
	"slices"
)

// An end marker in a block of its own costs 4 KiB per sync. In a recycled segment the block after a group is
// just as recognizable without it: that block holds stale bytes until the next group overwrites them.
//
// An inline marker is an end marker in the last bytes of its group's padding. In place of a payload checksum it has
// that of the next block, and it marks the end only while that block is unchanged. A group gets one
// only if this process has synced the next block, and so knows its content, and that content differs from an erased block.

// erasedBlockChecksums are those of the two contents that a disk returns for an erased block.
var erasedBlockChecksums = []uint32{computeChecksum(make([]byte, blockBytes)), computeChecksum(bytes.Repeat([]byte{0xff}, blockBytes))}

// EnableInlineMarkers needs cluster version 3. Release 0.2.0 would take the last write of such a log for a torn one.
func (l *Log) EnableInlineMarkers() {
	l.hasInlineMarkers.Store(true)
}

// blockChecksums holds the checksum of each block of a file, or 0 if that is unknown. Only Append uses it.
type blockChecksums []uint32

// recordWrite takes whole blocks that are synced.
func (c *blockChecksums) recordWrite(content []byte, offset int64) {
	index := int(offset / blockBytes)
	*c = append(*c, make([]uint32, max(index+len(content)/blockBytes-len(*c), 0))...)
	for block := range slices.Chunk(content, blockBytes) {
		(*c)[index] = computeChecksum(block)
		index++
	}
}

// encodeInlineMarker reports whether the padded group, which is to follow the used bytes of s, now ends with its marker.
func (s *segment) encodeInlineMarker(group []byte, header groupHeader) bool {
	nextIndex, markerOffset := (int(s.usedBytes)+len(group))/blockBytes, len(group)-groupHeaderBytes
	if uint64(markerOffset) < groupHeaderBytes+header.payloadBytes || nextIndex >= len(s.checksums) {
		return false
	}
	nextChecksum := s.checksums[nextIndex]
	if nextChecksum == 0 || slices.Contains(erasedBlockChecksums, nextChecksum) {
		return false
	}
	groupHeader{salt: ^s.salt, sequence: header.sequence, payloadChecksum: nextChecksum}.encodeInto(group[markerOffset:])
	return true
}

// addInlineMarker follows addGroup. It takes that padded group and the bytes after it, and reports whether they end the log.
func (c *endMarkerCheck) addInlineMarker(group, remainder []byte, address blockAddress) (isEnd bool) {
	marker, isValid := decodeGroupHeader(group[len(group)-groupHeaderBytes:])
	if !isValid || marker.salt != ^address.salt || len(remainder) < blockBytes || computeChecksum(remainder[:blockBytes]) != marker.payloadChecksum {
		return false
	}
	c.addHeader(marker, address)
	return true
}
