package wal

import (
	"maps"
	"slices"
)

// An erased last group would equal a write that never happened. Each write of a group therefore includes
// an end marker in the next block, which the next group overwrites. A log that does not end with its
// marker has a torn or damaged last write.
//
// The marker is a group header with the inverted salt and the sequence number of the group before it. inline_marker.go has a form without a block.
//
// endMarkerTag follows each copy of the manifest, where damage to a segment cannot erase it, and announces the marker.
// Earlier releases ignore both. They replace the manifest before their first append, which removes the tag.
const endMarkerTag = "LKVEND01"

// appendEndMarkerBlock pads group, and appends the block that encodeEndMarker fills.
func appendEndMarkerBlock(group []byte) []byte {
	return append(padToBlock(group), make([]byte, blockBytes)...)
}

func encodeEndMarker(block []byte, salt uint64, lastSequence Sequence) {
	groupHeader{salt: ^salt, sequence: lastSequence}.encodeInto(block)
}

// eraseEndMarker durably zeroes the block after the last group, if the segment has both.
func (s *segment) eraseEndMarker() error {
	if s.usedBytes == 0 || s.usedBytes+blockBytes > s.sizeBytes {
		return nil
	}
	block := make([]byte, blockBytes)
	s.checksums.recordWrite(block, s.usedBytes)
	return writeAndSync(s.file, block, s.usedBytes)
}

// blockAddress names a segment by its salt.
type blockAddress struct {
	salt   uint64
	offset int64
}

// endMarkerCheck collects what a scan of the segments shows about the end of the log.
type endMarkerCheck struct {
	// isExpected is unset only if the manifest is from an earlier release.
	isExpected bool
	// lastSequence is that of the last intact group, whose marker belongs at expectedAddress, or 0.
	lastSequence    Sequence
	expectedAddress blockAddress
	// markers holds the sequence number of each valid marker. A torn write may leave one after the log's own.
	markers map[blockAddress]Sequence
}

// addGroup takes an intact group whose padding ends at endOffset.
func (c *endMarkerCheck) addGroup(header groupHeader, endOffset int64) {
	if header.sequence >= c.lastSequence {
		c.lastSequence, c.expectedAddress = header.sequence, blockAddress{header.salt, endOffset}
	}
}

// addHeader takes a valid header, and ignores it unless it is a marker.
func (c *endMarkerCheck) addHeader(header groupHeader, address blockAddress) {
	if header.salt == ^address.salt {
		if c.markers == nil {
			c.markers = map[blockAddress]Sequence{}
		}
		c.markers[address] = header.sequence
	}
}

func (c *endMarkerCheck) hasMarker(sequence Sequence) bool {
	return slices.Contains(slices.Collect(maps.Values(c.markers)), sequence)
}

// isMarkerMissing reports whether a group after lastSequence may have been synced. A marker of lastSequence
// elsewhere than after that group is from a torn write whose sequence number was used again.
func (c *endMarkerCheck) isMarkerMissing(lastSequence Sequence) bool {
	isScanned := c.lastSequence == lastSequence
	isMissing := c.isExpected && c.lastSequence > 0
	for address, sequence := range c.markers {
		if sequence == lastSequence && (!isScanned || address == c.expectedAddress) {
			return false
		}
		isMissing = isMissing || sequence > lastSequence
	}
	return isMissing
}
