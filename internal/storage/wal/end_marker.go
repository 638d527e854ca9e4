package wal

// An erased last group would equal a write that never happened. Each write of a group therefore includes
// an end marker in the next block, which the next group overwrites. A log that does not end with its
// marker has a torn or damaged last write.
//
// The marker is a group header with the inverted salt and the sequence number of the group before it. The last
// byte of that group's padding is endMarkerFlag. Earlier releases write neither and ignore both.
const endMarkerFlag = 1

// appendEndMarkerBlock pads group, and appends the block that encodeEndMarker fills.
func appendEndMarkerBlock(group []byte) []byte {
	padded := padToBlock(group)
	if len(padded) > len(group) {
		padded[len(padded)-1] = endMarkerFlag
	}
	return append(padded, make([]byte, blockBytes)...)
}

func encodeEndMarker(block []byte, salt uint64, lastSequence Sequence) {
	groupHeader{salt: ^salt, sequence: lastSequence}.encodeInto(block)
}

// overwriteEndMarker durably replaces the block after the last group, if the segment has both.
func (s *segment) overwriteEndMarker(block []byte) error {
	if s.usedBytes == 0 || s.usedBytes+blockBytes > s.sizeBytes {
		return nil
	}
	return writeAndSync(s.file, block, s.usedBytes)
}

// endMarkerCheck collects what a scan of the segments shows about the end of the log.
type endMarkerCheck struct {
	// isExpected is set if the group lastSequence was written with a marker.
	isExpected   bool
	lastSequence Sequence
	// markerSequences holds those of all valid markers. A torn write may leave one after the log's own.
	markerSequences []Sequence
}

// addGroup takes an intact group with its padding. One without padding counts as its predecessor does.
func (c *endMarkerCheck) addGroup(header groupHeader, padded []byte) {
	if header.sequence < c.lastSequence {
		return
	}
	if c.lastSequence = header.sequence; groupHeaderBytes+header.payloadBytes < uint64(len(padded)) {
		c.isExpected = padded[len(padded)-1] != 0
	}
}

// addHeader takes a valid header of a segment with salt, and ignores it unless it is a marker.
func (c *endMarkerCheck) addHeader(header groupHeader, salt uint64) {
	if header.salt == ^salt {
		c.markerSequences = append(c.markerSequences, header.sequence)
	}
}

// isMarkerMissing reports whether a group after lastSequence may have been synced.
func (c *endMarkerCheck) isMarkerMissing(lastSequence Sequence) bool {
	isMissing := c.isExpected && c.lastSequence == lastSequence
	for _, sequence := range c.markerSequences {
		if sequence == lastSequence {
			return false
		}
		isMissing = isMissing || sequence > lastSequence
	}
	return isMissing
}
