package wal

import (
	"errors"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// Held segments are those that Trim keeps beyond its retention. Only a lagging peer needs them, so a low disk takes them back.

// SetHeldIndex exempts the entries above index from the retentionBytes of Trim. An index of 0 exempts none.
func (l *Log) SetHeldIndex(index cluster.LogIndex) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.heldIndex = index
}

// GetHeldBytes returns about what ReleaseHeldSegments would free.
func (l *Log) GetHeldBytes(retentionBytes int64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.heldIndex == 0 {
		return 0
	}
	return max(l.getUsedBytesLocked()-retentionBytes, 0)
}

// ReleaseHeldSegments deletes the segments that the last Trim would have dropped without a held index. It may run beside Trim.
func (l *Log) ReleaseHeldSegments(retentionBytes int64) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.SetHeldIndex(0)
	return l.dropPrefix(l.trimmedIndex, 0, retentionBytes, 0)
}

// ReleaseClosedLog is ReleaseHeldSegments for a log that is not open. It needs the space of one manifest.
func ReleaseClosedLog(options Options, retentionBytes int64) error {
	l, _, err := Open(options)
	if err != nil {
		return err
	}
	// Trim summarizes a segment only once its entries are durable in the store.
	for index := 0; index < l.activeIndex && l.segments[index].isSummarized; index++ {
		if recordCount := l.index.countRecordsBefore(l.segments[index+1]); recordCount > 0 {
			l.trimmedIndex = l.index.records[recordCount-1].position.Index
		}
	}
	return errors.Join(l.ReleaseHeldSegments(retentionBytes), l.Close())
}
