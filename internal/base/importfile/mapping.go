package importfile

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

const absentColumn = -1

// mapping holds the indexes of the columns that form a write.
type mapping struct {
	options                     Options
	key, value, base64, deleted int
}

func (o Options) getKeyColumn() string { return cmp.Or(o.KeyColumn, "key") }

func isNamed(column, name string) bool {
	return strings.EqualFold(trimCell(column), trimCell(name))
}

// trimCell also removes the zero-width characters that copied text carries.
func trimCell(cell string) string {
	return strings.TrimFunc(cell, func(character rune) bool {
		return unicode.IsSpace(character) || character == '\u200b' || character == '\ufeff'
	})
}

func newMapping(columns []string, options Options) (mapping, error) {
	var err error
	findColumn := func(name string, isRequired bool) int {
		hasName := func(column string) bool { return isNamed(column, name) }
		index := slices.IndexFunc(columns, hasName)
		switch {
		case index == absentColumn && isRequired:
			err = cmp.Or(err, fmt.Errorf("no column is named %q; the columns are %s", name, formatColumns(columns)))
		case index != absentColumn && slices.ContainsFunc(columns[index+1:], hasName):
			err = cmp.Or(err, fmt.Errorf("two columns are named %q", name))
		}
		return index
	}
	m := mapping{options: options, key: findColumn(options.getKeyColumn(), true), value: absentColumn, base64: absentColumn, deleted: absentColumn}
	switch {
	case err != nil:
		return m, fmt.Errorf("%w; select the key with --key-column", err)
	case options.RowAsJSON:
		return m, nil
	case options.ValueColumn != "":
		m.value = findColumn(options.ValueColumn, true)
		if isNamed(options.ValueColumn, "value") {
			// A row that uses one of these leaves value empty.
			m.base64, m.deleted = findColumn("value_base64", false), findColumn("delete", false)
		}
		return m, err
	}
	m.value, m.base64, m.deleted = findColumn("value", false), findColumn("value_base64", false), findColumn("delete", false)
	isAmbiguous := max(m.value, m.base64, m.deleted) == absentColumn
	for index, column := range columns {
		// The output of scan and get can be imported as it is.
		isIgnored := trimCell(column) == "" || column == "read_at" || (column == "transaction_id" && slices.Contains(columns, "read_at"))
		isAmbiguous = isAmbiguous || (!isIgnored && !slices.Contains([]int{m.key, m.value, m.base64, m.deleted}, index))
	}
	if isAmbiguous && err == nil {
		return m, fmt.Errorf("the columns are %s; store one of them with --value-column, or all with --row-as-json", formatColumns(columns))
	}
	return m, err
}

func formatColumns(columns []string) string {
	const maxShownColumns = 20
	return fmt.Sprintf("%.40q", columns[:min(len(columns), maxShownColumns)])
}

// convertCells returns the write of a row. With RowAsJSON, the caller sets its value.
func (m *mapping) convertCells(cells []string) (row Row, err error) {
	getCell := func(index int) string {
		switch {
		case index == absentColumn:
			return ""
		case m.options.TrimSpace:
			return trimCell(cells[index])
		}
		return cells[index]
	}
	if row.Key = getCell(m.key); row.Key == "" {
		return row, fmt.Errorf("column %q is empty", m.options.getKeyColumn())
	}
	value, encoded := getCell(m.value), getCell(m.base64)
	if m.options.ValueColumn != "" {
		if isDeleted, _ := strconv.ParseBool(getCell(m.deleted)); value == "" && (encoded != "" || isDeleted) {
			return row, errors.New("the row uses value_base64 or delete, which --value-column would ignore; omit that flag and the other columns")
		}
		row.Value = []byte(value)
		return row, nil
	}
	if flag := getCell(m.deleted); flag != "" {
		if row.Delete, err = strconv.ParseBool(flag); err != nil {
			return row, fmt.Errorf("delete is %.40q, expected true or false", flag)
		}
	}
	switch {
	case value != "" && encoded != "", row.Delete && (value != "" || encoded != ""):
		return row, errors.New("the row has more than one of value, value_base64 and delete")
	case !row.Delete && m.deleted != absentColumn && max(m.value, m.base64) == absentColumn:
		return row, errors.New("the row has no value, and delete is not true")
	case encoded != "":
		if row.Value, err = base64.StdEncoding.DecodeString(encoded); err != nil {
			return row, fmt.Errorf("value_base64: %w", err)
		}
	default:
		row.Value = []byte(value)
	}
	return row, nil
}
