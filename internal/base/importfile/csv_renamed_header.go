package importfile

import (
	"slices"
	"strings"
)

// minTypedRowCount other rows show the type of a column.
const minTypedRowCount = 2

// renamedHeaderDetector finds a second header that lacks the value column, as in two concatenated files.
// A key may equal the name of its column, so that row must also repeat another name, or differ in type from all other rows.
type renamedHeaderDetector struct {
	// line and cells are those of the first row whose key is the name of the key column.
	line  int
	cells []string
	// rowCount counts the rows with another key, and numericCounts their numeric cells in each column.
	rowCount      int
	numericCounts []int
}

// isNumericCell accepts any key with a digit, such as MSKU1, but no other cell with a letter.
func isNumericCell(cell string, isKey bool) bool {
	return containsDigit(cell) && (isKey || strings.Trim(cell, "0123456789+-.,:/ ") == "")
}

func (d *renamedHeaderDetector) addRow(line int, cells, columns []string, keyIndex int) {
	if isNamed(cells[keyIndex], columns[keyIndex]) {
		if d.line == 0 {
			d.line, d.cells = line, slices.Clone(cells)
		}
		return
	}
	for index, cell := range cells {
		if d.numericCounts[index] == d.rowCount && isNumericCell(cell, index == keyIndex) {
			d.numericCounts[index]++
		}
	}
	d.rowCount++
}

// findAmbiguousLine returns a line that could be a second header, or 0.
func (d *renamedHeaderDetector) findAmbiguousLine(columns []string, keyIndex int) int {
	for index, cell := range d.cells {
		repeatsName := index != keyIndex && isNamed(cell, columns[index])
		// In a column named key, that word is more likely the name of a setting.
		differsInType := d.rowCount >= minTypedRowCount && d.numericCounts[index] == d.rowCount && !containsDigit(cell) && !isNamed(columns[keyIndex], "key")
		if trimCell(cell) != "" && (repeatsName || differsInType) {
			return d.line
		}
	}
	return 0
}
