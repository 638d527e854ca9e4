package httpapi

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"hubbard.example/ledgerkv/internal/server/service"
)

type jsonType uint8

const (
	typeNone jsonType = iota
	typeObject
	typeArray
	typeString
	typeNumber
	typeBool
	typeNull
)

func (t jsonType) String() string {
	return [...]string{typeObject: "object", typeArray: "array", typeString: "string", typeNumber: "number", typeBool: "bool", typeNull: "null"}[t]
}

// tokenizer reads the tokens of one JSON text (RFC 8259). Each read method starts at the first byte of its token.
type tokenizer struct {
	input  []byte
	offset int
}

// peekByte skips white space, and returns the next byte. It returns 0 at the end of the input.
func (t *tokenizer) peekByte() byte {
	for ; t.offset < len(t.input); t.offset++ {
		if next := t.input[t.offset]; next > ' ' || next != ' ' && next != '\t' && next != '\n' && next != '\r' {
			return next
		}
	}
	return 0
}

// skipByte skips white space, and then expected if that is next.
func (t *tokenizer) skipByte(expected byte) bool {
	isNext := t.peekByte() == expected
	if isNext {
		t.offset++
	}
	return isNext
}

func (t *tokenizer) isAtEnd() bool {
	t.peekByte()
	return t.offset == len(t.input)
}

// peekType returns the type of the value that the next byte would begin.
func (t *tokenizer) peekType() jsonType {
	switch next := t.peekByte(); {
	case next == '"':
		return typeString
	case next == '{':
		return typeObject
	case next == '[':
		return typeArray
	case next == '-' || isDigit(next):
		return typeNumber
	case next == 't' || next == 'f':
		return typeBool
	case next == 'n':
		return typeNull
	}
	return typeNone
}

func isDigit(character byte) bool {
	return '0' <= character && character <= '9'
}

func (t *tokenizer) newSyntaxError(expected string) *service.Error {
	if t.offset >= len(t.input) {
		return service.NewError(service.CodeInvalidRequest, ": malformed JSON: the text ends, expected %s", expected).SetPart(service.PartSyntax)
	}
	return service.NewError(service.CodeInvalidRequest, ": malformed JSON: the byte at offset %d is %q, expected %s", t.offset, t.input[t.offset:t.offset+1], expected).SetPart(service.PartSyntax)
}

func (t *tokenizer) skipText(expected string) bool {
	isNext := bytes.HasPrefix(t.input[t.offset:], []byte(expected))
	if isNext {
		t.offset += len(expected)
	}
	return isNext
}

func (t *tokenizer) skipDigits() (count int) {
	for ; t.offset < len(t.input) && isDigit(t.input[t.offset]); t.offset++ {
		count++
	}
	return count
}

func (t *tokenizer) readBoolToken() (bool, *service.Error) {
	if isTrue := t.skipText("true"); isTrue || t.skipText("false") {
		return isTrue, nil
	}
	return false, t.newSyntaxError("true or false")
}

// readNumberToken returns a slice of the input.
func (t *tokenizer) readNumberToken() ([]byte, *service.Error) {
	startOffset := t.offset
	t.skipText("-")
	hasLeadingZero := t.skipText("0")
	isValid := hasLeadingZero != (t.skipDigits() > 0)
	if isValid && t.skipText(".") {
		isValid = t.skipDigits() > 0
	}
	if isValid && (t.skipText("e") || t.skipText("E")) {
		_ = t.skipText("+") || t.skipText("-")
		isValid = t.skipDigits() > 0
	}
	if !isValid {
		return nil, t.newSyntaxError("a digit, and none after a leading zero")
	}
	return t.input[startOffset:t.offset], nil
}

// readStringToken returns the content of a string, which may be invalid UTF-8. Without escape
// sequences, that is a slice of the input. Otherwise it is in the capacity of spare, or in a new buffer.
func (t *tokenizer) readStringToken(spare []byte) ([]byte, *service.Error) {
	t.offset++
	text := t.readUnescapedBytes()
	if t.offset < len(t.input) && t.input[t.offset] == '"' {
		t.offset++
		return text, nil
	}
	text = append(spare[:0], text...)
	for !t.skipText(`"`) {
		if !t.skipText(`\`) {
			return nil, t.newSyntaxError("the rest of a string, without control characters")
		}
		character, failure := t.readEscape()
		if failure != nil {
			return nil, failure
		}
		text = append(utf8.AppendRune(text, character), t.readUnescapedBytes()...)
	}
	return text, nil
}

// readUnescapedBytes stops at a quotation mark, a backslash, a control character or the end of the input.
func (t *tokenizer) readUnescapedBytes() []byte {
	const wordBytes = 8
	rest, count := t.input[t.offset:], 0
	for count+wordBytes <= len(rest) && !hasSpecialByte(binary.LittleEndian.Uint64(rest[count:])) {
		count += wordBytes
	}
	for count < len(rest) && rest[count] >= ' ' && rest[count] != '"' && rest[count] != '\\' {
		count++
	}
	t.offset += count
	return rest[:count]
}

// hasSpecialByte reports whether one of the eight bytes of word ends readUnescapedBytes. A subtraction
// sets the high bit of a byte that lacked it only if that byte, or a lower one, is below the subtrahend.
func hasSpecialByte(word uint64) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	return ((word-ones*' ')|((word^ones*'"')-ones)|((word^ones*'\\')-ones))&^word&highBits != 0
}

// readEscape follows a backslash. It refuses a lone surrogate, whose replacement would make different keys equal.
func (t *tokenizer) readEscape() (rune, *service.Error) {
	const escapes, characters = `"\/bfnrt`, "\"\\/\b\f\n\r\t"
	if !t.skipText("u") {
		if t.offset == len(t.input) || strings.IndexByte(escapes, t.input[t.offset]) < 0 {
			return 0, t.newSyntaxError("an escape sequence")
		}
		t.offset++
		return rune(characters[strings.IndexByte(escapes, t.input[t.offset-1])]), nil
	}
	character, failure := t.readCodeUnit()
	if failure != nil || !utf16.IsSurrogate(character) {
		return character, failure
	}
	var second rune
	if t.skipText(`\u`) {
		second, failure = t.readCodeUnit()
	} else if rest := t.input[t.offset:]; len(rest) == 0 || string(rest) == `\` {
		t.offset = len(t.input)
		failure = t.newSyntaxError("the second half of a surrogate pair")
	}
	if character = utf16.DecodeRune(character, second); failure == nil && character == unicode.ReplacementChar {
		failure = service.NewError(service.CodeInvalidRequest, ": has a UTF-16 surrogate escape that is not part of a pair")
	}
	return character, failure
}

func (t *tokenizer) readCodeUnit() (rune, *service.Error) {
	const digitCount = 4
	digits := t.input[t.offset:min(t.offset+digitCount, len(t.input))]
	codeUnit, err := strconv.ParseUint(string(digits), 16, 16)
	if err != nil || len(digits) < digitCount {
		return 0, t.newSyntaxError("four hexadecimal digits")
	}
	t.offset += digitCount
	return rune(codeUnit), nil
}
