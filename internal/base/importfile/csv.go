package importfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

func readCSVRows(text io.Reader, sample []byte, options Options, handleRow func(Row) error) error {
	if !bytes.Contains(sample, []byte("\n")) && bytes.Contains(sample, []byte("\r")) {
		text, sample = carriageReturnReader{text}, bytes.ReplaceAll(sample, []byte("\r"), []byte("\n"))
	}
	layout, err := findLayout(sample, options)
	if err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, text, int64(layout.skippedBytes)); err != nil {
		return err
	}
	limiter := &rowLimiter{source: text}
	reader := newCSVReader(bufio.NewReaderSize(limiter, sampleBytes), layout.separator)
	reader.ReuseRecord = true
	var table *csvTable
	if options.Columns != nil {
		if table, err = newCSVTable(options.Columns, options); err != nil {
			return fmt.Errorf("--columns: %w", err)
		}
	}
	for line := layout.skippedLines; ; {
		limiter.startRow()
		cells, err := reader.Read()
		if parseErr, isSyntax := errors.AsType[*csv.ParseError](err); isSyntax {
			return newLineError(layout.skippedLines+parseErr.StartLine, parseErr.Err)
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("after line %d: %w", line, err)
		}
		line, _ = reader.FieldPos(0)
		line += layout.skippedLines

		var row Row
		switch {
		case !hasContent(cells):
		case slices.ContainsFunc(cells, func(cell string) bool { return strings.ContainsRune(cell, utf8.RuneError) }):
			err = errInvalidText
		case table == nil:
			table, err = newCSVTable(cells, options)
		default:
			row, err = table.convertCells(cells)
		}
		if err != nil {
			return newLineError(line, err)
		}
		if row.Line = line; row.Key != "" {
			if err := handleRow(row); err != nil {
				return err
			}
		}
	}
}

func newCSVReader(text io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma, reader.FieldsPerRecord = separator, -1
	return reader
}

func hasContent(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return trimCell(cell) != "" })
}

// carriageReturnReader reads a file whose lines end with CR alone.
type carriageReturnReader struct{ source io.Reader }

func (r carriageReturnReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.source.Read(buffer)
	copy(buffer, strings.ReplaceAll(string(buffer[:readBytes]), "\r", "\n"))
	return readBytes, err
}
