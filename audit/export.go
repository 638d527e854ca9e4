package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

// exportBatchBytes is the amount of frames that one goroutine encodes at a time.
const exportBatchBytes = 256 << 10

// Format is an output format of Export.
type Format string

// The output formats.
const (
	// FormatJSONLines is one JSON object per transaction.
	FormatJSONLines Format = "jsonl"
	// FormatCSV is one row per write, with no cell that a spreadsheet evaluates.
	FormatCSV Format = "csv"
)

// ExportOptions selects the transactions to export and their format.
type ExportOptions struct {
	Range
	// Prefix selects the transactions that write a key with this prefix. They
	// are exported with all their writes.
	Prefix string
	// Format defaults to FormatJSONLines.
	Format Format
}

// frameSpan is the bytes of a chunk from one selected frame through another.
type frameSpan struct {
	start     Location
	endOffset int64
}

type exportBatch struct {
	frames []byte
	text   []byte
}

// Export writes the selected transactions to output in ledger order. After a
// failed check, output holds every selected transaction before the failure.
//
// Each chunk is read twice: to check it, and to encode the selected spans. Both
// passes use all cores, and no chunk's text is held while earlier ones are written.
func (s Source) Export(ctx context.Context, options ExportOptions, output io.Writer) error {
	appendTransaction := AppendTransactionJSON
	switch options.Format {
	case "", FormatJSONLines:
	case FormatCSV:
		appendTransaction = appendTransactionCSV
		if _, err := io.WriteString(output, csvHeader); err != nil {
			return fmt.Errorf("write export: %w", err)
		}
	default:
		return fmt.Errorf("export format is %q, expected %q or %q", options.Format, FormatJSONLines, FormatCSV)
	}
	files, genesis, err := listChunksWithoutTrust(s, options.Range)
	if err != nil {
		return err
	}
	selector := recordSelector{versions: options.Range, prefix: []byte(options.Prefix)}
	batchPool := sync.Pool{New: func() any { return new(exportBatch) }}
	return runPipeline(ctx,
		func(submit func(*exportBatch) error) error {
			return scanChunksInParallel(ctx, files, genesis, selector.findSpans, func(scan *chunkScan, spans []frameSpan) error {
				return readSpans(scan.handle.chunkFile, spans, &batchPool, submit)
			})
		},
		func(_ context.Context, batch *exportBatch) (*exportBatch, error) {
			return batch, batch.encodeFrames(selector, appendTransaction)
		},
		func(batch *exportBatch) error {
			if _, err := output.Write(batch.text); err != nil {
				return fmt.Errorf("write export: %w", err)
			}
			batch.text = batch.text[:0]
			batchPool.Put(batch)
			return nil
		})
}

type recordSelector struct {
	versions Range
	prefix   []byte
}

func (s recordSelector) matchesRecord(record *ledger.Record) bool {
	return record.Kind == ledger.KindTransaction && s.versions.containsVersion(record.ID.Version) && (len(s.prefix) == 0 ||
		slices.ContainsFunc(record.Writes, func(write ledger.Write) bool { return bytes.HasPrefix(write.Key, s.prefix) }))
}

// findSpans checks a chunk and returns spans that cover its selected frames. A
// span exceeds exportBatchBytes only if it is a single frame.
func (s recordSelector) findSpans(ctx context.Context, scan *chunkScan) (spans []frameSpan, err error) {
	err = scan.visitRecords(ctx, func(record *ledger.Record, frame []byte) error {
		if s.matchesRecord(record) {
			endOffset := scan.frameLocation.Offset + int64(len(frame))
			if last := len(spans) - 1; last >= 0 && endOffset-spans[last].start.Offset <= exportBatchBytes {
				spans[last].endOffset = endOffset
			} else {
				spans = append(spans, frameSpan{start: scan.frameLocation, endOffset: endOffset})
			}
		}
		if record.ID.Version == s.versions.To {
			return errRangeEnd
		}
		return nil
	})
	if errors.Is(err, errRangeEnd) {
		err = nil
	}
	return spans, err
}

// readSpans submits each span of file as one batch.
func readSpans(file chunkFile, spans []frameSpan, batchPool *sync.Pool, submit func(*exportBatch) error) error {
	handle, err := openChunk(file)
	if err != nil {
		return err
	}
	defer handle.closeFile()
	for _, span := range spans {
		batch, sizeBytes := batchPool.Get().(*exportBatch), int(span.endOffset-span.start.Offset)
		batch.frames = slices.Grow(batch.frames[:0], sizeBytes)[:sizeBytes]
		if _, err := io.ReadFull(handle.newReader(span.start.Offset), batch.frames); err != nil {
			return newCheckError(span.start, "read %d checked bytes again: %w", sizeBytes, err)
		}
		if err := submit(batch); err != nil {
			return err
		}
	}
	return nil
}

func (b *exportBatch) encodeFrames(selector recordSelector, appendTransaction func([]byte, *ledger.Record) []byte) error {
	var record ledger.Record
	for remainder := b.frames; len(remainder) > 0; {
		frame, next, err := ledger.CutFrame(remainder)
		if err == nil {
			err = record.DecodeBody(frame[ledger.FrameHeaderBytes:])
		}
		if err != nil {
			return fmt.Errorf("a chunk changed after it was checked: %w", err)
		}
		if selector.matchesRecord(&record) {
			b.text = appendTransaction(b.text, &record)
		}
		remainder = next
	}
	return nil
}
