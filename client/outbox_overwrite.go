package client

import (
	"bytes"
	"errors"
	"io"
)

// A full copy-on-write file system can refuse to create or rename a file, but still truncates one. A log without pending entries
// is then overwritten in place. Its new content is first staged in the sync marker's file, at the offset maxSyncMarkerBytes.
//
// Invariant: staged content replaces the log only while the marker has its header's sequence and its size.

// stageContent reports whether the marker may now describe content. Otherwise the log remains valid.
func (l *outboxLog) stageContent(content []byte) bool {
	record := outboxRecord{Type: recordSync, Sequence: l.acknowledgedSequence, SyncedBytes: int64(len(content))}
	line, err := record.appendLine(nil)
	if err == nil {
		_, err = l.writeAt(l.syncMarker, content, maxSyncMarkerBytes)
	}
	if err != nil || l.syncMarker.Sync() != nil {
		return false
	}
	writtenBytes, _ := l.writeAt(l.syncMarker, line, 0) // recoverFile accepts a partial line too.
	return writtenBytes > 0
}

// applyStagedContent completes an overwrite, if there is one. It can be repeated after an error or a crash.
func (l *outboxLog) applyStagedContent() error {
	stored, err := io.ReadAll(io.NewSectionReader(l.syncMarker, 0, maxRecordBytes))
	if err != nil || len(stored) <= maxSyncMarkerBytes {
		return err
	}
	if content := selectStagedContent(stored); content != nil {
		// A log that starts with content may have later entries.
		prefix, err := io.ReadAll(io.NewSectionReader(l.file, 0, int64(len(content))))
		if err == nil {
			_, err = l.writeAt(l.syncMarker, stored, 0) // After a failed sync it is only in the cache.
		}
		if err = errors.Join(err, l.syncMarker.Sync()); err == nil && !bytes.Equal(prefix, content) {
			err = errors.Join(l.file.Truncate(0), l.file.Sync())
		}
		if err == nil {
			_, err = l.writeAt(l.file, content, 0)
		}
		if err = errors.Join(err, l.file.Sync()); err != nil {
			return err
		}
	}
	_ = l.syncMarker.Truncate(maxSyncMarkerBytes) // Content that remains changes nothing.
	return nil
}

// selectStagedContent returns nil unless the first line of stored describes intact staged content.
func selectStagedContent(stored []byte) []byte {
	marker, _, _ := decodeRecord(stored[:bytes.IndexByte(stored, '\n')+1])
	var content []byte
	for line := range bytes.Lines(stored[maxSyncMarkerBytes:]) {
		record, isIntact, err := decodeRecord(line)
		if !isIntact || err != nil || content == nil && record.Sequence != marker.Sequence {
			break
		}
		if content = append(content, line...); int64(len(content)) == marker.SyncedBytes {
			return content
		}
	}
	return nil
}
