package wal

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// maxCompactSegmentCount minimal segments are a size that is not worth shrinking.
const maxCompactSegmentCount = 5

// IsOversized reports whether Shrink would free a useful amount of space.
func (l *Log) IsOversized() bool {
	return l.GetSizeBytes() > maxCompactSegmentCount*l.options.MinSegmentBytes
}

// Shrink replaces all segments with one empty, minimal segment. It keeps the
// last position, the hard state, the metadata and the sequence number. It does
// nothing if the log has an entry above droppableIndex, or while Trim,
// PrepareSpare or ReadBacklog runs, since waiting would delay appends. Only the
// goroutine that calls Append may call it.
func (l *Log) Shrink(droppableIndex cluster.LogIndex) error {
	if !l.maintenanceMutex.TryLock() {
		return nil
	}
	defer l.maintenanceMutex.Unlock()
	if !l.backlogMutex.TryLock() {
		return nil
	}
	defer l.backlogMutex.Unlock()
	l.mutex.Lock()
	err, lastIndex, number := l.writeErr, l.index.getLastIndex(), l.getNextSegmentNumberLocked()
	l.mutex.Unlock()
	if err != nil || lastIndex > droppableIndex {
		return err
	}
	replacement, err := l.createSegment(number, l.options.MinSegmentBytes)
	if err != nil {
		return fmt.Errorf("create %s of %d bytes: %w", l.getSegmentPath(number), l.options.MinSegmentBytes, err)
	}

	l.fileMutex.Lock()
	l.mutex.Lock()
	l.index.dropPrefix(len(l.index.records))
	l.index.records, l.groupBuffer = nil, nil
	obsolete := l.segments
	l.segments, l.activeIndex = []*segment{replacement}, 0
	l.mutex.Unlock()
	l.fileMutex.Unlock()
	return l.commitManifest(nil, obsolete)
}
