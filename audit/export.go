package audit

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/pipeline"
	"hubbard.example/ledgerkv/ledger"
)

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
	// FromTime, unless zero, excludes the transactions with an earlier time. Records that are appended
	// after FindFirstVersion may have one.
	FromTime time.Time
	// Prefix selects the transactions that write a key with this prefix. They
	// are exported with all their writes.
	Prefix string
	// Format defaults to FormatJSONLines.
	Format Format
}

// Export writes the selected transactions that a signature covers to output, in ledger
// order. After a failed check, output holds signed transactions before the failure.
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
	prefix, excludedTime := []byte(options.Prefix), getTimestampBefore(options.FromTime)
	selector := recordSelector{versions: options.Range, needsWholeRange: true, matches: func(record *ledger.Record) bool {
		return record.Kind == ledger.KindTransaction && (options.FromTime.IsZero() || record.Time > excludedTime) &&
			slices.ContainsFunc(record.Writes, func(write ledger.Write) bool { return bytes.HasPrefix(write.Key, prefix) })
	}}
	textPool := sync.Pool{New: func() any { return new([]byte) }}
	return pipeline.Run(ctx,
		func(submit func(*recordBatch) error) error {
			_, err := s.readSignedBatches(ctx, selector, submit)
			return err
		},
		func(_ context.Context, batch *recordBatch) (*[]byte, error) {
			text := textPool.Get().(*[]byte)
			return text, batch.visitRecords(func(record *ledger.Record, _ Location) error {
				*text = appendTransaction(*text, record)
				return nil
			})
		},
		func(text *[]byte) error {
			if _, err := output.Write(*text); err != nil {
				return fmt.Errorf("write export: %w", err)
			}
			*text = (*text)[:0]
			textPool.Put(text)
			return nil
		})
}
