package importfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// separators is in order of preference, for a header that has a single column.
const separators = ",;\t|"

var totalLabels = []string{"total", "totals", "subtotal", "grand total", "sum"}

// csvLayout says where a file's table starts and how it is written.
type csvLayout struct {
	separator rune
	// skippedBytes hold the skippedLines above the table: titles, comments, a sep= line.
	skippedBytes, skippedLines int
}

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

// findLayout takes the first line that names the key column for the header, and
// the separator from it. With Options.Columns, the first row decides the separator.
func findLayout(sample []byte, options Options) (csvLayout, error) {
	var layout csvLayout
	var firstLine []byte
	for line := range bytes.Lines(sample) {
		if content := bytes.TrimSpace(line); len(content) > 0 && !bytes.HasPrefix(content, []byte("sep=")) {
			if firstLine == nil {
				firstLine = content
			}
			matches := findSeparators(line, options)
			if options.Columns != nil && len(matches) != 1 && len(options.Columns) > 1 {
				return layout, newLineError(layout.skippedLines+1, fmt.Errorf("%d of the separators %q give the %d cells that --columns names, expected 1", len(matches), separators, len(options.Columns)))
			}
			if len(matches) > 0 {
				layout.separator = matches[0]
				return layout, checkTitles(sample[:layout.skippedBytes], splitLine(line, layout.separator), layout.separator)
			}
		}
		layout.skippedBytes += len(line)
		layout.skippedLines++
	}
	return layout, fmt.Errorf("no line is a header with a column named %q; the file starts with %.80q. Select the key with --key-column, or name the columns of a file without a header with --columns",
		options.getKeyColumn(), firstLine)
}

// findSeparators returns the separators with which line is the start of the table.
func findSeparators(line []byte, options Options) (matches []rune) {
	for _, separator := range separators {
		cells := splitLine(line, separator)
		isHeader := slices.ContainsFunc(cells, func(cell string) bool { return isNamed(cell, options.getKeyColumn()) })
		if (options.Columns == nil && isHeader) || (options.Columns != nil && len(cells) == len(options.Columns)) {
			matches = append(matches, separator)
		}
	}
	return matches
}

// splitLine returns no cells for a line that does not parse.
func splitLine(line []byte, separator rune) []string {
	reader := newCSVReader(bytes.NewReader(line), separator)
	reader.LazyQuotes = true
	cells, _ := reader.Read()
	return cells
}

// checkTitles refuses a line above the header that could be a row. Sorting a
// file moves its header between the rows, and those above it would be lost.
func checkTitles(titles []byte, header []string, separator rune) error {
	countFilledCells := func(cells []string) int {
		return len(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return trimCell(cell) == "" }))
	}
	columnCount, lineNumber := countFilledCells(header), 0
	for line := range bytes.Lines(titles) {
		lineNumber++
		cells := splitLine(line, separator)
		isComment := bytes.HasPrefix(line, []byte("# ")) || bytes.HasPrefix(line, []byte("sep="))
		if !isComment && len(cells) >= columnCount && countFilledCells(cells) >= min(2, columnCount) {
			return newLineError(lineNumber, fmt.Errorf("%s is above the header but has the form of a row; move the header to the top or, if this is a title, remove it or start it with \"# \"", formatColumns(cells)))
		}
	}
	return nil
}

// csvTable converts the rows below one header.
type csvTable struct {
	mapping
	// columns ends with a named column; spreadsheets pad rows with empty cells.
	columns []string
	object  []byte
}

func newCSVTable(header []string, options Options) (*csvTable, error) {
	table := &csvTable{}
	names := map[string]bool{}
	for _, column := range header {
		name := trimCell(column)
		switch {
		case name != "" && column != name && column[0] == ' ' && !options.TrimSpace:
			return nil, fmt.Errorf("column %.40q starts with a space, so the values may too; --trim-space removes it", column)
		case name != "" && names[name] && options.RowAsJSON:
			return nil, fmt.Errorf("two columns are named %.40q", name)
		}
		names[name] = true
		table.columns = append(table.columns, name)
	}
	for len(table.columns) > 0 && table.columns[len(table.columns)-1] == "" {
		table.columns = table.columns[:len(table.columns)-1]
	}
	var err error
	table.mapping, err = newMapping(table.columns, options)
	return table, err
}

func (t *csvTable) convertCells(cells []string) (Row, error) {
	if len(cells) < len(t.columns) || hasContent(cells[len(t.columns):]) {
		return Row{}, fmt.Errorf("the row has %d cells, expected %d: %s", len(cells), len(t.columns), formatColumns(cells))
	}
	cells = cells[:len(t.columns)]
	if slices.EqualFunc(cells, t.columns, isNamed) {
		return Row{}, errors.New("the row repeats the header; remove it")
	}
	for index, column := range t.columns {
		if column == "" && t.options.ValueColumn == "" && trimCell(cells[index]) != "" {
			return Row{}, fmt.Errorf("column %d holds %.40q but has no name; name it, or select the value with --value-column", index+1, cells[index])
		}
	}
	row, err := t.mapping.convertCells(cells)
	if t.options.RowAsJSON {
		row.Value = t.encodeObject(cells)
	}
	return row, cmp.Or(err, checkKey(row.Key, cells))
}

// checkKey refuses what is more often a spreadsheet's artefact than a key: the ledger cannot forget it.
func checkKey(key string, cells []string) error {
	isTotal := slices.ContainsFunc(totalLabels, func(label string) bool { return strings.EqualFold(label, key) })
	switch {
	case trimCell(key) != key:
		return fmt.Errorf("key %.64q starts or ends with white space; --trim-space removes it", key)
	case strings.ContainsFunc(key, unicode.IsControl):
		return fmt.Errorf("key %.64q contains a control character; if that is intended, import the row from JSON", key)
	case isTotal && slices.Contains(cells, ""):
		return fmt.Errorf("key %q and an empty cell suggest a row of totals; remove it, or import it from JSON", key)
	}
	return nil
}

// encodeObject returns the named cells as JSON strings, in the file's order.
func (t *csvTable) encodeObject(cells []string) []byte {
	t.object = append(t.object[:0], '{')
	for index, column := range t.columns {
		cell := cells[index]
		if t.options.TrimSpace {
			cell = trimCell(cell)
		}
		if column != "" {
			// AppendQuote fails on invalid UTF-8 only.
			t.object, _ = jsontext.AppendQuote(t.object, column)
			t.object, _ = jsontext.AppendQuote(append(t.object, ':'), cell)
			t.object = append(t.object, ',')
		}
	}
	t.object[len(t.object)-1] = '}'
	return t.object
}

// carriageReturnReader reads a file whose lines end with CR alone.
type carriageReturnReader struct{ source io.Reader }

func (r carriageReturnReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.source.Read(buffer)
	copy(buffer, strings.ReplaceAll(string(buffer[:readBytes]), "\r", "\n"))
	return readBytes, err
}
