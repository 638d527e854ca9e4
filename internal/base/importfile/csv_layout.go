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

// csvLayout is one reading of a file: the start and the separator of its table.
type csvLayout struct {
	separator rune
	// skippedBytes hold the skippedLines above the table: titles, comments, a sep= line.
	skippedBytes, skippedLines int
	// firstRecord is the header or, with Options.Columns, the first row.
	firstRecord []string
}

// findLayout returns the only layout that fits sample, the start of a file.
func findLayout(sample []byte, options Options) (csvLayout, error) {
	layout, allowedSeparators, err := findFirstLayout(sample, options)
	if err != nil {
		return layout, err
	}
	if others := findOtherLayouts(sample, layout, allowedSeparators, options); len(others) > 0 {
		return layout, newAmbiguityError(append([]csvLayout{layout}, others...), options)
	}
	return layout, checkTitles(sample[:layout.skippedBytes], layout, options)
}

// findFirstLayout starts the table at the first record that names the key column or, with Options.Columns,
// at the first row. It also returns the separators that Options.Separator and a sep= line allow.
func findFirstLayout(sample []byte, options Options) (layout csvLayout, allowedSeparators string, err error) {
	var firstLine []byte
	var declaredSeparator rune
	for line := range bytes.Lines(sample) {
		content, lineNumber := bytes.TrimSpace(line), layout.skippedLines+1
		switch {
		case separatorLinePattern.Match(line):
			declaredSeparator = parseSeparatorLine(line)
		case len(content) == 0, options.HeaderLine != 0 && options.HeaderLine != lineNumber:
		default:
			text := sample[layout.skippedBytes:]
			allowedSeparators = separators
			// A spreadsheet may have saved the file with another separator than that of its sep= line.
			isDeclared := declaredSeparator != 0 && (options.Columns != nil || isTableStart(splitFirstRecord(text, declaredSeparator, options), options))
			if options.Separator != 0 || isDeclared {
				allowedSeparators = string(cmp.Or(options.Separator, declaredSeparator))
			}
			for _, separator := range allowedSeparators {
				cells := splitFirstRecord(text, separator, options)
				if isTableStart(cells, options) && (layout.separator == 0 || len(layout.firstRecord) == 1 && len(cells) > 1) {
					layout.separator, layout.firstRecord = separator, cells
				}
			}
			switch {
			case layout.separator != 0:
				return layout, allowedSeparators, nil
			case options.Columns != nil:
				return layout, "", newLineError(lineNumber, fmt.Errorf("none of the separators %q gives the %d cells that --columns names", allowedSeparators, len(options.Columns)))
			case firstLine == nil:
				firstLine = content
			}
		}
		layout.skippedBytes += len(line)
		layout.skippedLines++
	}
	if options.HeaderLine != 0 {
		return layout, "", fmt.Errorf("--header-line is %d, but that line, %.80q, has no column named %q or is not in the first %d bytes", options.HeaderLine, firstLine, options.getKeyColumn(), sampleBytes)
	}
	return layout, "", fmt.Errorf("no line is a header with a column named %q; the file starts with %.80q. Select the key with --key-column, or name the columns of a file without a header with --columns",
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

// isTableStart reports whether cells name the key column or, with Options.Columns, are a row.
func isTableStart(cells []string, options Options) bool {
	if options.Columns != nil {
		return hasColumnCount(cells, len(options.Columns))
	}
	return findColumnIndex(cells, options.getKeyColumn()) != absentColumn
}

// splitFirstRecord returns the cells of the first line if text starts with no valid record, since a title may have stray quotes.
func splitFirstRecord(text []byte, separator rune, options Options) []string {
	cells, err := newCSVReader(bytes.NewReader(text), separator, options).Read()
	if err != nil {
		line, _, _ := bytes.Cut(text, []byte("\n"))
		return splitLine(line, separator, options)
	}
	return cells
}

// splitLine returns no cells for a line that does not parse.
func splitLine(line []byte, separator rune, options Options) []string {
	reader := newCSVReader(bytes.NewReader(line), separator, options)
	reader.LazyQuotes = true
	cells, _ := reader.Read()
	return cells
}

// checkTitles refuses a line above the header that could be a row, unless Options.HeaderLine is set. Sorting a
// file moves its header between the rows, and those above it would be lost. It reports the lines that it accepts.
func checkTitles(titles []byte, layout csvLayout, options Options) error {
	countFilledCells := func(cells []string) int {
		return len(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return trimCell(cell) == "" }))
	}
	columnCount, lines := countFilledCells(layout.firstRecord), slices.Collect(bytes.Lines(titles))
	keyIndex := findColumnIndex(layout.firstRecord, options.getKeyColumn())
	// A line with an odd number of quotes is the end of a cell.
	endsWithEmptyRow := len(lines) > 0 && !hasContent(splitLine(lines[len(lines)-1], layout.separator, options)) && bytes.Count(lines[len(lines)-1], []byte(`"`))%2 == 0
	isRow := func(cells []string) bool {
		hasKey := keyIndex >= 0 && keyIndex < len(cells) && trimCell(cells[keyIndex]) != ""
		// A spreadsheet pads a title with empty cells. Only several words above an empty row differ from a key with an empty value.
		isTitle := !hasKey || endsWithEmptyRow && strings.Contains(trimCell(cells[keyIndex]), " ")
		return len(cells) >= columnCount && (!isTitle || countFilledCells(cells) >= min(2, columnCount))
	}
	for index, line := range lines {
		// A quoted cell can continue on later lines. Every line starts an attempt, so that a quote in a title hides no row.
		record, _ := newCSVReader(bytes.NewReader(titles), layout.separator, options).Read()
		titles = titles[len(line):]
		if len(bytes.TrimSpace(line)) == 0 || separatorLinePattern.Match(line) {
			continue
		}
		lineCells := splitLine(line, layout.separator, options)
		for _, cells := range [][]string{record, lineCells} {
			if options.HeaderLine == 0 && !bytes.HasPrefix(line, []byte("# ")) && isRow(cells) {
				return newLineError(index+1, fmt.Errorf("%s is above the header but has the form of a row; move the header to the top or, if all lines above it are titles, add --header-line %d",
					formatColumns(cells), layout.skippedLines+1))
			}
		}
		if options.OnSkippedLine != nil && hasContent(lineCells) {
			options.OnSkippedLine(index+1, string(bytes.TrimSpace(line)))
		}
	}
	return nil
}
