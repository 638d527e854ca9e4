package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

// ScrubSummarizedSegments verifies the segments that Open does not read, and trims the log through each corrupt or unreadable
// one. throttle precedes each read, and its error ends the call. durableIndex is the store's last durable flush point.
func (l *Log) ScrubSummarizedSegments(durableIndex cluster.LogIndex, throttle func(sizeBytes int) error) error {
	l.mutex.Lock()
	summarized := slices.DeleteFunc(slices.Clone(l.segments), func(used *segment) bool { return !used.isSummarized })
	l.mutex.Unlock()
	for _, full := range summarized {
		if err := throttle(int(full.usedBytes)); err != nil {
			return err
		}
		_, readErr := l.readVerifiedSegment(full)
		if readErr == nil {
			continue
		}
		if isDropped, content, err := l.dropDamagedPrefix(&entryError{segment: full, error: readErr}, durableIndex+1); err != nil {
			return err
		} else if !isDropped && content == nil && !errors.Is(readErr, ErrCorrupt) {
			return readErr
		}
	}
	return nil
}

// readVerifiedSegment returns the used bytes of full after a check of every group, or nil if Trim has dropped it.
func (l *Log) readVerifiedSegment(full *segment) ([]byte, error) {
	l.backlogMutex.Lock()
	defer l.backlogMutex.Unlock()
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	l.mutex.Lock()
	isListed := slices.Contains(l.segments, full)
	l.mutex.Unlock()
	if !isListed {
		return nil, nil
	}
	defer host.EvictPages(full.file.Fd(), 0, 0)
	content := make([]byte, full.usedBytes)
	readBytes, err := full.file.ReadAt(content, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read %s: %w", l.getSegmentPath(full.number), err)
	}
	for offset := int64(0); offset < full.usedBytes; {
		group := content[min(offset, int64(readBytes)):readBytes]
		header, isValid := decodeGroupHeader(group)
		if !isValid || header.salt != full.salt || header.payloadBytes > uint64(len(group)-groupHeaderBytes) ||
			computeChecksum(group[groupHeaderBytes:][:header.payloadBytes]) != header.payloadChecksum {
			return nil, fmt.Errorf("%w: %s has no valid group at offset %d", ErrCorrupt, l.getSegmentPath(full.number), offset)
		}
		offset += alignToBlock(groupHeaderBytes + int64(header.payloadBytes))
	}
	return content, nil
}
