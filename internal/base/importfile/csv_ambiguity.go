package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// minDataRowCount different rows that have the key column's name in one column show that it is a value there.
const minDataRowCount = 3

// sampleRecord is a record with content, after skippedLines lines of the file. It has no cells if it does not parse.
type sampleRecord struct {
	skippedLines int
	cells        []string
}

// parseSample returns the records from the start of layout, as separator divides them.
func parseSample(sample []byte, layout csvLayout, separator rune, options Options) (records []sampleRecord) {
	reader := newCSVReader(bytes.NewReader(sample[layout.skippedBytes:]), separator, options)
	for {
		switch cells, err := reader.Read(); {
		case errors.Is(err, io.EOF) && len(sample) == sampleBytes && len(records) > 0:
			return records[:len(records)-1] // The end of the sample may have truncated the last record.
		case errors.Is(err, io.EOF):
			return records
		case err != nil:
			records = append(records, sampleRecord{})
		case hasContent(cells):
			line, _ := reader.FieldPos(0)
			records = append(records, sampleRecord{skippedLines: layout.skippedLines + line - 1, cells: cells})
		}
	}
}

// findOtherLayouts returns the layouts beside first that also fit sample. They only cause an error, and are never read.
func findOtherLayouts(sample []byte, first csvLayout, allowedSeparators string, options Options) (others []csvLayout) {
	for _, separator := range allowedSeparators {
		records := parseSample(sample, first, separator, options)
		if options.Columns == nil {
			others = append(others, findOtherHeaders(records, separator, first, options)...)
		} else if separator != first.separator && hasEqualCellCounts(records) {
			// This includes another number of cells, because Options.Columns may name too few columns.
			others = append(others, csvLayout{separator: separator, firstRecord: records[0].cells})
		}
	}
	return others
}

func hasEqualCellCounts(records []sampleRecord) bool {
	return len(records) > 0 && len(records[0].cells) > 1 &&
		!slices.ContainsFunc(records, func(record sampleRecord) bool { return len(record.cells) != len(records[0].cells) })
}

// findOtherHeaders returns a layout for each of records that could be the header instead of that of first.
func findOtherHeaders(records []sampleRecord, separator rune, first csvLayout, options Options) (layouts []csvLayout) {
	keyName := options.getKeyColumn()
	firstKeyIndex := findColumnIndex(first.firstRecord, keyName)
	// candidates holds, for each column, the indexes of the first different records that have keyName there.
	candidates := map[int][]int{}
	for index, record := range records {
		keyIndex := findColumnIndex(record.cells, keyName)
		// csvTable refuses a row that repeats the header or has keyName as its key.
		isFirstHeader := separator == first.separator && (keyIndex == firstKeyIndex || isRepeatedHeader(record.cells, trimColumns(first.firstRecord)))
		// A header of one cell fits every separator, so it is a layout only once.
		isSingleCell := separator != first.separator && len(record.cells) == 1
		isRepeated := slices.ContainsFunc(candidates[keyIndex], func(earlier int) bool { return slices.Equal(records[earlier].cells, record.cells) })
		if keyIndex != absentColumn && !isFirstHeader && !isSingleCell && !isRepeated && len(candidates[keyIndex]) < minDataRowCount {
			candidates[keyIndex] = append(candidates[keyIndex], index)
		}
	}
	for keyIndex, indexes := range candidates {
		for _, index := range indexes {
			header := records[index]
			isSelected := options.HeaderLine == 0 || options.HeaderLine == header.skippedLines+1
			if len(indexes) < minDataRowCount && isSelected && isPossibleHeader(records, index, keyIndex, options) {
				layouts = append(layouts, csvLayout{separator: separator, skippedLines: header.skippedLines, firstRecord: header.cells})
			}
		}
	}
	slices.SortFunc(layouts, func(left, right csvLayout) int { return left.skippedLines - right.skippedLines })
	return layouts
}

// isPossibleHeader reports whether records[headerIndex] has the columns that options select,
// the later records are its rows, and the earlier ones could be titles or the rows of a sorted file.
func isPossibleHeader(records []sampleRecord, headerIndex, keyIndex int, options Options) bool {
	columns, rows := trimColumns(records[headerIndex].cells), records[headerIndex+1:]
	if _, err := newMapping(columns, options); err != nil || slices.ContainsFunc(rows, func(row sampleRecord) bool { return !hasColumnCount(row.cells, len(columns)) }) {
		return false
	}
	// Sorting can move a header to any line, so a line without a digit is suspected even as the last.
	// A table of one row also has the form of a title above an empty table.
	hasDigit := strings.ContainsFunc(strings.Join(columns, ""), unicode.IsDigit)
	if len(records[0].cells) == len(records[headerIndex].cells) && (!hasDigit || len(records) == 2) {
		return true
	}
	hasKey := func(row sampleRecord) bool { return !isNamed(row.cells[keyIndex], columns[keyIndex]) }
	return slices.ContainsFunc(rows, hasKey)
}

// newAmbiguityError lists the flags that select each of layouts.
func newAmbiguityError(layouts []csvLayout, options Options) error {
	const maxShownLayouts = 5
	var message strings.Builder
	fmt.Fprintf(&message, "the file has %d possible layouts, so add the flags of the right one:", len(layouts))
	for _, layout := range layouts[:min(len(layouts), maxShownLayouts)] {
		flags, cells := "--separator "+formatSeparator(layout.separator), formatColumns(layout.firstRecord)
		switch {
		case options.Columns == nil:
			fmt.Fprintf(&message, "\n  %s --header-line %d   for the header %s", flags, layout.skippedLines+1, cells)
		case isTableStart(layout.firstRecord, options):
			fmt.Fprintf(&message, "\n  %s   for the first row %s", flags, cells)
		default:
			fmt.Fprintf(&message, "\n  %s   and %d names in --columns, for the first row %s", flags, len(layout.firstRecord), cells)
		}
	}
	return errors.New(message.String())
}

// formatSeparator returns separator as a shell argument.
func formatSeparator(separator rune) string {
	if separator == '\t' {
		return "tab"
	}
	return fmt.Sprintf("'%c'", separator)
}
