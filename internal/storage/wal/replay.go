package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	scanBufferBytes = 256 << 10
	// droppedTailDamage is the logState.damage of Recovery.HasDroppedTail. An earlier release takes it for damage.
	droppedTailDamage = "the last group is torn or damaged"
)

// replay rebuilds a Log from its groups. The valid prefix is the run of intact
// groups with consecutive sequence numbers. An invalid group after it is a torn
// write, unless a later header or the manifest proves that it was synced.
type replay struct {
	log    *Log
	reader *bufio.Reader
	// buffer holds one group at a time.
	buffer []byte

	// manifestSequence is the sequence number at which the manifest was written.
	manifestSequence Sequence
	// metadataSequence is that of the source of log.state.metadata.
	metadataSequence Sequence
	// last is the header of the last group of the prefix, at lastOffset in the active segment.
	last       groupHeader
	lastOffset int64
	// hasInlineMarker is set if that group marks the end of the log itself.
	hasInlineMarker bool
	// newest is the readable header with the highest sequence number.
	newest groupHeader
	// droppedOffsets locates the headers that are not in the prefix.
	droppedOffsets map[*segment][]int64
	// hasDroppedTail is set if the remains of a group follow the prefix.
	hasDroppedTail bool
	endMarkers     endMarkerCheck
	// damage is the first damage that this replay found.
	damage string
}

func newReplay(log *Log, stored manifest) *replay {
	log.state, log.index = stored.state, entryIndex{start: stored.start}
	return &replay{
		log:              log,
		reader:           bufio.NewReaderSize(nil, int(min(scanBufferBytes, log.options.MaxSegmentBytes))),
		manifestSequence: stored.state.sequence,
		metadataSequence: stored.state.sequence,
		last:             groupHeader{sequence: stored.baseSequence},
		newest:           groupHeader{sequence: stored.state.sequence, hardState: stored.state.hardState},
		droppedOffsets:   map[*segment][]int64{},
		endMarkers:       endMarkerCheck{isExpected: !stored.predatesEndMarkers},
	}
}

func (r *replay) reportDamage(format string, arguments ...any) {
	if r.damage == "" {
		r.damage = fmt.Sprintf(format, arguments...)
	}
}

// isUnusedSpare reports whether spare, the last opened segment, needs no scan. Append fills the
// segments in order, so a group there would require that damage has erased every header of
// the previous segment and also the first one of spare.
func (r *replay) isUnusedSpare(spare *segment) bool {
	if r.damage != "" || r.last.sequence < r.manifestSequence || len(r.log.segments) < 2 {
		return false
	}
	if previous := r.log.segments[len(r.log.segments)-2]; previous.usedBytes > 0 || len(r.droppedOffsets[previous]) > 0 {
		return false
	}
	header, isValid, err := readFirstHeader(spare)
	return err == nil && (!isValid || header.salt != spare.salt)
}

// readFirstHeader decodes the first block, which never starts with user data.
func readFirstHeader(segment *segment) (_ groupHeader, isValid bool, err error) {
	block := make([]byte, groupHeaderBytes)
	if _, err := segment.file.ReadAt(block, 0); err != nil && !errors.Is(err, io.EOF) {
		return groupHeader{}, false, err
	}
	header, isValid := decodeGroupHeader(block)
	return header, isValid, nil
}

// scanSegment visits every block of segment that starts with a header of its salt.
func (r *replay) scanSegment(segment *segment) error {
	r.reader.Reset(io.NewSectionReader(segment.file, 0, segment.sizeBytes))
	for offset := int64(0); offset+blockBytes <= segment.sizeBytes; {
		sizeBytes, err := r.scanGroup(segment, offset)
		if err != nil {
			return fmt.Errorf("read %s at offset %d: %w", formatSegmentName(segment.number), offset, err)
		}
		offset += sizeBytes
	}
	return nil
}

