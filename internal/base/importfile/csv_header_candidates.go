package importfile

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const (
	// maxTitleCount bounds the titles that have the form of a row, with a digit in the key column.
	maxTitleCount = 10
	// minDataKeyCount rows with different keys show that the key column's name is a value of their column.
	minDataKeyCount = 3
)

var (
	letterPattern = regexp.MustCompile(`\pL`)
	numberPattern = regexp.MustCompile(`\p{Nd}+`)
)

// headerCandidates collects the rows that name the selected columns, since the line that was taken for the header
// may be a title or a sorted row. The text of one row never shows that it is data. Only the other rows do.
type headerCandidates struct {
	columns []candidateColumn
	// digitKeys holds the first keys that have a digit, at most maxTitleCount+1.
	digitKeys []string
}

type candidateColumn struct {
	// rows have the name of the key column in this column. They have different keys, and are at most minDataKeyCount.
	rows []candidateRow
	// hasDigit suggests that this column holds the real keys.
	hasDigit bool
}

type candidateRow struct {
	line int
	key  string
	// followsData is true if key has a digit, as have maxTitleCount earlier keys.
	followsData bool
}

func containsDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

// getKeyForm replaces each letter with A, and each number with 0.
func getKeyForm(key string) string {
	return numberPattern.ReplaceAllString(letterPattern.ReplaceAllString(key, "A"), "0")
}

func (h *headerCandidates) addRow(line int, key string, cells []string, namesKeyColumn func(cell string) bool) {
	isDigitKey := containsDigit(key)
	if isDigitKey && len(h.digitKeys) <= maxTitleCount {
		h.digitKeys = append(h.digitKeys, key)
	}
	for index, cell := range cells {
		column := &h.columns[index]
		if !namesKeyColumn(cell) {
			column.hasDigit = column.hasDigit || containsDigit(cell)
		} else if len(column.rows) < minDataKeyCount && !slices.ContainsFunc(column.rows, func(row candidateRow) bool { return row.key == key }) {
			column.rows = append(column.rows, candidateRow{line: line, key: key, followsData: isDigitKey && len(h.digitKeys) > maxTitleCount})
		}
	}
}

// findAmbiguousLine returns a line that could be the header, or 0.
func (h *headerCandidates) findAmbiguousLine() int {
	for _, column := range h.columns {
		for _, row := range column.rows {
			hasSimilarKey := slices.ContainsFunc(h.digitKeys, func(key string) bool { return key != row.key && getKeyForm(key) == getKeyForm(row.key) })
			isData := len(column.rows) == minDataKeyCount || row.followsData || hasSimilarKey && !column.hasDigit
			if !isData {
				return row.line
			}
		}
	}
	return 0
}
