package importfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// rowConverter converts the lines below one header. A Row with Line 0 is no row.
type rowConverter interface {
	// addCells returns the row that this line completes.
	addCells(line int, cells []string) (Row, error)
	// takeLastRow returns the row that the end of the file completes.
	takeLastRow() (Row, error)
}

func newRowConverter(line int, header []string, options Options) (rowConverter, error) {
	if isExportHeader(header) {
		return newExportTable(header, options)
	}
	return newCSVTable(line, header, options)
}

func readCSVRows(text io.Reader, sample []byte, options Options, handleRow func(Row) error) error {
	layout, err := findLayout(replaceLoneCarriageReturns(sample), options)
	if err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, text, int64(layout.skippedBytes)); err != nil {
		return err
	}
	limiter := &rowLimiter{source: &lineEndReader{source: text}}
	reader := newCSVReader(bufio.NewReaderSize(limiter, sampleBytes), layout.separator, options)
	reader.ReuseRecord = true
	var table rowConverter
	if options.Columns != nil {
		if table, err = newRowConverter(0, options.Columns, options); err != nil {
			return fmt.Errorf("--columns: %w", err)
		}
	}
	for line := layout.skippedLines; ; {
		limiter.startRow()
		cells, err := reader.Read()
		if parseErr, isSyntax := errors.AsType[*csv.ParseError](err); isSyntax {
			if !options.TrimSpace {
				parseErr.Err = fmt.Errorf("%w; if white space surrounds a quoted cell, --trim-space removes it", parseErr.Err)
			}
			return newLineError(layout.skippedLines+parseErr.StartLine, parseErr.Err)
		} else if errors.Is(err, io.EOF) {
			return handleLastRow(table, handleRow)
		} else if err != nil {
			return fmt.Errorf("after line %d: %w", line, err)
		}
		line, _ = reader.FieldPos(0)
		line += layout.skippedLines

		for index, cell := range cells {
			cells[index] = strings.ReplaceAll(cell, quotedCarriageReturn, "\r")
		}
		var row Row
		switch {
		case !hasContent(cells):
		case slices.ContainsFunc(cells, options.isInvalidText):
			err = errInvalidText
		case table == nil:
			table, err = newRowConverter(line, cells, options)
		default:
			row, err = table.addCells(line, cells)
		}
		if err != nil {
			return newLineError(line, err)
		}
		if row.Line != 0 {
			if err := handleRow(row); err != nil {
				return err
			}
		}
	}
}

func handleLastRow(table rowConverter, handleRow func(Row) error) error {
	if table == nil {
		return nil
	}
	row, err := table.takeLastRow()
	if err != nil || row.Line == 0 {
		return err
	}
	return handleRow(row)
}

func newCSVReader(text io.Reader, separator rune, options Options) *csv.Reader {
	if options.TrimSpace {
		text = &paddingReader{source: text, separator: separator, previous: '\n'}
	}
	reader := csv.NewReader(text)
	reader.Comma, reader.FieldsPerRecord = separator, -1
	return reader
}

func hasContent(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return trimCell(cell) != "" })
}
