package audit

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"unicode"
	"unicode/utf8"

	"hubbard.example/ledgerkv/ledger"
)

const (
	csvHeader = "transaction_id,term,version,time,principal,client_id,request_number,operation,key,value,value_base64,time_bound_ms\r\n"
	// csvBase64Marker starts a text cell whose content is written in base64.
	csvBase64Marker = "base64:"
)

// appendTransactionCSV appends one RFC 4180 row for each write of a transaction.
func appendTransactionCSV(buffer []byte, record *ledger.Record) []byte {
	for index := range record.Writes {
		write := &record.Writes[index]
		// Without the apostrophe, spreadsheets and databases read the ID 3.10 as the number 3.1, even in quotes.
		buffer = appendTransactionID(append(buffer, '\''), record.ID)
		buffer = strconv.AppendUint(append(buffer, ','), uint64(record.ID.Term), 10)
		buffer = strconv.AppendUint(append(buffer, ','), uint64(record.ID.Version), 10)
		buffer = AppendTime(append(buffer, ','), record.Time)
		buffer = appendCSVCell(append(buffer, ','), record.Principal)
		buffer = appendCSVCell(append(buffer, ','), record.ClientID)
		buffer = strconv.AppendUint(append(buffer, ','), record.RequestNumber, 10)
		switch name, isSystem := cutSystemPrefix(write.Key); {
		case write.Delete && isSystem:
			buffer = appendCSVCell(append(buffer, ",delete_system,"...), name)
		case write.Delete:
			buffer = appendCSVCell(append(buffer, ",delete,"...), write.Key)
		case isSystem:
			buffer = appendCSVCell(append(buffer, ",put_system,"...), name)
		default:
			buffer = appendCSVCell(append(buffer, ",put,"...), write.Key)
		}
		if isCSVText(write.Value) {
			buffer = append(appendCSVText(append(buffer, ','), write.Value), ',')
		} else {
			buffer = appendCSVBase64(append(buffer, ",,"...), write.Value)
		}
		if buffer = append(buffer, ','); record.TimeBound != 0 {
			buffer = strconv.AppendInt(buffer, record.TimeBound.Milliseconds(), 10)
		}
		buffer = append(buffer, "\r\n"...)
	}
	return buffer
}

func appendCSVCell(buffer, content []byte) []byte {
	if isCSVText(content) {
		return appendCSVText(buffer, content)
	}
	return appendCSVBase64(buffer, content)
}

// appendCSVBase64 always writes the marker, because base64 can start with "+".
func appendCSVBase64(buffer, content []byte) []byte {
	return base64.StdEncoding.AppendEncode(append(buffer, csvBase64Marker...), content)
}

// appendCSVText appends a quoted cell. Text that starts a formula gets a leading
// apostrophe. So does text that starts with an apostrophe or the base64 marker,
// which keeps the encoding reversible.
func appendCSVText(buffer, text []byte) []byte {
	if len(text) == 0 {
		return buffer
	}
	buffer = append(buffer, '"')
	if isFormula(text) || text[0] == '\'' || bytes.HasPrefix(text, []byte(csvBase64Marker)) {
		buffer = append(buffer, '\'')
	}
	for {
		quoteOffset := bytes.IndexByte(text, '"')
		if quoteOffset < 0 {
			return append(append(buffer, text...), '"')
		}
		buffer = append(append(buffer, text[:quoteOffset+1]...), '"')
		text = text[quoteOffset+1:]
	}
}

// isCSVText reports whether content is one line of UTF-8 that starts no formula
// after a semicolon, the column separator of many locales.
func isCSVText(content []byte) bool {
	for offset := 0; offset < len(content); {
		character, size := utf8.DecodeRune(content[offset:])
		offset += size
		if (character == utf8.RuneError && size == 1) || isControlCharacter(character) || (character == ';' && isFormula(content[offset:])) {
			return false
		}
	}
	return true
}

// isFormula reports whether a spreadsheet could evaluate a cell that starts with text.
func isFormula(text []byte) bool {
	text = bytes.TrimLeftFunc(text, func(character rune) bool { return character == '"' || unicode.IsSpace(character) })
	switch first, _ := utf8.DecodeRune(text); first {
	case '=', '+', '-', '@', '＝', '＋', '－', '＠':
		return true
	default:
		return false
	}
}
