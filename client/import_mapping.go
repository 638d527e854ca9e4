package client

import (
	"golang.org/x/text/encoding"

	"hubbard.example/ledgerkv/internal/base/importfile"
)

// ImportFormat is the syntax of an imported file.
type ImportFormat string

// The formats. The zero value selects JSON if the file starts with { or [, and otherwise CSV.
const (
	ImportFormatCSV  ImportFormat = "csv"
	ImportFormatJSON ImportFormat = "json"
)

// ImportMapping maps a file's columns, or the fields of its JSON objects, to writes.
// By default a row has the columns key and one of value, value_base64 and delete.
type ImportMapping struct {
	Format ImportFormat
	// Encoding applies to a file without a byte order mark. The default is UTF-8.
	Encoding encoding.Encoding
	// Columns names the columns of a CSV file that has no header.
	Columns []string
	// Separator is a comma, a semicolon, a tab or |. By default it is the only one that fits the file.
	Separator rune
	// HeaderLine is the line of a CSV file's header, from 1. By default it is the only one that fits the file.
	HeaderLine int
	// AcceptedKeys are keys of rows, although they equal the key column's name or suggest a row of totals.
	AcceptedKeys []string
	// KeyColumn defaults to "key". Column names match in any case.
	KeyColumn string
	// ValueColumn selects the value; the other columns are then ignored.
	ValueColumn string
	// RowAsJSON stores the whole row as a JSON object.
	RowAsJSON bool
	// TrimSpace removes the white space around each cell.
	TrimSpace bool
	// OnSkippedLine, unless nil, receives each line above a CSV header that is skipped as a title or comment.
	OnSkippedLine func(line int, text string) `json:"-"`
}

// Validate refuses an unknown Format or Separator, and fields that contradict each other.
func (m ImportMapping) Validate() error {
	return m.convertToOptions().Validate()
}

func (m ImportMapping) convertToOptions() importfile.Options {
	return importfile.Options{
		Format: importfile.Format(m.Format), Encoding: m.Encoding, Columns: m.Columns, Separator: m.Separator, HeaderLine: m.HeaderLine, AcceptedKeys: m.AcceptedKeys,
		KeyColumn: m.KeyColumn, ValueColumn: m.ValueColumn, RowAsJSON: m.RowAsJSON, TrimSpace: m.TrimSpace, OnSkippedLine: m.OnSkippedLine,
	}
}
