package importfile

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// exportTable reverses `audit export --format csv`: it decodes the cells, and joins
// the consecutive rows of a transaction into the JSON form of the same export.
type exportTable struct {
	columns []string
	// line is that of the first row of pending, which holds sizeBytes of cells.
	line, sizeBytes int
	pending         exportedTransaction
}

// exportedTransaction has the three fields by which an import recognizes an export. It ignores their values.
type exportedTransaction struct {
	ID        string          `json:"transaction_id"`
	Time      string          `json:"time"`
	Principal string          `json:"principal"`
	Writes    []exportedWrite `json:"writes"`
}

type exportedWrite struct {
	Key       string  `json:"key,omitzero"`
	SystemKey string  `json:"system_key,omitzero"`
	Value     *[]byte `json:"value_base64,omitzero"`
	Delete    bool    `json:"delete,omitzero"`
}

func findColumnIndex(columns []string, name string) int {
	return slices.IndexFunc(columns, func(column string) bool { return isNamed(column, name) })
}

// isExportHeader also recognizes an export from which a spreadsheet removed some columns.
func isExportHeader(header []string) bool {
	hasColumns := func(names ...string) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return findColumnIndex(header, name) == absentColumn })
	}
	return hasColumns("operation", "value_base64") || hasColumns("transaction_id", "term", "version")
}

func newExportTable(header []string, options Options) (*exportTable, error) {
	for _, name := range []string{"operation", "key", "value", "value_base64"} {
		if index := findColumnIndex(header, name); index == absentColumn || findColumnIndex(header[index+1:], name) != absentColumn {
			return nil, fmt.Errorf("the file is an audit export, and needs exactly one column named %q", name)
		}
	}
	if !isNamed(options.getKeyColumn(), "key") || (options.ValueColumn != "" && !isNamed(options.ValueColumn, "value")) || options.RowAsJSON || options.TrimSpace {
		return nil, errors.New("the file is an audit export, whose writes are imported as they were; omit --key-column, --value-column, --row-as-json and --trim-space")
	}
	if slices.ContainsFunc(header, func(column string) bool { return strings.HasPrefix(column, " ") }) {
		return nil, errors.New("the file is an audit export in which a column starts with a space, so the values may too; export it again")
	}
	return &exportTable{columns: trimColumns(header)}, nil
}

func (t *exportTable) addCells(line int, cells []string) (completed Row, err error) {
	if cells, err = fitCells(cells, t.columns); err != nil {
		return Row{}, err
	}
	write, err := t.decodeWrite(cells)
	if err != nil {
		return Row{}, err
	}
	// A spreadsheet may have rounded transaction_id, but not term and version.
	id := t.getCell(cells, "transaction_id") + t.getCell(cells, "term") + " " + t.getCell(cells, "version")
	if id != t.pending.ID || id == " " {
		completed, err = t.takeLastRow()
		t.line, t.pending.ID = line, id
	}
	for _, cell := range cells {
		t.sizeBytes += len(cell) + 1
	}
	if t.sizeBytes > maxRowBytes {
		return Row{}, errRowTooLarge
	}
	t.pending.Writes = append(t.pending.Writes, write)
	return completed, err
}

func (t *exportTable) takeLastRow() (row Row, err error) {
	if len(t.pending.Writes) > 0 {
		row.Line = t.line
		row.Transaction, err = json.Marshal(t.pending)
	}
	t.pending, t.sizeBytes = exportedTransaction{}, 0
	return row, err
}

func (t *exportTable) getCell(cells []string, name string) string {
	if index := findColumnIndex(t.columns, name); index != absentColumn {
		return cells[index]
	}
	return ""
}

func (t *exportTable) decodeWrite(cells []string) (exportedWrite, error) {
	text, encoded := t.getCell(cells, "value"), t.getCell(cells, "value_base64")
	key, keyErr := decodeExportedCell(t.getCell(cells, "key"))
	value, valueErr := decodeExportedCell(text + encoded)
	if err := errors.Join(keyErr, valueErr); err != nil {
		return exportedWrite{}, err
	}
	switch operation := t.getCell(cells, "operation"); {
	case len(key) == 0:
		return exportedWrite{}, errors.New(`column "key" is empty`)
	case encoded != "" && (text != "" || !strings.HasPrefix(encoded, exportedBase64Marker)):
		return exportedWrite{}, fmt.Errorf("value_base64 is %.40q, expected it to start with %q and value to be empty", encoded, exportedBase64Marker)
	case operation == "put":
		return exportedWrite{Key: string(key), Value: &value}, nil
	case operation == "put_system", operation == "delete_system":
		return exportedWrite{SystemKey: string(key)}, nil
	case operation == "delete" && len(value) == 0:
		return exportedWrite{Key: string(key), Delete: true}, nil
	default:
		return exportedWrite{}, fmt.Errorf("operation is %.40q, expected put, put_system, delete_system, or delete without a value", operation)
	}
}

const exportedBase64Marker = "base64:"

func decodeExportedCell(cell string) ([]byte, error) {
	if encoded, isEncoded := strings.CutPrefix(cell, exportedBase64Marker); isEncoded {
		return base64.StdEncoding.DecodeString(encoded)
	}
	return []byte(strings.TrimPrefix(cell, "'")), nil
}
