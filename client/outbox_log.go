package client

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	outboxLogName = "outbox.log"
	// minCompactedBytes of acknowledged records make a log worth rewriting.
	minCompactedBytes = 1 << 20
)

// outboxLog is the append-only file of an outbox. Its memory does not grow with the backlog. It is not safe for concurrent use.
type outboxLog struct {
	path       string
	directory  *os.File // locked
	file       *os.File
	syncMarker *os.File
	// writeAt writes to any file of the outbox. Tests replace it to simulate a full disk.
	writeAt func(file *os.File, content []byte, offset int64) (int, error)
	// failure is set once the content of the file is unknown, or after closeFiles.
	failure error

	sizeBytes, syncedBytes int64
	// No pending entry precedes pendingOffset.
	pendingOffset int64
	// acknowledgedReference is the newest reference before pendingOffset.
	acknowledgedReference string

	formatVersion                      int
	headerSequence                     uint64
	lastSequence, acknowledgedSequence uint64
	lastReference                      string
	lastIdentity                       entryIdentity
	// abandonedSequence is the newest abandoned entry, which is never sent again.
	abandonedSequence uint64
	// batch is the newest batch record, or zero.
	batch outboxRecord
	// isDisclosureUnknown is set while the newest batch record in the file has an IsUndisclosed that is not valid.
	isDisclosureUnknown bool
}

func openOutboxLog(directory string) (*outboxLog, error) {
	directory, err := filepath.Abs(directory)
	if err == nil {
		err = createDirectory(directory)
	}
	l := &outboxLog{path: filepath.Join(directory, outboxLogName), writeAt: (*os.File).WriteAt}
	if err == nil {
		l.directory, err = os.Open(directory)
	}
	if err != nil {
		return nil, err
	}
	if err = lockFile(l.directory); err != nil {
		err = fmt.Errorf("lock the directory, which another outbox may have open: %w", err)
	} else {
		err = l.retryIfDiskFull(l.openFiles)
	}
	if err != nil {
		_ = l.closeFiles() // The first error is the cause.
		return nil, err
	}
	return l, nil
}

