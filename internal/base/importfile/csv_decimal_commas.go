package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	// decimalCommaSeparators are those with which a spreadsheet saves numbers that have a decimal comma.
	decimalCommaSeparators = ";\t"
	// maxComparedRowCount rows decide whether a file has a second reading.
	maxComparedRowCount = 100
)

// decimalCommaPattern matches a cell whose only comma follows no letter and precedes a digit, as in € 1 200,5 or 1,5kg.
var decimalCommaPattern = regexp.MustCompile(`^[^,\pL]*,\d[^,]*$`)

// checkDecimalCommas refuses text, whose first record selected the comma, if it is also
// a table with another separator in which every comma of the rows is a decimal comma.
func checkDecimalCommas(text []byte, firstLine int, options Options) error {
	if options.Columns != nil {
		cells, keyIndex := splitFirstRecord(text, ','), findColumnIndex(options.Columns, options.getKeyColumn())
		for _, separator := range decimalCommaSeparators {
			cellCount := len(splitFirstRecord(text, separator))
			// A separator in a value alone is ordinary, as in the list 1,5;6;7.
			if keyIndex != absentColumn && strings.ContainsRune(cells[keyIndex], separator) && isDecimalCommaTable(text, separator, cellCount) {
				return newLineError(firstLine, fmt.Errorf("the separator %q gives %d cells with decimal commas, and the comma gives the key %.64q; "+
					"name all %d columns with --columns or, if that key is intended, start the file with the line sep=,", separator, cellCount, cells[keyIndex], cellCount))
			}
		}
		return nil
	}
	reader := newCSVReader(bytes.NewReader(text), ',')
	for range maxTitleCount {
		if _, err := reader.Read(); err != nil {
			break
		}
		remainder := bytes.TrimLeft(text[reader.InputOffset():], "\r\n")
		line, rows, _ := bytes.Cut(remainder, []byte("\n"))
		for _, separator := range decimalCommaSeparators {
			header := splitFirstRecord(line, separator)
			isHeader := len(header) > 1 && findColumnIndex(header, options.getKeyColumn()) != absentColumn && !hasOnlyDecimalCommas(header)
			if isHeader && isDecimalCommaTable(rows, separator, len(header)) {
				lineNumber := firstLine + bytes.Count(text[:len(text)-len(remainder)], []byte("\n"))
				return newLineError(lineNumber, fmt.Errorf("both this line, with the separator %q, and line %d, with the comma, name the column %q, so either could be the header; "+
					"if this line is, make it the first, and otherwise start the file with the line sep=,", separator, firstLine, options.getKeyColumn()))
			}
		}
	}
	return nil
}

// isDecimalCommaTable reports whether text has rows, and the first ones have cellCount cells and only decimal commas.
func isDecimalCommaTable(text []byte, separator rune, cellCount int) bool {
	reader, hasRow := newCSVReader(bytes.NewReader(text), separator), false
	for range maxComparedRowCount {
		cells, err := reader.Read()
		if err != nil {
			return hasRow && errors.Is(err, io.EOF)
		}
		if hasContent(cells) && (len(cells) != cellCount || !hasOnlyDecimalCommas(cells)) {
			return false
		}
		hasRow = hasRow || hasContent(cells)
	}
	return hasRow
}

// hasOnlyDecimalCommas is false for cells without any comma.
func hasOnlyDecimalCommas(cells []string) bool {
	hasComma := func(cell string) bool { return strings.Contains(cell, ",") }
	return slices.ContainsFunc(cells, hasComma) &&
		!slices.ContainsFunc(cells, func(cell string) bool { return hasComma(cell) && !decimalCommaPattern.MatchString(trimCell(cell)) })
}
