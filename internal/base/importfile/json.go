package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

var transactionIDPattern = regexp.MustCompile(`^"[0-9]+\.[0-9]+"$`)

// readJSONRows reads objects that are separated by white space, or are the elements of arrays.
func readJSONRows(text io.Reader, isArray bool, options Options, handleRow func(Row) error) error {
	limiter := &rowLimiter{source: text}
	lines := lineCounter{line: 1}
	decoder := jsontext.NewDecoder(io.TeeReader(limiter, &lines.unread))
	converter := objectConverter{options: options}
	for {
		limiter.startRow()
		var object jsontext.Value
		var err error
		if kind := decoder.PeekKind(); isArray && ((kind == '[' && decoder.StackDepth() == 0) || kind == ']') {
			_, err = decoder.ReadToken()
		} else {
			object, err = decoder.ReadValue()
		}
		if syntaxErr, isSyntax := errors.AsType[*jsontext.SyntacticError](err); isSyntax {
			return newLineError(lines.advanceTo(syntaxErr.ByteOffset), fmt.Errorf("invalid JSON: %w", syntaxErr.Err))
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("after line %d: %w", lines.line, err)
		}
		line := lines.advanceTo(decoder.InputOffset() - int64(len(object)))
		if object == nil {
			continue
		}
		row, err := converter.convertObject(object)
		if err != nil {
			return newLineError(line, err)
		}
		row.Line = line
		if err := handleRow(row); err != nil {
			return err
		}
	}
}

// lineCounter maps ascending offsets of the input to line numbers.
type lineCounter struct {
	unread bytes.Buffer
	offset int64
	line   int
}

func (c *lineCounter) advanceTo(offset int64) (line int) {
	passed := c.unread.Next(int(max(offset-c.offset, 0)))
	c.offset += int64(len(passed))
	c.line += bytes.Count(passed, []byte("\n"))
	return c.line
}

// objectConverter treats the fields of an object as the columns of a row.
type objectConverter struct {
	options Options
	decoder jsontext.Decoder
	columns []string
	values  []jsontext.Value
	cells   []string
	// mapping is that of mappedColumns; most files have the same fields in every row.
	mapping       mapping
	mappedColumns []string
}

func (c *objectConverter) convertObject(object jsontext.Value) (row Row, err error) {
	if object.Kind() != '{' {
		return row, fmt.Errorf("the row is %.40q, expected a JSON object", object)
	}
	if c.options.isTranscoded && c.options.isInvalidText(string(object)) {
		return row, errInvalidText
	}
	if err := c.splitObject(object); err != nil {
		return row, err
	}
	hasMapping := c.options.KeyColumn != "" || c.options.ValueColumn != "" || c.options.RowAsJSON
	isTransaction := !hasMapping && (slices.Contains(c.columns, "writes") || slices.Contains(c.columns, "conditions"))
	if c.options.TrimSpace && (isTransaction || c.options.RowAsJSON) {
		return row, errors.New("--trim-space does not apply inside a transaction, or inside a JSON row that is stored whole")
	}
	if slices.Equal(c.columns, []string{"system_key", "value", "transaction_id"}) {
		// A principal in the output of audit replay takes the form that it has in an export.
		return Row{Transaction: fmt.Appendf(nil, `{"transaction_id":%s,"writes":[{"system_key":%s}]}`, c.values[2], c.values[0])}, nil
	}
	if isTransaction {
		return Row{Transaction: object}, nil
	}
	if c.mappedColumns == nil || !slices.Equal(c.columns, c.mappedColumns) {
		columns := c.columns
		if len(columns) == 3 && columns[0] == "key" && strings.HasPrefix(columns[1], "value") && columns[2] == "transaction_id" && !hasMapping && transactionIDPattern.Match(c.values[2]) {
			columns = columns[:2] // A line of audit replay.
		}
		if c.mapping, err = newMapping(columns, c.options); err != nil {
			return row, err
		}
		c.mappedColumns = slices.Clone(c.columns)
	}
	c.cells = slices.Grow(c.cells[:0], len(c.columns))[:len(c.columns)]
	for _, index := range []int{c.mapping.key, c.mapping.value, c.mapping.base64, c.mapping.deleted} {
		if index == absentColumn {
			continue
		}
		kind := c.values[index].Kind()
		if kind == 'n' || (index == c.mapping.key && kind != '"' && kind != '0') {
			return row, fmt.Errorf("field %.40q is %.40s, expected text", c.columns[index], kind)
		}
		if c.cells[index], err = convertToText(c.values[index]); err != nil {
			return row, err
		}
	}
	if row, err = c.mapping.convertCells(c.cells); err == nil && c.options.RowAsJSON {
		row.Value, err = jsontext.AppendFormat(nil, object)
	}
	return row, err
}

// splitObject sets columns and values. The values alias object.
func (c *objectConverter) splitObject(object jsontext.Value) error {
	c.columns, c.values = c.columns[:0], c.values[:0]
	c.decoder.Reset(bytes.NewBuffer(object), jsontext.AllowDuplicateNames(true)) // The file's decoder checked the names.
	if _, err := c.decoder.ReadToken(); err != nil {
		return err
	}
	for c.decoder.PeekKind() != '}' {
		name, err := c.decoder.ReadToken()
		if err != nil {
			return err
		}
		c.columns = append(c.columns, name.String())
		value, err := c.decoder.ReadValue()
		if err != nil {
			return err
		}
		endOffset := int(c.decoder.InputOffset())
		c.values = append(c.values, object[endOffset-len(value):endOffset])
	}
	return nil
}

// convertToText returns the content of a string, and any other value as compact JSON.
func convertToText(value jsontext.Value) (string, error) {
	if value.Kind() == '"' {
		text, err := jsontext.AppendUnquote(nil, value)
		return string(text), err
	}
	text, err := jsontext.AppendFormat(nil, value)
	return string(text), err
}