// openFiles can be repeated after an error.
func (l *outboxLog) openFiles() (err error) {
	l.failure = nil
	if l.syncMarker == nil {
		if l.syncMarker, err = os.OpenFile(filepath.Join(filepath.Dir(l.path), outboxSyncMarkerName), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	if err = setMarkerLock(l.syncMarker, true); err != nil {
		return fmt.Errorf("lock the directory, which another outbox has open: %w", err)
	}
	if err = l.recoverFile(); errors.Is(err, fs.ErrNotExist) {
		return l.createFile()
	}
	return err
}

// createFile starts an empty log, unless the sync marker shows that there was one.
func (l *outboxLog) createFile() error {
	if !l.isLossAccepted() {
		return fmt.Errorf("%s is missing, but %s shows that it existed; to discard its entries, delete that file too", l.path, outboxSyncMarkerName)
	}
	return l.rewriteFile(nil)
}

// recoverFile opens and replays the file, and truncates a tail that was never synced.
func (l *outboxLog) recoverFile() (err error) {
	_ = l.file.Close() // It is nil, unlinked, or from a failed attempt to open.
	if l.file, err = os.OpenFile(l.path, os.O_RDWR, 0); err != nil {
		return err
	}
	l.sizeBytes, l.pendingOffset = 0, 0
	lines := newLineScanner(l.file)
	offset := int64(0)
	for ; lines.Scan(); offset += int64(len(lines.Bytes())) {
		record, isIntact, err := decodeRecord(lines.Bytes())
		switch {
		case !isIntact || err != nil:
		case offset == l.sizeBytes:
			err = l.applyRecord(record)
			l.sizeBytes += int64(len(lines.Bytes()))
		case offset-record.UnsyncedBytes > l.sizeBytes || l.isLossAccepted():
			return l.salvageFile()
		}
		if err != nil {
			return fmt.Errorf("%s: record at offset %d: %w", l.path, offset, err)
		}
	}
	if err := lines.Err(); err != nil {
		return err
	}
	if l.sizeBytes == 0 {
		return l.salvageFile()
	}
	syncedBytes, err := l.checkSyncedRecords()
	if err != nil {
		return err
	}
	if err := l.file.Truncate(l.sizeBytes); err != nil {
		return err
	}
	// After a failed writeback the tail is only in clean pages of the cache, which no sync writes.
	if _, err := io.Copy(io.NewOffsetWriter(l.file, syncedBytes), io.NewSectionReader(l.file, syncedBytes, l.sizeBytes-syncedBytes)); err != nil {
		return err
	}
	// An earlier process may have crashed between its rename and the sync of the directory. The marker must not describe a log that can still vanish.
	if err := l.directory.Sync(); err != nil {
		return err
	}
	return l.syncFile()
}

func (l *outboxLog) applyRecord(record outboxRecord) error {
	switch {
	case l.sizeBytes == 0:
		if record.Type != recordHeader || record.FormatVersion < minOutboxFormatVersion || record.FormatVersion > outboxFormatVersion {
			return fmt.Errorf("type=%.32q format_version=%d, expected a header with format_version from %d to %d", record.Type, record.FormatVersion, minOutboxFormatVersion, outboxFormatVersion)
		}
		l.formatVersion, l.headerSequence = record.FormatVersion, record.Sequence
		l.lastSequence, l.acknowledgedSequence, l.lastReference, l.lastIdentity = record.Sequence, record.Sequence, record.Reference, record.Identity
	case record.Type == recordFormat && record.FormatVersion == outboxFormatVersion:
		l.formatVersion = record.FormatVersion
	case record.Type == recordEntry && record.Sequence == l.lastSequence+1:
		l.lastSequence, l.lastIdentity = record.Sequence, record.Identity
		if record.setsReference() {
			l.lastReference = record.Reference
		}
	case record.Type == recordBatch && record.Sequence <= l.acknowledgedSequence+1 && record.LastSequence <= l.lastSequence:
		l.batch = record
	case record.Type == recordAbandonment && record.Sequence == l.acknowledgedSequence+1 && record.Sequence <= l.lastSequence:
		l.abandonedSequence = record.Sequence
	case record.Type == recordAcknowledgement && record.Sequence == l.acknowledgedSequence+1 && record.Sequence <= l.lastSequence:
		l.acknowledgedSequence = record.Sequence
	case record.Type == recordAcknowledgement && record.Sequence <= l.acknowledgedSequence:
		// The Java client of release 0.3.0 repeats it after a flush inside a handler.
	default:
		return fmt.Errorf("type=%.32q sequence=%d cannot follow entry %d and acknowledgement %d", record.Type, record.Sequence, l.lastSequence, l.acknowledgedSequence)
	}
	return nil
}

// appendRecords does not sync.
func (l *outboxLog) appendRecords(records ...outboxRecord) error {
	return l.writeRecords(records, false)
}

func (l *outboxLog) appendDurably(records ...outboxRecord) error {
	return l.writeRecords(records, true)
}

// writeRecords tries again on a full disk, with the space of the reserve and of acknowledged records.
func (l *outboxLog) writeRecords(records []outboxRecord, isDurable bool) error {
	if err := l.writeRecordsOnce(records, isDurable); !isDiskFull(err) || l.failure != nil {
		return err
	}
	if _, err := l.readPendingEntries(0); err != nil {
		return err
	}
	return l.writeRecordsOnce(records, isDurable)
}

// writeRecordsOnce leaves the log unchanged after a failed write or sync. A full disk can cause either, and releases the reserve.
func (l *outboxLog) writeRecordsOnce(records []outboxRecord, isDurable bool) (err error) {
	if l.failure != nil {
		return l.failure
	}
	var lines []byte
	for _, record := range records {
		// The newest reference must survive the damage of an entry that is no longer pending.
		if record.Sequence == l.lastSequence {
			record.Reference = l.lastReference
		}
		record.UnsyncedBytes = l.sizeBytes - l.syncedBytes + int64(len(lines))
		if lines, err = record.appendLine(lines); err != nil {
			return err
		}
	}
	if len(records) > 0 && records[len(records)-1].Type == recordEntry {
		pendingCount := int64(l.lastSequence-l.acknowledgedSequence) + int64(len(records))
		if err := l.releaseIfDiskFull(l.allocateReserve(pendingCount, int64(len(lines)))); err != nil {
			return err
		}
	}
	if _, err := l.writeAt(l.file, lines, l.sizeBytes); l.releaseIfDiskFull(err) != nil {
		return errors.Join(err, l.recordFailure(l.file.Truncate(l.sizeBytes)), l.syncFile())
	}
	l.sizeBytes += int64(len(lines))
	if len(records) > 0 && records[0].Type == recordBatch {
		l.isDisclosureUnknown = false
	}
	if isDurable && l.releaseIfDiskFull(l.syncFile()) != nil {
		return errors.Join(l.failure, l.file.Truncate(l.sizeBytes-int64(len(lines))), l.file.Sync())
	}
	for _, record := range records {
		if err := l.applyRecord(record); err != nil {
			return l.recordFailure(err)
		}
	}
	return nil
}

func (l *outboxLog) syncFile() error {
	if err := l.recordFailure(l.file.Sync()); err != nil {
		return err
	}
	l.syncedBytes = l.sizeBytes
	l.writeSyncMarker()
	return nil
}

// recordFailure makes err, unless it is nil, the result of every later operation.
func (l *outboxLog) recordFailure(err error) error {
	if err != nil {
		l.failure = fmt.Errorf("the outbox must be opened again: %w", err)
	}
	return l.failure
}

// readPendingEntries returns the oldest entries without an acknowledgement, as many as fit one batch.
// If those are all, and at least thresholdBytes precede them, it also drops the acknowledged ones from the file.
func (l *outboxLog) readPendingEntries(thresholdBytes int64) (entries []outboxRecord, err error) {
	if l.failure != nil {
		return nil, l.failure
	}
	pendingCount, contentBytes := int(l.lastSequence-l.acknowledgedSequence), 0
	if pendingCount == 0 {
		l.pendingOffset, l.acknowledgedReference = l.sizeBytes, l.lastReference
	}
	lines := newLineScanner(io.NewSectionReader(l.file, l.pendingOffset, l.sizeBytes-l.pendingOffset))
	for len(entries) < min(pendingCount, maxOutboxBatchEntries) && contentBytes < maxBatchBytes {
		lines.Scan()
		record, isIntact, err := decodeRecord(lines.Bytes())
		if !isIntact || err != nil {
			return nil, errors.Join(fmt.Errorf("%s: a record after offset %d is damaged", l.path, l.pendingOffset), err, lines.Err())
		}
		if record.Type == recordEntry && record.Sequence > l.acknowledgedSequence {
			entries, contentBytes = append(entries, record), contentBytes+len(lines.Bytes())
		} else if len(entries) == 0 {
			l.pendingOffset += int64(len(lines.Bytes()))
			if record.setsReference() {
				l.acknowledgedReference = record.Reference
			}
		}
	}
	// The sync marker relies on a higher sequence in each new header.
	if len(entries) == pendingCount && l.acknowledgedSequence > l.headerSequence && l.pendingOffset >= thresholdBytes {
		err = l.compactFile(entries)
		// A thresholdBytes of 0 means that a write needs the space. Without the reserve, the entries can still be sent.
		if err == nil && pendingCount > 0 && thresholdBytes > 0 {
			_ = l.releaseIfDiskFull(l.allocateReserve(int64(pendingCount), 0))
		}
	}
	return entries, err
}

// compactFile ignores a failure that precedes the rename, such as a full disk, because the log is then unchanged.
func (l *outboxLog) compactFile(entries []outboxRecord) error {
	l.releaseReserve()
	previous, err := l.file.Stat()
	if err == nil {
		err = l.rewriteFile(entries)
	}
	if current, statErr := os.Stat(l.path); statErr == nil && os.SameFile(previous, current) {
		return nil
	}
	return l.recordFailure(err)
}

// rewriteFile replaces the file with one that has the state and the pending entries.
// The header has no reference of a pending entry, since the status must not name one that is lost without a result.
func (l *outboxLog) rewriteFile(entries []outboxRecord) (err error) {
	records := append([]outboxRecord{{Type: recordHeader, FormatVersion: outboxFormatVersion, Sequence: l.acknowledgedSequence, Reference: l.acknowledgedReference, Identity: l.lastIdentity}}, entries...)
	if l.batch.Type == recordBatch {
		records = append(records, l.batch)
	}
	if l.abandonedSequence > l.acknowledgedSequence {
		records = append(records, outboxRecord{Type: recordAbandonment, Sequence: l.abandonedSequence, Reference: entries[0].Reference})
	}
	var content []byte
	for _, record := range records {
		record.UnsyncedBytes = 0
		if content, err = record.appendLine(content); err != nil {
			return err
		}
	}
	if err := replaceFile(l.path, l.path+".tmp", content, 0o600); err != nil {
		return err
	}
	return l.recoverFile()
}

func (l *outboxLog) closeFiles() (err error) {
	if errors.Is(l.failure, ErrClosed) {
		return nil
	}
	if l.file != nil {
		err = errors.Join(l.file.Sync(), l.file.Close())
	}
	if l.syncMarker != nil {
		err = errors.Join(err, setMarkerLock(l.syncMarker, false), l.syncMarker.Close())
	}
	l.failure = newError(ErrClosed, "the outbox is closed")
	return errors.Join(err, unlockFile(l.directory), l.directory.Close())
}
