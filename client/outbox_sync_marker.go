package client

import (
	"errors"
	"fmt"
	"io"
)

// The sync marker is a second file, whose first line states how much of the log was synced. Nothing follows
// the log's last append, so without the marker its damage would equal a write that a power loss interrupted.
const (
	outboxSyncMarkerName = "outbox.synced"
	maxSyncMarkerBytes   = 1 << 10
)

// writeSyncMarker follows a sync of the log, and is synced too, so that a power loss cannot hide later damage.
// The records are durable by now, so a failure here must not report them as lost.
func (l *outboxLog) writeSyncMarker() {
	record := outboxRecord{Type: recordSync, Sequence: l.headerSequence, SyncedBytes: l.syncedBytes, TracksDisclosure: !l.isDisclosureUnknown}
	if line, err := record.appendLine(nil); err == nil {
		_ = l.retryIfDiskFull(func() error {
			_, err := l.writeAt(l.syncMarker, line, 0)
			return errors.Join(err, l.syncMarker.Sync())
		})
	}
}

// checkSyncedRecords returns the size through which the log is known to be synced, and fails if sizeBytes is less.
// It takes the batch as disclosed unless the marker has TracksDisclosure.
func (l *outboxLog) checkSyncedRecords() (syncedBytes int64, err error) {
	lines := newLineScanner(io.NewSectionReader(l.syncMarker, 0, maxSyncMarkerBytes))
	lines.Scan()
	marker, _, _ := decodeRecord(lines.Bytes())
	// A compaction raises the header's sequence, and changes every offset.
	if marker.Sequence == l.headerSequence {
		syncedBytes = marker.SyncedBytes
	}
	if marker.Sequence > l.headerSequence || syncedBytes > l.sizeBytes {
		return 0, fmt.Errorf("%s: the synced record at offset %d is damaged or missing; to accept a loss of entries after sequence %d, delete %s", l.path, l.sizeBytes, l.lastSequence, outboxSyncMarkerName)
	}
	if l.isDisclosureUnknown = l.batch.IsUndisclosed && !marker.TracksDisclosure; l.isDisclosureUnknown {
		l.batch.IsUndisclosed = false
	}
	return syncedBytes, lines.Err()
}
