package audit

import (
	"bytes"
	"context"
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

type exportBatch struct {
	frames []byte
	text   []byte
}

// Export writes the selected transactions to output in ledger order. After a
// failed check, output holds every selected transaction before the failure.
func Export(ctx context.Context, directory string, options ExportOptions, output io.Writer) error {
	appendTransaction := appendTransactionJSON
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
	batchPool := sync.Pool{New: func() any { return new(exportBatch) }}
	return runPipeline(ctx,
		func(submit func(*exportBatch) error) error {
			batch, prefix := batchPool.Get().(*exportBatch), []byte(options.Prefix)
			readErr := readRange(ctx, directory, options.Range, func(record *ledger.Record, frame []byte, _ Location) error {
				if !matchesPrefix(record, prefix) {
					return nil
				}
				if batch.frames = append(batch.frames, frame...); len(batch.frames) < exportBatchBytes {
					return nil
				}
				fullBatch := batch
				batch = batchPool.Get().(*exportBatch)
				return submit(fullBatch)
			})
			if err := submit(batch); err != nil {
				return err
			}
			return readErr
		},
		func(_ context.Context, batch *exportBatch) (*exportBatch, error) {
			return batch, batch.encodeFrames(appendTransaction)
		},
		func(batch *exportBatch) error {
			if _, err := output.Write(batch.text); err != nil {
				return fmt.Errorf("write export: %w", err)
			}
			batch.frames, batch.text = batch.frames[:0], batch.text[:0]
			batchPool.Put(batch)
			return nil
		})
}

func matchesPrefix(record *ledger.Record, prefix []byte) bool {
	return record.Kind == ledger.KindTransaction && (len(prefix) == 0 ||
		slices.ContainsFunc(record.Writes, func(write ledger.Write) bool { return bytes.HasPrefix(write.Key, prefix) }))
}

func (b *exportBatch) encodeFrames(appendTransaction func([]byte, *ledger.Record) []byte) error {
	var record ledger.Record
	for remainder := b.frames; len(remainder) > 0; {
		frameBytes, err := ledger.GetFrameSize(remainder)
		if err != nil {
			return err
		}
		if err := record.DecodeBody(remainder[ledger.FrameHeaderBytes:frameBytes]); err != nil {
			return err
		}
		b.text, remainder = appendTransaction(b.text, &record), remainder[frameBytes:]
	}
	return nil
}
