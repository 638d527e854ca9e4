// Package importfile reads the rows of CSV and JSON files for an import.
//
// Invariant: a row is read as the file states it, or not at all. Whatever has
// two readings is an error that names the line and the option that decides it.
package importfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxRowBytes admits a 4 MiB transaction in which every byte is escaped.
	maxRowBytes = 32 << 20
	// sampleBytes at the start of a file decide its format and hold its header.
	sampleBytes = 256 << 10
)

var (
	errRowTooLarge = fmt.Errorf("the row exceeds %d bytes", maxRowBytes)
	errInvalidText = errors.New("the text is not valid in its encoding; name the encoding, for example with --encoding windows-1252")
)

// Format is the syntax of a file.
type Format string

// The formats. The zero value selects JSON if the file starts with { or [, and otherwise CSV.
const (
	FormatCSV  Format = "csv"
	FormatJSON Format = "json"
)

// Options maps a file's columns, or the fields of its JSON objects, to writes.
// By default a row has the columns key and one of value, value_base64 and delete.
type Options struct {
	Format Format
	// Encoding applies to a file without a byte order mark. The default is UTF-8.
	Encoding encoding.Encoding
	// Columns names the columns of a CSV file that has no header.
	Columns []string
	// Separator is a comma, a semicolon, a tab or |. By default it is the only one that fits the file.
	Separator rune
	// HeaderLine is the line of a CSV file's header, from 1. By default it is the only one that fits the file.
	HeaderLine int
	// AcceptedKeys are keys of rows, although they equal the key column's name or suggest a row of totals.
	AcceptedKeys []string
	// KeyColumn defaults to "key". Column names match in any case.
	KeyColumn string
	// ValueColumn selects the value; the other columns are then ignored.
	ValueColumn string
	// RowAsJSON stores the whole row as a JSON object.
	RowAsJSON bool
	// TrimSpace removes the white space around each cell.
	TrimSpace bool
	// OnSkippedLine, unless nil, receives each line above a CSV header that is skipped as a title or comment.
	OnSkippedLine func(line int, text string)

	// isTranscoded is set if a decoder converts the file to UTF-8.
	isTranscoded bool
}

// isInvalidText includes U+FFFD from a decoder, which writes it for what it cannot read and reports nothing.
func (o Options) isInvalidText(text string) bool {
	return !utf8.ValidString(text) || (o.isTranscoded && strings.ContainsRune(text, utf8.RuneError))
}

// Row is one write or, if Transaction is set, a transaction in the JSON form of the HTTP API.
type Row struct {
	Line        int
	Key         string
	Value       []byte
	Delete      bool
	Transaction []byte
}

// Validate refuses options that contradict each other.
func (o Options) Validate() error {
	switch {
	case o.Format != "" && o.Format != FormatCSV && o.Format != FormatJSON:
		return fmt.Errorf("--format is %q, expected %s or %s", o.Format, FormatCSV, FormatJSON)
	case o.ValueColumn != "" && o.RowAsJSON:
		return errors.New("--value-column and --row-as-json exclude each other")
	case o.Separator != 0 && !strings.ContainsRune(separators, o.Separator):
		return fmt.Errorf("--separator is %q, expected a comma, a semicolon, | or tab", o.Separator)
	case o.HeaderLine < 0:
		return fmt.Errorf("--header-line is %d, expected a line number from 1", o.HeaderLine)
	case o.HeaderLine != 0 && o.Columns != nil:
		return errors.New("--header-line and --columns exclude each other")
	}
	return nil
}

// ReadRows yields the rows of input, and ends after the first error. A row's
// byte slices are valid until the next row.
func ReadRows(input io.Reader, options Options) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		errStopped := errors.New("the consumer stopped")
		isEmpty := true
		err := readRows(input, options, func(row Row) error {
			isEmpty = false
			if !yield(row, nil) {
				return errStopped
			}
			return nil
		})
		if err == nil && isEmpty {
			err = errors.New("the input holds no rows")
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(Row{}, err)
		}
	}
}

func readRows(input io.Reader, options Options, handleRow func(Row) error) error {
	if err := options.Validate(); err != nil {
		return err
	}
	var decoder transform.Transformer = transform.Nop
	if options.Encoding != nil {
		decoder = options.Encoding.NewDecoder()
	}
	raw := bufio.NewReader(input)
	start, err := raw.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	options.isTranscoded = options.Encoding != nil || string(start) == "\xff\xfe" || string(start) == "\xfe\xff"
	text := bufio.NewReaderSize(transform.NewReader(raw, unicode.BOMOverride(decoder)), sampleBytes)
	sample, err := text.Peek(sampleBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	content := bytes.TrimSpace(sample)
	switch {
	case len(content) == 0 && err != nil:
		return nil
	case bytes.HasPrefix(content, []byte("PK\x03\x04")):
		return errors.New("the file is a zip archive or a spreadsheet workbook; save it as CSV")
	case options.Format == FormatJSON, options.Format == "" && bytes.IndexAny(content, "{[") == 0:
		if options.Columns != nil || options.Separator != 0 || options.HeaderLine != 0 || options.AcceptedKeys != nil {
			return errors.New("each of --columns, --separator, --header-line and --accept-key applies to CSV, but the file is read as JSON")
		}
		return readJSONRows(text, bytes.HasPrefix(content, []byte("[")), options, handleRow)
	default:
		return readCSVRows(text, sample, options, handleRow)
	}
}

// rowLimiter fails once more than maxRowBytes are read between two calls of startRow.
type rowLimiter struct {
	source    io.Reader
	readBytes int
}

func (l *rowLimiter) startRow() { l.readBytes = 0 }

func (l *rowLimiter) Read(buffer []byte) (int, error) {
	if l.readBytes > maxRowBytes {
		return 0, errRowTooLarge
	}
	readBytes, err := l.source.Read(buffer)
	l.readBytes += readBytes
	return readBytes, err
}

func newLineError(line int, err error) error {
	return fmt.Errorf("line %d: %w", line, err)
}
