package wal

import (
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

// maxSpareCount segments of the default size absorb 2.7 s of writes at 50 MB/s.
const maxSpareCount = 8

// cachedSegmentCount segments cover the replay after a restart, and the catch-up of a restarted peer.
const cachedSegmentCount = 8

// NeedsSpare reports whether the active segment is half full and has no successor.
func (l *Log) NeedsSpare() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writeErr != nil || l.getSpareCountLocked() > 0 {
		return false
	}
	active := l.segments[l.activeIndex]
	return 2*active.usedBytes >= active.sizeBytes
}

// PrepareSpare creates the next segment, unless a spare exists. Append starts a
// new segment only in a spare, and Trim never drops the active segment, so the
// caller must call PrepareSpare when NeedsSpare reports true. If the file cannot
// be filled, it is removed and the log remains writable.
func (l *Log) PrepareSpare() error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.mutex.Lock()
	err, spareCount, sizeBytes := l.writeErr, l.getSpareCountLocked(), l.getNextSegmentBytesLocked()
	number := l.getNextSegmentNumberLocked()
	l.mutex.Unlock()
	if err != nil || spareCount > 0 {
		return err
	}
	spare, err := l.createSegment(number, sizeBytes)
	if err != nil {
		return fmt.Errorf("create %s of %d bytes: %w", l.getSegmentPath(number), sizeBytes, err)
	}
	return l.commitManifest([]*segment{spare}, nil)
}

// Trim drops the oldest segments. It never drops an entry above durableIndex,
// and drops entries above replicatedIndex only while the log, without spares,
// exceeds retentionBytes.
func (l *Log) Trim(durableIndex, replicatedIndex cluster.LogIndex, retentionBytes int64) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.trimmedIndex = durableIndex
	return l.dropPrefix(durableIndex, replicatedIndex, retentionBytes, maxSpareCount)
}

// dropPrefix reuses dropped segments while there are fewer than spareLimit spares. The caller holds maintenanceMutex.
func (l *Log) dropPrefix(durableIndex, replicatedIndex cluster.LogIndex, retentionBytes int64, spareLimit int) error {
	dropped, spares, obsolete, err := l.detachPrefix(durableIndex, replicatedIndex, retentionBytes, spareLimit)
	l.evictOldSegments()
	if err != nil || !l.writeSummaries(durableIndex) && len(dropped) == 0 {
		return err
	}
	for _, segment := range dropped {
		// The kernel would keep the pages of a spare in preference to the store's, since they are written repeatedly.
		host.EvictPages(segment.file.Fd(), 0, 0)
	}
	// While the previous manifest may be the durable one, Open needs the summaries to skip a damaged segment.
	// A summary that outlives its segment matches no later salt, and Open removes it.
	if err := l.commitManifest(spares, obsolete); err != nil {
		return err
	}
	for _, segment := range dropped {
		if segment.isSummarized {
			l.removeSummary(segment.number)
		}
	}
	return nil
}

// evictOldSegments keeps the segments that only a lagging follower needs from displacing the store in the page cache.
func (l *Log) evictOldSegments() {
	l.mutex.Lock()
	old := slices.Clone(l.segments[:min(max(l.activeIndex-cachedSegmentCount, 0), len(l.segments))])
	l.mutex.Unlock()
	for _, segment := range old {
		host.EvictPages(segment.file.Fd(), 0, 0)
	}
}

