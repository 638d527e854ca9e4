package importfile

import (
	"math"
	"strconv"
	"strings"
	"unicode"
)

// totalLabels are those of common spreadsheets. They also cover a total that is a count or a mean, which totalsDetector cannot.
var totalLabels = []string{
	"total", "totals", "subtotal", "grand total", "total result", "sum",
	"totaal", "eindtotaal", "subtotaal", "summe", "gesamt", "gesamtsumme", "gesamtergebnis", "zwischensumme", "total général", "sous-total", "total general", "total geral",
	"totale", "totale complessivo", "totalsumma", "totalsum", "hovedtotal", "kaikki yhteensä", "suma końcowa", "celkový součet", "végösszeg", "genel toplam",
	"итого", "общий итог", "总计", "總計", "合计", "総計", "合計", "총합계",
}

const (
	// A sum is no coincidence if it has minDistinctiveAddendCount addends and reaches minDistinctiveSum.
	minDistinctiveAddendCount, minDistinctiveSum = 3, 1000
	// maxSumError is relative.
	maxSumError = 1e-12
)

// totalsDetector recognizes a last row of totals in any language, by a cell that is the sum of its column. Since 1, 2, 3 is
// ordinary data, the row must also differ from the others: by an empty cell, a key without a digit, or a distinctive sum.
type totalsDetector struct {
	columns []columnSum
	// hasKeyWithoutDigit covers all rows so far.
	hasKeyWithoutDigit bool

	// These describe the last row. line is 0 before the first, and summedColumn is -1 unless the row suggests totals.
	line, summedColumn int
	key                string
}

// columnSum describes the cells of one column so far.
type columnSum struct {
	// sums has an element for each result of parseNumber.
	sums                  [2]float64
	addendCount           int
	hasText, hasEmptyCell bool
}

func (d *totalsDetector) addRow(line, keyIndex int, cells []string) {
	if d.columns == nil {
		d.columns = make([]columnSum, len(cells))
	}
	d.line, d.key, d.summedColumn = line, cells[keyIndex], -1
	lacksDigit := !strings.ContainsFunc(d.key, unicode.IsDigit)
	isUnusual := lacksDigit && !d.hasKeyWithoutDigit
	d.hasKeyWithoutDigit = d.hasKeyWithoutDigit || lacksDigit
	for index, cell := range cells {
		column := &d.columns[index]
		if cell = trimCell(cell); cell == "" {
			isUnusual, column.hasEmptyCell = isUnusual || !column.hasEmptyCell, true
		} else if index != keyIndex && !column.hasText {
			if sum := column.addCell(cell); sum != 0 {
				d.summedColumn = index
				isUnusual = isUnusual || column.addendCount > minDistinctiveAddendCount && math.Abs(sum) >= minDistinctiveSum
			}
		}
	}
	if !isUnusual {
		d.summedColumn = -1
	}
}

// addCell returns the value of cell if that is the sum of at least two earlier ones, and otherwise 0.
func (c *columnSum) addCell(cell string) (sum float64) {
	values, isNumber := parseNumber(cell)
	if c.hasText = !isNumber; c.hasText || values[0] == 0 {
		return 0
	}
	for index, value := range values {
		if c.addendCount >= 2 && math.Abs(value-c.sums[index]) <= maxSumError*math.Abs(value) {
			sum = value
		}
		c.sums[index] += value
	}
	c.addendCount++
	return sum
}

// parseNumber returns the value of cell with a decimal point and with a decimal comma. It ignores separators of thousands and currency signs.
func parseNumber(cell string) (values [2]float64, isNumber bool) {
	for index, decimalSeparator := range [...]rune{'.', ','} {
		text := strings.Map(func(character rune) rune {
			switch {
			case character == decimalSeparator:
				return '.'
			case '0' <= character && character <= '9' || character == '-':
				return character
			case strings.ContainsRune(".,'’", character) || unicode.IsSpace(character) || unicode.Is(unicode.Sc, character):
				return -1
			}
			return '?'
		}, cell)
		// A text such as 1.234.567 is a number in only one of the forms.
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[index], isNumber = value, true
		} else {
			values[index] = math.NaN()
		}
	}
	return values, isNumber
}
