package audit

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"time"
	"unicode"
	"unicode/utf8"

	"hubbard.example/ledgerkv/ledger"
)

// timeLayout is RFC 3339 with a fixed width, so that times sort as text.
const timeLayout = "2006-01-02T15:04:05.000000Z07:00"

// AppendTime appends a time in the form of every JSON and CSV output.
func AppendTime(buffer []byte, timestamp ledger.Timestamp) []byte {
	return time.UnixMicro(int64(timestamp)).UTC().AppendFormat(buffer, timeLayout)
}

func appendTransactionID(buffer []byte, id ledger.TransactionID) []byte {
	buffer, _ = id.AppendText(buffer) // Never fails.
	return buffer
}

// AppendTransactionJSON appends a transaction as one line of JSON, as Export does.
func AppendTransactionJSON(buffer []byte, record *ledger.Record) []byte {
	buffer = append(appendRecordFields(append(buffer, '{'), record), `,"writes":[`...)
	for index := range record.Writes {
		write := &record.Writes[index]
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendKeyField(append(buffer, '{'), write.Key)
		buffer = append(appendValueField(append(buffer, ','), write), '}')
	}
	return append(buffer, "]}\n"...)
}

// AppendHistoryJSON appends one write of record, without its key, as a JSON
// object that is an item of a history response.
func AppendHistoryJSON(buffer []byte, record *ledger.Record, write *ledger.Write) []byte {
	buffer = appendRecordFields(append(buffer, '{'), record)
	return append(appendValueField(append(buffer, ','), write), '}')
}

func appendRecordFields(buffer []byte, record *ledger.Record) []byte {
	buffer = appendTransactionID(append(buffer, `"transaction_id":"`...), record.ID)
	buffer = append(AppendTime(append(buffer, `","time":"`...), record.Time), '"')
	if record.TimeBound != 0 {
		buffer = strconv.AppendInt(append(buffer, `,"time_bound_ms":`...), record.TimeBound.Milliseconds(), 10)
	}
	buffer = appendJSONField(append(buffer, ','), "principal", record.Principal)
	buffer = appendJSONField(append(buffer, ','), "client_id", record.ClientID)
	// A parser that reads numbers as 64-bit floats rounds the first form above 2^53.
	buffer = strconv.AppendUint(append(buffer, `,"request_number":`...), record.RequestNumber, 10)
	return append(strconv.AppendUint(append(buffer, `,"request_number_string":"`...), record.RequestNumber, 10), '"')
}

// appendKeyField names a system key "system_key" and omits its first byte.
func appendKeyField(buffer, key []byte) []byte {
	if name, isSystem := cutSystemPrefix(key); isSystem {
		return appendJSONField(buffer, "system_key", name)
	}
	return appendJSONField(buffer, "key", key)
}

// cutSystemPrefix reports whether key is the prefix followed by text.
func cutSystemPrefix(key []byte) (name []byte, isSystem bool) {
	name, isSystem = bytes.CutPrefix(key, []byte(ledger.SystemKeyPrefix))
	return name, isSystem && len(name) > 0 && utf8.Valid(name)
}

func appendValueField(buffer []byte, write *ledger.Write) []byte {
	if write.Delete {
		return append(buffer, `"delete":true`...)
	}
	return appendJSONField(buffer, "value", write.Value)
}

// AppendJSON appends the entry as a JSON object with the fields key, value (or
// value_base64) and transaction_id, as in a scan response.
func (e *Entry) AppendJSON(buffer []byte) []byte {
	buffer = appendKeyField(append(buffer, '{'), e.Key)
	buffer = appendJSONField(append(buffer, ','), "value", e.Value)
	buffer = appendTransactionID(append(buffer, `,"transaction_id":"`...), e.TransactionID)
	return append(buffer, `"}`...)
}

// appendJSONField appends "name":"text" if value is UTF-8, else "name_base64":"base64".
func appendJSONField(buffer []byte, name string, value []byte) []byte {
	buffer = append(append(buffer, '"'), name...)
	if utf8.Valid(value) {
		buffer = appendJSONEscaped(append(buffer, `":"`...), value)
	} else {
		buffer = base64.StdEncoding.AppendEncode(append(buffer, `_base64":"`...), value)
	}
	return append(buffer, '"')
}

// appendJSONEscaped appends valid UTF-8 text as the content of a JSON string.
func appendJSONEscaped(buffer, text []byte) []byte {
	const hexDigits = "0123456789abcdef"
	copiedBytes := 0
	for offset := 0; offset < len(text); {
		if next := text[offset]; next >= ' ' && next <= '~' && next != '"' && next != '\\' {
			offset++
			continue
		}
		character, size := utf8.DecodeRune(text[offset:])
		buffer = append(buffer, text[copiedBytes:offset]...)
		switch {
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', byte(character))
		case character == '\n':
			buffer = append(buffer, `\n`...)
		case isControlCharacter(character):
			buffer = append(buffer, '\\', 'u', hexDigits[character>>12], hexDigits[character>>8&15], hexDigits[character>>4&15], hexDigits[character&15])
		default:
			buffer = append(buffer, text[offset:offset+size]...)
		}
		offset += size
		copiedBytes = offset
	}
	return append(buffer, text[copiedBytes:]...)
}

// isControlCharacter reports whether character can end a line, command a
// terminal or reorder displayed text. All such characters are below U+10000.
func isControlCharacter(character rune) bool {
	if character <= unicode.MaxLatin1 {
		return unicode.IsControl(character)
	}
	return character == '\u2028' || character == '\u2029' || unicode.Is(unicode.Bidi_Control, character)
}