// detachPrefix is the in-memory step of Trim.
func (l *Log) detachPrefix(durableIndex, replicatedIndex cluster.LogIndex, retentionBytes int64, spareLimit int) (dropped, spares, obsolete []*segment, err error) {
	l.backlogMutex.Lock()
	defer l.backlogMutex.Unlock()
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writeErr != nil {
		return nil, nil, nil, l.writeErr
	}
	usedBytes, segmentCount := l.getUsedBytesLocked(), 0
	for _, oldest := range l.segments[:l.activeIndex] {
		maxIndex := durableIndex
		if usedBytes <= retentionBytes {
			maxIndex = min(durableIndex, replicatedIndex)
		} else if l.heldIndex != 0 {
			maxIndex = min(durableIndex, max(replicatedIndex, l.heldIndex))
		}
		recordCount := l.index.countRecordsBefore(l.segments[segmentCount+1])
		if recordCount > 0 && l.index.records[recordCount-1].position.Index > maxIndex {
			break
		}
		l.index.dropPrefix(recordCount)
		usedBytes -= oldest.usedBytes
		segmentCount++
	}

	// Segments that are unreadable, that the log has outgrown, or that Append extended far, are not reused.
	minBytes, maxBytes := l.getNextSegmentBytesLocked()/2, 2*l.options.MaxSegmentBytes
	dropped = slices.Clone(l.segments[:segmentCount])
	for _, segment := range dropped {
		if !segment.isUnreadable && l.getSpareCountLocked()+len(spares) < spareLimit && segment.sizeBytes >= minBytes && segment.sizeBytes <= maxBytes {
			spares = append(spares, segment.recycleFile())
		} else {
			obsolete = append(obsolete, segment)
		}
	}
	l.segments = slices.Delete(l.segments, 0, segmentCount)
	l.activeIndex -= segmentCount
	return dropped, spares, obsolete, nil
}

// Reset atomically and durably drops all entries and restarts the log after
// position. It keeps the hard state and the metadata.
func (l *Log) Reset(position cluster.LogPosition) (Sequence, error) {
	l.fileMutex.Lock()
	l.mutex.Lock()
	err := l.writeErr
	var obsolete []*segment
	if err == nil {
		l.state.sequence++
		l.index = entryIndex{start: position}
		l.activeIndex = 0
		obsolete = l.recycleSuffixLocked(0)
	}
	sequence := l.state.sequence
	l.mutex.Unlock()
	l.fileMutex.Unlock()

	if err == nil {
		err = l.commitManifest(nil, obsolete)
	}
	if err != nil {
		return 0, fmt.Errorf("reset write-ahead log to %s: %w", position, err)
	}
	return sequence, nil
}

// recycleSuffixLocked invalidates the contents of the segments from firstIndex
// on, and removes and returns those beyond maxSpareCount. Append must not run
// until the manifest is committed.
func (l *Log) recycleSuffixLocked(firstIndex int) (obsolete []*segment) {
	keptCount := min(len(l.segments), l.activeIndex+1+maxSpareCount)
	l.segments, obsolete = l.segments[:keptCount:keptCount], l.segments[keptCount:]
	for i := firstIndex; i < keptCount; i++ {
		l.segments[i] = l.segments[i].recycleFile()
	}
	return obsolete
}

// commitManifest persists the log's description with newSpares added. Only then
// does it make newSpares available to Append and delete the obsolete segments.
func (l *Log) commitManifest(newSpares, obsolete []*segment) error {
	l.mutex.Lock()
	next := l.buildManifestLocked(newSpares)
	l.mutex.Unlock()

	err := l.writeManifest(next)
	if err != nil {
		// Either manifest may be the durable one, so every file must remain.
		for _, segment := range slices.Concat(newSpares, obsolete) {
			err = errors.Join(err, segment.file.Close())
		}
		return l.refuseWrites(fmt.Errorf("replace %s: %w", l.getPath(manifestName), err))
	}

	l.mutex.Lock()
	l.segments = append(l.segments, newSpares...)
	l.mutex.Unlock()
	for _, segment := range obsolete {
		err = errors.Join(err, l.deleteSegment(segment))
	}
	return err
}

func (l *Log) getNextSegmentNumberLocked() uint64 {
	number := uint64(1)
	for _, segment := range l.segments {
		number = max(number, segment.number+1)
	}
	return number
}

func (l *Log) getSpareCountLocked() int {
	return len(l.segments) - l.activeIndex - 1
}

func (l *Log) getUsedBytesLocked() int64 {
	var usedBytes int64
	for _, segment := range l.segments {
		usedBytes += segment.usedBytes
	}
	return usedBytes
}

// getNextSegmentBytesLocked returns a size that about doubles the log's capacity.
func (l *Log) getNextSegmentBytesLocked() int64 {
	sizeBytes, usedBytes := l.options.MinSegmentBytes, l.getUsedBytesLocked()
	for sizeBytes < usedBytes {
		sizeBytes *= 2
	}
	return min(sizeBytes, l.options.MaxSegmentBytes)
}
