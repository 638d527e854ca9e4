package audit

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// maxSpanBytes is exceeded only by a span of one frame.
const maxSpanBytes = 256 << 10

var errChunkChanged = errors.New("the chunk changed after it was checked")

// recordSelector selects the records in versions that match. A nil matches selects all of them.
type recordSelector struct {
	versions Range
	matches  func(*ledger.Record) bool
	// needsSignedEnd is set if the absence of a match is a result, which needs a signature of versions.To.
	needsSignedEnd bool
	// start, unless its version is 0, is the root that the ledger must have directly before versions.
	start ledger.Checkpoint
	// needsEndRoot requests the fields end and keptCheckpoint of the Coverage.
	needsEndRoot bool
}

func (s recordSelector) selectsRecord(record *ledger.Record) bool {
	return s.versions.containsVersion(record.ID.Version) && (s.matches == nil || s.matches(record))
}

// frameSpan is the bytes of a chunk from one selected frame through another.
// Spans wait for a signature in place of the frames, which are read again.
type frameSpan struct {
	start       Location
	endOffset   int64
	lastVersion ledger.Version
	// hash covers the selected frames, so that a source cannot supply other bytes the second time.
	hash hash.Hash
}

// appendFrameToSpans extends the last span, or starts one.
func appendFrameToSpans(spans []frameSpan, location Location, frame []byte) []frameSpan {
	endOffset := location.Offset + int64(len(frame))
	if len(spans) == 0 || endOffset-spans[len(spans)-1].start.Offset > maxSpanBytes {
		spans = append(spans, frameSpan{start: location, hash: sha256.New()})
	}
	span := &spans[len(spans)-1]
	span.endOffset, span.lastVersion = endOffset, location.Version
	span.hash.Write(frame)
	return spans
}

// recordBatch is the content of a span.
type recordBatch struct {
	start        Location
	frames       []byte
	selector     recordSelector
	expectedHash []byte
	// released is the part of the selected records that may be visited.
	released Range
}

func (s *frameSpan) readBatch(handle *chunkHandle, selector recordSelector, released Range) (*recordBatch, error) {
	batch := &recordBatch{start: s.start, frames: make([]byte, s.endOffset-s.start.Offset), selector: selector, expectedHash: s.hash.Sum(nil), released: released}
	if _, err := io.ReadFull(handle.newReader(s.start.Offset), batch.frames); err != nil {
		return nil, newCheckError(s.start, "read %d checked bytes again: %w", len(batch.frames), err)
	}
	return batch, nil
}

// visitRecords visits nothing unless the frames are those that were checked.
func (b *recordBatch) visitRecords(visit func(*ledger.Record, Location) error) error {
	actual := sha256.New()
	if err := b.visitSelectedFrames(func(_ *ledger.Record, frame []byte, _ Location) error {
		actual.Write(frame)
		return nil
	}); err != nil || !bytes.Equal(actual.Sum(nil), b.expectedHash) {
		return &CheckError{Location: b.start, Err: errChunkChanged}
	}
	return b.visitSelectedFrames(func(record *ledger.Record, _ []byte, location Location) error {
		if !b.released.containsVersion(record.ID.Version) {
			return nil
		}
		return visit(record, location)
	})
}

func (b *recordBatch) visitSelectedFrames(visit func(*ledger.Record, []byte, Location) error) error {
	var record ledger.Record
	for remainder, location := b.frames, b.start; len(remainder) > 0; location.Version++ {
		frame, next, err := ledger.CutFrame(remainder)
		if err == nil {
			err = record.DecodeBody(frame[ledger.FrameHeaderBytes:])
		}
		if err == nil && b.selector.selectsRecord(&record) {
			err = visit(&record, frame, location)
		}
		if err != nil {
			return err
		}
		remainder, location.Offset = next, location.Offset+int64(len(frame))
	}
	return nil
}
