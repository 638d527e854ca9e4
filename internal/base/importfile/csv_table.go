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

var totalLabels = []string{"total", "totals", "subtotal", "grand total", "sum"}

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
