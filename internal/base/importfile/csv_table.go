package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
)

// csvTable converts the rows below one header.
type csvTable struct {
	mapping
	// columns ends with a named column; spreadsheets pad rows with empty cells.
	columns []string
	object  []byte
	// headerLine is 0 if the header is Options.Columns.
	headerLine int
	totals     totalsDetector
}

func newCSVTable(line int, header []string, options Options) (*csvTable, error) {
	table := &csvTable{columns: trimColumns(header), headerLine: line}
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
	}
	var err error
	table.mapping, err = newMapping(table.columns, options)
	return table, err
}

// trimColumns returns the names in header, without the unnamed columns at its end.
func trimColumns(header []string) (columns []string) {
	for _, column := range header {
		columns = append(columns, trimCell(column))
	}
	for len(columns) > 0 && columns[len(columns)-1] == "" {
		columns = columns[:len(columns)-1]
	}
	return columns
}

// hasColumnCount allows empty cells after the last column, with which spreadsheets pad rows.
func hasColumnCount(cells []string, columnCount int) bool {
	return len(cells) >= columnCount && !hasContent(cells[columnCount:])
}

// fitCells returns one cell for each column.
func fitCells(cells, columns []string) ([]string, error) {
	if !hasColumnCount(cells, len(columns)) {
		return nil, fmt.Errorf("the row has %d cells, expected %d: %s", len(cells), len(columns), formatColumns(cells))
	}
	if isRepeatedHeader(cells, columns) {
		return nil, errors.New("the row repeats the header; remove it")
	}
	return cells[:len(columns)], nil
}

func isRepeatedHeader(cells, columns []string) bool {
	return hasColumnCount(cells, len(columns)) && hasAllNames(cells, columns) && hasAllNames(columns, cells[:len(columns)])
}

// hasAllNames reports whether each of names is in cells, in any order.
func hasAllNames(cells, names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		return !slices.ContainsFunc(cells, func(cell string) bool { return isNamed(cell, name) })
	})
}

func (t *csvTable) takeLastRow() (Row, error) {
	if last := &t.totals; last.summedColumn >= 0 && last.line != 0 && !slices.Contains(t.options.AcceptedKeys, last.key) {
		return Row{}, fmt.Errorf("line %d: column %d holds the sum of the cells above it, which suggests a row of totals; remove the row or, if it is data, add --accept-key %.64q",
			last.line, last.summedColumn+1, last.key)
	}
	return Row{}, nil
}

func (t *csvTable) addCells(line int, cells []string) (Row, error) {
	cells, err := fitCells(cells, t.columns)
	if err != nil {
		return Row{}, err
	}
	for index, column := range t.columns {
		if column == "" && t.options.ValueColumn == "" && trimCell(cells[index]) != "" {
			return Row{}, fmt.Errorf("column %d holds %.40q but has no name; name it, or select the value with --value-column", index+1, cells[index])
		}
	}
	row, err := t.convertCells(cells)
	row.Line = line
	t.totals.addRow(line, t.key, cells)
	if t.options.RowAsJSON {
		row.Value = t.encodeObject(cells)
	}
	return row, cmp.Or(err, t.checkKey(row, cells))
}

// checkKey refuses what is more often a spreadsheet's artefact than a key: the ledger cannot forget it.
func (t *csvTable) checkKey(row Row, cells []string) error {
	switch key := row.Key; {
	case trimCell(key) != key:
		return fmt.Errorf("key %.64q starts or ends with white space; --trim-space removes it", key)
	case strings.ContainsFunc(key, unicode.IsControl):
		return fmt.Errorf("key %.64q contains a control character; if that is intended, import the row from JSON", key)
	case slices.Contains(t.options.AcceptedKeys, key):
	case t.headerLine != 0 && isNamed(key, t.columns[t.key]):
		return fmt.Errorf("key %.64q is the name of its column, so this line could be a header. If it is a row, add --accept-key %.64[1]q. "+
			"If the lines above it are titles, add --header-line %d. If it starts a second table, import each table from its own file", key, row.Line)
	case t.isRowOfTotals(key, cells):
		return fmt.Errorf("key %q suggests a row of totals; remove the row or, if it is data, add --accept-key %[1]q", key)
	}
	return nil
}

// isRowOfTotals reports whether key is one of totalLabels, and cells could summarize other rows.
func (t *csvTable) isRowOfTotals(key string, cells []string) bool {
	if !slices.ContainsFunc(totalLabels, func(label string) bool { return strings.EqualFold(label, key) }) {
		return false
	}
	textCount := 0
	for index, cell := range cells {
		if index != t.key && trimCell(cell) != "" && !strings.ContainsFunc(cell, unicode.IsDigit) {
			textCount++
		}
	}
	switch {
	case strings.Contains(key, " "):
		return true
	case textCount > 0 && textCount == len(cells)-1:
		return false // No cell holds a number or is left empty.
	case strings.EqualFold(key, "sum") && textCount > 1:
		return false // Lists of three-letter codes have this key, beside several names.
	}
	// In a column named key, one word with a value is more likely a counter.
	return slices.Contains(cells, "") || !isNamed(t.options.getKeyColumn(), "key")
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