// scanGroup consumes the group at offset, or one block if there is none, and returns its size.
func (r *replay) scanGroup(segment *segment, offset int64) (int64, error) {
	block, err := r.reader.Peek(blockBytes)
	if err != nil {
		return 0, err
	}
	header, ok := decodeGroupHeader(block)
	// The block after an inline marker is stale, and may hold any value.
	if !ok && offset == segment.usedBytes && (!r.hasInlineMarker || offset == 0) && resemblesGroupHeader(block, segment.salt, r.last.sequence+1) {
		r.hasDroppedTail = true
	}
	if ok {
		r.endMarkers.addHeader(header, blockAddress{segment.salt, offset})
	}
	if !ok || header.salt != segment.salt {
		_, err := r.reader.Discard(blockBytes)
		return blockBytes, err
	}
	// A group that passes the end of the file is read up to that end, and is invalid.
	availableBytes := (segment.sizeBytes - offset) / blockBytes * blockBytes
	payloadBytes := min(header.payloadBytes, uint64(availableBytes-groupHeaderBytes))
	sizeBytes := alignToBlock(groupHeaderBytes + int64(payloadBytes))
	r.buffer = slices.Grow(r.buffer[:0], int(sizeBytes))[:sizeBytes]
	if _, err := io.ReadFull(r.reader, r.buffer); err != nil {
		return 0, err
	}

	var payload groupPayload
	encoded := r.buffer[groupHeaderBytes:][:payloadBytes]
	isIntact := payloadBytes == header.payloadBytes && computeChecksum(encoded) == header.payloadChecksum
	if isIntact {
		if payload, err = decodeGroupPayload(encoded); err != nil {
			r.reportDamage("group in %s at offset %d: %v", formatSegmentName(segment.number), offset, err)
			payload, isIntact = groupPayload{}, false
		}
	}
	if header.sequence > r.newest.sequence {
		r.newest = header
	}
	hasNewMetadata := payload.metadata != nil && header.sequence > r.metadataSequence
	if hasNewMetadata {
		r.log.state.metadata, r.metadataSequence = payload.metadata, header.sequence
	}

	isNext := header.sequence == r.last.sequence+1 && offset == segment.usedBytes
	if !isNext {
		r.reportDamage("group sequence=%d is missing or corrupt, but %s has sequence=%d at offset %d",
			r.last.sequence+1, formatSegmentName(segment.number), header.sequence, offset)
	}
	// Without a manifest, no segment is in the log and no group is in the prefix.
	if !isNext || !isIntact || len(r.log.segments) == 0 {
		r.droppedOffsets[segment], r.hasDroppedTail = append(r.droppedOffsets[segment], offset), true
		return sizeBytes, nil
	}
	r.last, r.lastOffset, r.hasDroppedTail = header, offset, false
	r.endMarkers.addGroup(header, offset+sizeBytes)
	nextBlock, err := r.reader.Peek(blockBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	r.hasInlineMarker = r.endMarkers.addInlineMarker(r.buffer, nextBlock, blockAddress{segment.salt, offset + sizeBytes})
	r.log.activeIndex = len(r.log.segments) - 1
	segment.recordGroup(header.sequence, offset+sizeBytes)
	r.log.index.addGroup(payload.records, segment, offset)
	if header.sequence > r.manifestSequence {
		r.log.state.hardState = header.hardState
	}
	if hasNewMetadata {
		r.log.state.damage = ""
	}
	return sizeBytes, nil
}

// salvageState reads the term, vote and metadata of a log without a manifest.
func (r *replay) salvageState(numbers []uint64) error {
	for _, number := range numbers {
		segment, err := r.log.openSegment(number)
		if err != nil {
			return err
		}
		if err := errors.Join(r.salvageSegment(segment), segment.file.Close()); err != nil {
			return err
		}
	}
	r.finishState()
	return nil
}

// salvageSegment takes the salt from the first header.
func (r *replay) salvageSegment(segment *segment) error {
	header, isValid, err := readFirstHeader(segment)
	if !isValid {
		return err
	}
	segment.salt = header.salt
	return r.scanSegment(segment)
}

// finishState completes the log's state after the last segment is scanned.
func (r *replay) finishState() {
	if r.last.sequence < r.manifestSequence {
		r.reportDamage("the last valid group has sequence=%d, but sequence=%d was synced", r.last.sequence, r.manifestSequence)
	}
	state, index := &r.log.state, &r.log.index
	state.sequence = r.last.sequence
	if r.damage == "" {
		if (r.hasDroppedTail || r.endMarkers.isMarkerMissing(r.last.sequence)) && state.damage == "" {
			state.damage = droppedTailDamage
		}
		return
	}
	state.damage = r.damage
	state.hardState = r.newest.hardState
	// A newer commit index may refer to lost entries that overwrote those of the prefix.
	state.hardState.commit = min(max(r.last.hardState.commit, uint64(index.start.Index)), uint64(index.getLastIndex()))
}

// syncPrefix makes the prefix and the file sizes durable. It rewrites the last
// group, because after a failed fsync Linux may keep unwritten pages as clean.
// An intact log also gets its end marker, before a manifest announces that.
func (r *replay) syncPrefix() error {
	for i, segment := range r.log.segments {
		if segment.isSummarized {
			continue // The manifest proves that its groups were synced.
		}
		if i == r.log.activeIndex && segment.usedBytes > 0 {
			group := r.buffer[:segment.usedBytes-r.lastOffset]
			if _, err := segment.file.ReadAt(group, r.lastOffset); err != nil {
				return err
			}
			if r.log.state.damage == "" && !r.hasInlineMarker {
				group = appendEndMarkerBlock(group)
				encodeEndMarker(group[len(group)-blockBytes:], segment.salt, r.last.sequence)
				segment.sizeBytes = max(segment.sizeBytes, segment.usedBytes+blockBytes)
			}
			if _, err := segment.file.WriteAt(group, r.lastOffset); err != nil {
				return err
			}
		}
		if err := segment.file.SyncData(); err != nil {
			return err
		}
	}
	return nil
}

// eraseDroppedGroups zeroes the dropped headers in the active segment, the only
// one that has any and keeps its salt, so that no later replay finds them.
func (r *replay) eraseDroppedGroups() error {
	if len(r.log.segments) == 0 {
		return nil
	}
	active := r.log.segments[r.log.activeIndex]
	zeros := make([]byte, blockBytes)
	for _, offset := range r.droppedOffsets[active] {
		if _, err := active.file.WriteAt(zeros, offset); err != nil {
			return err
		}
	}
	return active.file.SyncData()
}
