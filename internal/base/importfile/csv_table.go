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

var totalLabels = []string{"total", "totals", "subtotal", "grand total", "total result", "sum"}

// csvTable converts the rows below one header.
type csvTable struct {
	mapping
	// columns ends with a named column; spreadsheets pad rows with empty cells.
	columns []string
	object  []byte
	// headerLine is 0 if the header is Options.Columns.
	headerLine       int
	headerCandidates headerCandidates
	renamedHeader    renamedHeaderDetector
}

func newCSVTable(line int, header []string, options Options) (*csvTable, error) {
	table := &csvTable{columns: trimColumns(header), headerLine: line, headerCandidates: headerCandidates{columns: make([]candidateColumn, len(header))}}
	table.renamedHeader.numericCounts = make([]int, len(header))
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

// fitCells returns one cell for each column.
func fitCells(cells, columns []string) ([]string, error) {
	if len(cells) < len(columns) || hasContent(cells[len(columns):]) {
		return nil, fmt.Errorf("the row has %d cells, expected %d: %s", len(cells), len(columns), formatColumns(cells))
	}
	if hasAllNames(cells, columns) && hasAllNames(columns, cells[:len(columns)]) {
		return nil, errors.New("the row repeats the header; remove it")
	}
	return cells[:len(columns)], nil
}

// hasAllNames reports whether each of names is in cells, in any order.
func hasAllNames(cells, names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		return !slices.ContainsFunc(cells, func(cell string) bool { return isNamed(cell, name) })
	})
}

func (t *csvTable) recordHeaderCandidate(line int, cells []string) {
	hasValueColumn := t.options.RowAsJSON || slices.ContainsFunc(cells, func(cell string) bool { return isNamed(cell, t.options.ValueColumn) })
	t.headerCandidates.addRow(line, cells[t.key], cells, func(cell string) bool { return hasValueColumn && isNamed(cell, t.options.getKeyColumn()) })
	if !t.options.RowAsJSON {
		t.renamedHeader.addRow(line, cells, t.columns, t.key)
	}
}

func (t *csvTable) takeLastRow() (Row, error) {
	if line := t.headerCandidates.findAmbiguousLine(); line != 0 {
		return Row{}, newLineError(line, fmt.Errorf("both this line and line %d, %s, name the column %q, so either could be the header; "+
			"if this line is, make it the first, and otherwise remove the header and the titles above it, and name the columns with --columns", t.headerLine, formatColumns(t.columns), t.options.getKeyColumn()))
	}
	if line := t.renamedHeader.findAmbiguousLine(t.columns, t.key); line != 0 {
		return Row{}, newLineError(line, fmt.Errorf("both this line and line %d, %s, name the column %q, so this could be a second header; "+
			"if it is, import each table from its own file, and otherwise remove the header and the titles above it, and name the columns with --columns", t.headerLine, formatColumns(t.columns), t.options.getKeyColumn()))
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
	if t.options.RowAsJSON {
		row.Value = t.encodeObject(cells)
	}
	if t.headerLine != 0 && (t.options.RowAsJSON || t.options.ValueColumn != "") {
		t.recordHeaderCandidate(line, cells)
	}
	return row, cmp.Or(err, t.checkKey(row.Key, cells))
}

// checkKey refuses what is more often a spreadsheet's artefact than a key: the ledger cannot forget it.
func (t *csvTable) checkKey(key string, cells []string) error {
	isTotal := slices.ContainsFunc(totalLabels, func(label string) bool { return strings.EqualFold(label, key) })
	switch {
	case trimCell(key) != key:
		return fmt.Errorf("key %.64q starts or ends with white space; --trim-space removes it", key)
	case strings.ContainsFunc(key, unicode.IsControl):
		return fmt.Errorf("key %.64q contains a control character; if that is intended, import the row from JSON", key)
	// In a column named key, one word with a value is more likely a counter.
	case isTotal && (slices.Contains(cells, "") || strings.Contains(key, " ") || !isNamed(t.options.getKeyColumn(), "key")):
		return fmt.Errorf("key %q suggests a row of totals; remove it, or import it from JSON", key)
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
