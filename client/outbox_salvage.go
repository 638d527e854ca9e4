package client

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
)

// recordStart follows the checksum of a record, and occurs nowhere else.
const recordStart = ` {"type":"`

// isLossAccepted reports whether the operator has deleted the sync marker, which opening creates empty.
func (l *outboxLog) isLossAccepted() bool {
	info, err := l.syncMarker.Stat()
	return err == nil && info.Size() == 0
}

// salvageFile replaces a log that is damaged at sizeBytes with what its intact records show, if that loss is accepted.
// A lost pending entry keeps its sequence, and has no transaction.
func (l *outboxLog) salvageFile() error {
	if !l.isLossAccepted() {
		return fmt.Errorf("%s: the synced record at offset %d is damaged; to continue with the intact records, delete %s", l.path, l.sizeBytes, outboxSyncMarkerName)
	}
	intact, references, err := l.replayIntactRecords()
	if err != nil {
		return err
	}
	if l.sizeBytes == 0 {
		// Without the header, an entry before the first intact one cannot be told from a compacted one.
		l.acknowledgedSequence = l.lastSequence
		for sequence, entry := range intact {
			if entry.Type == recordEntry {
				l.acknowledgedSequence = min(l.acknowledgedSequence, sequence-1)
			}
		}
	}
	for _, sequence := range slices.Sorted(maps.Keys(references)) {
		if sequence <= l.acknowledgedSequence {
			l.acknowledgedReference = references[sequence]
		}
	}
	var entries []outboxRecord
	identity := l.lastIdentity
	for sequence := l.acknowledgedSequence + 1; sequence <= l.lastSequence; sequence++ {
		entry := intact[sequence]
		if entry.Type != recordEntry {
			// The request number only identifies the result.
			identity = entryIdentity{RequestNumber: generateRequestNumber(identity.RequestNumber, true)}
			entry = outboxRecord{Type: recordEntry, Sequence: sequence, Reference: entry.Reference, Identity: identity}
		}
		entries = append(entries, entry)
	}
	return l.rewriteFile(entries)
}

// replayIntactRecords sets the state that the intact records imply, and returns the pending entries among them by sequence.
// A lost entry whose reference is the newest one appears with only that field. references has the known ones by sequence.
func (l *outboxLog) replayIntactRecords() (entries map[uint64]outboxRecord, references map[uint64]string, err error) {
	entries, references = map[uint64]outboxRecord{}, map[uint64]string{}
	referenceSequence := l.headerSequence
	lines := newLineScanner(io.NewSectionReader(l.file, 0, math.MaxInt64))
	for lines.Scan() {
		// A damaged line end joins a record to the previous one.
		start := max(bytes.LastIndex(lines.Bytes(), []byte(recordStart))+1-checksumPrefixBytes, 0)
		record, isIntact, err := decodeRecord(lines.Bytes()[start:])
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", l.path, err)
		} else if !isIntact {
			continue
		}
		l.lastSequence = max(l.lastSequence, record.Sequence, record.LastSequence)
		sequence := max(record.Sequence, record.LastSequence)
		if record.Reference != "" || record.setsReference() {
			references[sequence] = record.Reference
		}
		if record.Reference != "" && sequence > referenceSequence || record.Transaction != nil {
			l.lastReference, referenceSequence = record.Reference, sequence
		}
		switch record.Type {
		case recordEntry:
			l.lastIdentity = record.Identity
			if record.Sequence > l.acknowledgedSequence {
				entries[record.Sequence] = record
			}
		case recordBatch:
			l.batch, l.acknowledgedSequence = record, max(l.acknowledgedSequence, record.Sequence-1)
		case recordAbandonment:
			l.abandonedSequence, l.acknowledgedSequence = record.Sequence, max(l.acknowledgedSequence, record.Sequence-1)
		case recordAcknowledgement:
			l.acknowledgedSequence = max(l.acknowledgedSequence, record.Sequence)
			delete(entries, record.Sequence)
		}
	}
	if _, isIntact := entries[referenceSequence]; !isIntact && referenceSequence > l.acknowledgedSequence {
		entries[referenceSequence] = outboxRecord{Reference: l.lastReference}
	}
	maps.DeleteFunc(entries, func(sequence uint64, _ outboxRecord) bool { return sequence <= l.acknowledgedSequence })
	return entries, references, lines.Err()
}
