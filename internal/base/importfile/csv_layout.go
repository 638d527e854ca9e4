package importfile

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// separators is in order of preference, for a header that has a single column.
const separators = ",;\t|"

// separatorLinePattern matches the line with which a file tells a spreadsheet its separator.
var separatorLinePattern = regexp.MustCompile(`^sep=[` + separators + `]+\s*$`)

// csvLayout holds the start and the separator of a file's table.
type csvLayout struct {
	separator rune
	// skippedBytes hold the skippedLines above the table: titles, comments, a sep= line.
	skippedBytes, skippedLines int
}

// findLayout takes the first record that names the key column for the header, and
// the separator from it. With Options.Columns, the first row decides the separator.
func findLayout(sample []byte, options Options) (csvLayout, error) {
	var layout csvLayout
	var firstLine []byte
	var declaredSeparator rune
	for line := range bytes.Lines(sample) {
		if separatorLinePattern.Match(line) {
			declaredSeparator = parseSeparatorLine(line)
		} else if content := bytes.TrimSpace(line); len(content) > 0 {
			if firstLine == nil {
				firstLine = content
			}
			text := sample[layout.skippedBytes:]
			matches := findSeparators(text, options)
			if declaredSeparator != 0 && (options.Columns != nil || slices.Contains(matches, declaredSeparator)) {
				matches = slices.DeleteFunc(matches, func(separator rune) bool { return separator != declaredSeparator })
			}
			if options.Columns != nil && len(matches) != 1 && len(options.Columns) > 1 {
				return layout, newLineError(layout.skippedLines+1, fmt.Errorf("%d of the separators %q give the %d cells that --columns names, expected 1; a first line such as sep=; selects the separator", len(matches), separators, len(options.Columns)))
			}
			if len(matches) > 0 {
				layout.separator = matches[0]
				if len(matches) > 1 && options.Columns == nil {
					layout.separator = cmp.Or(findTableSeparator(text, options), layout.separator)
				}
				if layout.separator == ',' && declaredSeparator != ',' {
					if err := checkDecimalCommas(text, layout.skippedLines+1, options); err != nil {
						return layout, err
					}
				}
				return layout, checkTitles(sample[:layout.skippedBytes], splitFirstRecord(text, layout.separator), layout.separator, options)
			}
		}
		layout.skippedBytes += len(line)
		layout.skippedLines++
	}
	return layout, fmt.Errorf("no line is a header with a column named %q; the file starts with %.80q. Select the key with --key-column, or name the columns of a file without a header with --columns",
		options.getKeyColumn(), firstLine)
}

// parseSeparatorLine returns 0 for a line that a spreadsheet has padded with another separator.
func parseSeparatorLine(line []byte) rune {
	characters := bytes.TrimRight(line[len("sep="):], " \r\n")
	if len(slices.Compact(bytes.Clone(characters))) != 1 {
		return 0
	}
	return rune(characters[0])
}

// findTableSeparator returns the separator of the first line that names the key column among several cells, or 0.
// A line of one cell fits every separator, and may be a title above such a header.
func findTableSeparator(text []byte, options Options) rune {
	for line := range bytes.Lines(text) {
		for _, separator := range findSeparators(line, options) {
			if len(splitLine(line, separator)) > 1 {
				return separator
			}
		}
	}
	return 0
}

// findSeparators returns the separators with which the first record of text is the start of the table.
func findSeparators(text []byte, options Options) (matches []rune) {
	for _, separator := range separators {
		cells := splitFirstRecord(text, separator)
		isStart := slices.ContainsFunc(cells, func(cell string) bool { return isNamed(cell, options.getKeyColumn()) })
		if columnCount := len(options.Columns); options.Columns != nil {
			isStart = len(cells) >= columnCount && !hasContent(cells[columnCount:])
		}
		if isStart {
			matches = append(matches, separator)
		}
	}
	return matches
}

// splitFirstRecord returns the cells of the first line if text starts with no valid record, since a title may have stray quotes.
func splitFirstRecord(text []byte, separator rune) []string {
	cells, err := newCSVReader(bytes.NewReader(text), separator).Read()
	if err != nil {
		line, _, _ := bytes.Cut(text, []byte("\n"))
		return splitLine(line, separator)
	}
	return cells
}

// splitLine returns no cells for a line that does not parse.
func splitLine(line []byte, separator rune) []string {
	reader := newCSVReader(bytes.NewReader(line), separator)
	reader.LazyQuotes = true
	cells, _ := reader.Read()
	return cells
}

// checkTitles refuses a line above the header that could be a row. Sorting a
// file moves its header between the rows, and those above it would be lost. It reports the lines that it accepts.
func checkTitles(titles []byte, header []string, separator rune, options Options) error {
	countFilledCells := func(cells []string) int {
		return len(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return trimCell(cell) == "" }))
	}
	columnCount, lines := countFilledCells(header), slices.Collect(bytes.Lines(titles))
	keyIndex := slices.IndexFunc(header, func(column string) bool { return isNamed(column, options.getKeyColumn()) })
	// A line with an odd number of quotes is the end of a cell.
	endsWithEmptyRow := len(lines) > 0 && !hasContent(splitLine(lines[len(lines)-1], separator)) && bytes.Count(lines[len(lines)-1], []byte(`"`))%2 == 0
	isRow := func(cells []string) bool {
		hasKey := keyIndex >= 0 && keyIndex < len(cells) && trimCell(cells[keyIndex]) != ""
		// A spreadsheet pads a title with empty cells. Only several words above an empty row differ from a key with an empty value.
		isTitle := !hasKey || endsWithEmptyRow && strings.Contains(trimCell(cells[keyIndex]), " ")
		return len(cells) >= columnCount && (!isTitle || countFilledCells(cells) >= min(2, columnCount))
	}
	for index, line := range lines {
		// A quoted cell can continue on later lines. Every line starts an attempt, so that a quote in a title hides no row.
		record, _ := newCSVReader(bytes.NewReader(titles), separator).Read()
		titles = titles[len(line):]
		if len(bytes.TrimSpace(line)) == 0 || separatorLinePattern.Match(line) {
			continue
		}
		lineCells := splitLine(line, separator)
		for _, cells := range [][]string{record, lineCells} {
			if !bytes.HasPrefix(line, []byte("# ")) && isRow(cells) {
				return newLineError(index+1, fmt.Errorf("%s is above the header but has the form of a row; move the header to the top or, if this is a title, remove it or start it with \"# \"", formatColumns(cells)))
			}
		}
		if options.OnSkippedLine != nil && hasContent(lineCells) {
			options.OnSkippedLine(index+1, string(bytes.TrimSpace(line)))
		}
	}
	return nil
}
