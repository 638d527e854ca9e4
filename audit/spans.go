package audit

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"slices"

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
	// needsWholeRange fails a read whose versions go beyond the source, or whose versions.To follows omitted records.
	needsWholeRange bool
	// start, unless its version is 0, is the root that the ledger must have directly before versions.
	start ledger.Checkpoint
	// needsEndRoot requests the fields end and keptCheckpoint of the Coverage.
	needsEndRoot bool
	// needsEarlyRead, if set, selects the records whose batches are submitted with their frames.
	// The receiver reads the frames of the other batches, which it can do on several cores and connections.
	needsEarlyRead func(*ledger.Record) bool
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
	// needsEarlyRead is set if the selector's function of that name accepts one of the records.
	needsEarlyRead bool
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
	file      chunkFile
	start     Location
	sizeBytes int
	// frames is nil until readFrames.
	frames       []byte
	selector     recordSelector
	expectedHash []byte
	// released is the part of the selected records that may be visited.
	released Range
}

func (s *frameSpan) newBatch(file chunkFile, selector recordSelector, released Range) *recordBatch {
	return &recordBatch{file: file, start: s.start, sizeBytes: int(s.endOffset - s.start.Offset), selector: selector, expectedHash: s.hash.Sum(nil), released: released}
}

// batchReader reads the frames of batches, and keeps the chunk of the last one open until closeChunk.
type batchReader struct {
	file   chunkFile
	handle *chunkHandle
}

// readFrames sets batch.frames, to a part of buffer if that has the capacity.
func (r *batchReader) readFrames(batch *recordBatch, buffer []byte) (err error) {
	if r.handle == nil || r.file.name != batch.file.name {
		r.closeChunk()
		if r.handle, err = openChunk(batch.file); err != nil {
			return err
		}
		r.file = batch.file
	}
	batch.frames = slices.Grow(buffer[:0], batch.sizeBytes)[:batch.sizeBytes]
	if _, err := io.ReadFull(r.handle.newReader(batch.start.Offset), batch.frames); err != nil {
		return newCheckError(batch.start, "read %d checked bytes again: %w", batch.sizeBytes, err)
	}
	return nil
}

func (r *batchReader) closeChunk() {
	if r.handle != nil {
		r.handle.closeFile()
		r.handle = nil
	}
}

// hashSelectedFrames repeats the hash of the span. Without a filter, that covers all of its bytes.
func (b *recordBatch) hashSelectedFrames() (_ []byte, err error) {
	actual := sha256.New()
	if b.selector.matches == nil {
		actual.Write(b.frames)
	} else {
		err = b.visitSelectedFrames(func(_ *ledger.Record, frame []byte, _ Location) error {
			actual.Write(frame)
			return nil
		})
	}
	return actual.Sum(nil), err
}

// visitRecords visits nothing unless the frames are those that were checked.
func (b *recordBatch) visitRecords(visit func(*ledger.Record, Location) error) error {
	if actual, err := b.hashSelectedFrames(); err != nil || !bytes.Equal(actual, b.expectedHash) {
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
