package cmdline

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"hubbard.example/ledgerkv/client"
)

// ResultPrinter writes the results of a client command as text or JSON Lines.
// Its first write error is reported by FinishOutput.
type ResultPrinter struct {
	*bufio.Writer
	JSON       bool
	IsTerminal bool
	Err        error
}

func NewResultPrinter(output io.Writer, asJSON bool) *ResultPrinter {
	return &ResultPrinter{Writer: bufio.NewWriter(output), JSON: asJSON, IsTerminal: IsCharacterDevice(output)}
}

// FinishOutput flushes the output and returns the command's error. With --json,
// a failed request is also printed in the form of the HTTP API.
func (p *ResultPrinter) FinishOutput(commandErr error) error {
	if failure, found := errors.AsType[*client.Error](commandErr); found {
		if p.JSON {
			p.PrintJSON(ConvertFailureToJSON(failure))
		}
		// The message of a node or a proxy may contain users' text.
		commandErr = errors.New(FormatFailure(commandErr, failure))
	}
	return errors.Join(commandErr, p.Err, p.Flush())
}

// PrintJSON prints one line in which every character that is not graphic is escaped.
func (p *ResultPrinter) PrintJSON(value any) {
	var encoded strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	p.Err = errors.Join(p.Err, encoder.Encode(value))
	if isPrintableASCII(strings.TrimSuffix(encoded.String(), "\n")) {
		fmt.Fprint(p, encoded.String())
		return
	}
	var line []byte
	for _, character := range encoded.String() {
		if strconv.IsGraphic(character) || character == '\n' {
			line = utf8.AppendRune(line, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			line = fmt.Appendf(line, `\u%04x`, unit)
		}
	}
	fmt.Fprintf(p, "%s", line)
}

// PrintCommit prints the result of a successful commit, or returns err.
func (p *ResultPrinter) PrintCommit(result client.Result, err error) error {
	if err == nil {
		p.PrintTransactionStatus(result.TransactionID, client.StatusCommitted, result.GetSums())
	}
	return err
}

func (p *ResultPrinter) PrintTransactionStatus(id client.TransactionID, status client.TransactionStatus, sums map[string]int64) {
	body := struct {
		TransactionID client.TransactionID     `json:"transaction_id"`
		Status        client.TransactionStatus `json:"status"`
		Sums          map[string]string        `json:"sums,omitempty"`
	}{id, status, map[string]string{}}
	fields := []string{EscapeControlCharacters(string(status), "") + " " + id.String()}
	for _, key := range slices.Sorted(maps.Keys(sums)) {
		body.Sums[key] = strconv.FormatInt(sums[key], 10)
		fields = append(fields, QuoteField(key), body.Sums[key])
	}
	if p.JSON {
		p.PrintJSON(body)
	} else {
		fmt.Fprintln(p, strings.Join(fields, "\t"))
	}
}

func ConvertItemToJSON(item client.Item) any {
	body := struct {
		Key           string               `json:"key"`
		Value         *string              `json:"value,omitempty"`
		ValueBase64   []byte               `json:"value_base64,omitempty"`
		TransactionID client.TransactionID `json:"transaction_id"`
		ReadAt        client.TransactionID `json:"read_at"`
	}{Key: item.Key, ValueBase64: item.Value, TransactionID: item.TransactionID, ReadAt: item.ReadAt}
	if utf8.Valid(item.Value) {
		body.Value, body.ValueBase64 = new(string(item.Value)), nil
	}
	return body
}

func ConvertFailureToJSON(failure *client.Error) any {
	detail := map[string]any{"code": failure.Code, "message": failure.Message}
	switch failure.Code {
	case client.ErrConditionFailed:
		detail["condition_index"] = failure.ConditionIndex
	case client.ErrAlreadyExists, client.ErrRuleViolated, client.ErrNotAnInteger, client.ErrIntegerOverflow, client.ErrOutOfBounds:
		detail["write_index"] = failure.WriteIndex
	default:
	}
	addFailuresToJSON(detail, failure)
	return struct {
		Error         map[string]any `json:"error"`
		Outcome       client.Outcome `json:"outcome,omitempty"`
		ClientID      string         `json:"client_id,omitempty"`
		Session       string         `json:"session,omitempty"`
		RequestNumber uint64         `json:"request_number,omitempty"`
		// ExactNumber serves the JSON parsers that round integers above 2^53.
		ExactNumber uint64               `json:"request_number_string,omitempty,string"`
		ReadAt      client.TransactionID `json:"read_at,omitzero"`
	}{detail, failure.Outcome, failure.RequestID.ClientID, getSessionToResolve(failure), failure.RequestID.Number, failure.RequestID.Number, failure.ReadAt}
}

// getSessionToResolve returns the secret that the repetition of a request with an unknown outcome needs.
func getSessionToResolve(failure *client.Error) string {
	if failure.Outcome != client.OutcomeUnknown {
		return ""
	}
	return failure.RequestID.Session
}

// FormatFailure returns the text of err, which is or wraps failure.
func FormatFailure(err error, failure *client.Error) string {
	text := err.Error() + formatFailures(failure)
	if session := getSessionToResolve(failure); session != "" {
		text += " session=" + session
	}
	return EscapeControlCharacters(text, "")
}

// isPrintableASCII reports the common case in which text needs no escaping.
func isPrintableASCII(text string) bool {
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
			return false
		}
	}
	return true
}

// EscapeControlCharacters replaces invalid UTF-8 and every character that is
// neither graphic nor in allowed with its Go escape sequence.
func EscapeControlCharacters(text, allowed string) string {
	if isPrintableASCII(text) {
		return text
	}
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		part := text[:size]
		if !utf8.ValidString(part) || (!strconv.IsGraphic(character) && !strings.ContainsRune(allowed, character)) {
			part = strings.Trim(strconv.Quote(part), `"`)
		}
		escaped.WriteString(part)
		text = text[size:]
	}
	return escaped.String()
}

// QuoteField returns text as one unambiguous column: verbatim if possible,
// otherwise as a Go string literal.
func QuoteField(text string) string {
	if strings.HasPrefix(text, `"`) || !isGraphicText(text) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// isGraphicText reports whether text is valid UTF-8 of graphic characters only.
func isGraphicText(text string) bool {
	return isPrintableASCII(text) || utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsGraphic(character) })
}
