package httpapi

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"unicode"
	"unicode/utf16"

	"github.com/go-faster/jx"

	"hubbard.example/ledgerkv/internal/server/service"
)

var (
	byteOrderMark = []byte("\uFEFF")
	strictBase64  = base64.StdEncoding.Strict()
)

// scanner reads JSON strictly. To the syntax checks of jx it adds: no unknown or
// repeated field, no null, no invalid UTF-8, no lone surrogate, no trailing data.
//
// Its errors begin with ": ". Each enclosing object and array prepends its part
// of the path, so that a valid document pays nothing for error locations.
type scanner struct {
	tokens jx.Decoder
	// arena holds the decoded strings, so none of them aliases the input.
	arena []byte
}

// fieldSet holds the fields that an object contained, by index.
type fieldSet uint16

func (s fieldSet) hasField(fieldIndex int) bool {
	return s&(1<<fieldIndex) != 0
}

// readDocument reads a body that consists of one object.
func (s *scanner) readDocument(body []byte, fieldNames []string, readField func(fieldIndex int) *service.Error) *service.Error {
	if bytes.HasPrefix(body, []byte("\xff\xfe")) || bytes.HasPrefix(body, []byte("\xfe\xff")) {
		return service.NewError(service.CodeInvalidRequest, "body: is UTF-16, expected UTF-8").SetPart(service.PartSyntax)
	}
	// No string is longer decoded than encoded, so the arena does not grow below.
	if cap(s.arena)-len(s.arena) < len(body) {
		s.arena = make([]byte, 0, max(len(body), 2*cap(s.arena)))
	}
	s.tokens.ResetBytes(bytes.TrimPrefix(body, byteOrderMark))
	defer s.tokens.ResetBytes(nil)

	_, failure := s.readObject(fieldNames, readField)
	if failure == nil && !s.isAtEnd() {
		failure = service.NewError(service.CodeInvalidRequest, ": unexpected data after the JSON object").SetPart(service.PartSyntax)
	}
	if failure == nil {
		return nil
	}
	if failure.Message[0] == '.' {
		failure.Message = failure.Message[1:]
		return failure
	}
	return failure.AddPrefix("body")
}

// isAtEnd reports whether only whitespace remains. Next cannot distinguish that
// from a stray byte, and Skip cannot distinguish it from a truncated value.
func (s *scanner) isAtEnd() bool {
	return s.tokens.Next() == jx.Invalid && errors.Is(s.tokens.Skip(), io.EOF)
}

func (s *scanner) readObject(fieldNames []string, readField func(fieldIndex int) *service.Error) (fieldSet, *service.Error) {
	if failure := s.checkType(jx.Object); failure != nil {
		return 0, failure
	}
	iterator, err := s.tokens.ObjIter()
	if err != nil {
		return 0, newSyntaxError(err)
	}
	var fields fieldSet
	for iterator.Next() {
		name := iterator.Key()
		fieldIndex := findName(fieldNames, name)
		if fieldIndex < 0 {
			return 0, service.NewError(service.CodeInvalidRequest, ": unknown field %.40q, expected one of %v", name, fieldNames)
		}
		if fields.hasField(fieldIndex) {
			return 0, service.NewError(service.CodeInvalidRequest, ": duplicate field %.40q", name)
		}
		fields |= 1 << fieldIndex
		if failure := readField(fieldIndex); failure != nil {
			return 0, failure.AddPrefix("." + fieldNames[fieldIndex])
		}
	}
	return fields, newSyntaxError(iterator.Err())
}

func (s *scanner) readArray(readElement func() *service.Error) *service.Error {
	if failure := s.checkType(jx.Array); failure != nil {
		return failure
	}
	iterator, err := s.tokens.ArrIter()
	if err != nil {
		return newSyntaxError(err)
	}
	for index := 0; iterator.Next(); index++ {
		if failure := readElement(); failure != nil {
			return failure.AddPrefix(fmt.Sprintf("[%d]", index))
		}
	}
	return newSyntaxError(iterator.Err())
}

// readString returns a slice of the arena.
func (s *scanner) readString() ([]byte, *service.Error) {
	startOffset := len(s.arena)
	text, isInArena, failure := s.readText()
	if failure != nil {
		return nil, failure
	}
	if !isInArena {
		s.arena = append(s.arena, text...)
	}
	return slices.Clip(s.arena[startOffset:]), service.CheckUTF8(text)
}

// readBase64 returns a slice of the arena.
func (s *scanner) readBase64() ([]byte, *service.Error) {
	startOffset := len(s.arena)
	text, isInArena, failure := s.readText()
	if failure != nil {
		return nil, failure
	}
	if isInArena {
		text = bytes.Clone(text) // The decoded bytes overwrite it.
	}
	arena, err := strictBase64.AppendDecode(s.arena[:startOffset], text)
	// The length differs if text has line breaks, which the decoder skips.
	if err != nil || strictBase64.EncodedLen(len(arena)-startOffset) != len(text) {
		return nil, service.NewError(service.CodeInvalidRequest, ": is not standard base64 with padding")
	}
	s.arena = arena
	return slices.Clip(arena[startOffset:]), nil
}

// readText returns the content of a string: a slice of the input or, if it had
// escape sequences, the new end of the arena.
func (s *scanner) readText() (text []byte, isInArena bool, failure *service.Error) {
	literal, failure := s.readLiteral(jx.String)
	if failure != nil {
		return nil, false, failure
	}
	if bytes.IndexByte(literal, '\\') < 0 {
		return literal[1 : len(literal)-1], false, nil
	}
	if hasLoneSurrogate(literal) {
		return nil, false, service.NewError(service.CodeInvalidRequest, ": has a UTF-16 surrogate escape that is not part of a pair")
	}
	var unescaper jx.Decoder
	unescaper.ResetBytes(literal)
	startOffset := len(s.arena)
	arena, err := unescaper.StrAppend(s.arena)
	s.arena = arena
	return arena[startOffset:], true, newSyntaxError(err)
}

// readIntegerText also accepts a string, for the JSON libraries that round large numbers.
func (s *scanner) readIntegerText() ([]byte, *service.Error) {
	if s.tokens.Next() == jx.String {
		return s.readString()
	}
	return s.readLiteral(jx.Number)
}

func (s *scanner) readBool() (bool, *service.Error) {
	literal, failure := s.readLiteral(jx.Bool)
	return string(literal) == "true", failure
}

func (s *scanner) readLiteral(expectedType jx.Type) ([]byte, *service.Error) {
	if failure := s.checkType(expectedType); failure != nil {
		return nil, failure
	}
	literal, err := s.tokens.Raw()
	return literal, newSyntaxError(err)
}

func (s *scanner) checkType(expectedType jx.Type) *service.Error {
	switch actualType := s.tokens.Next(); actualType {
	case expectedType:
		return nil
	case jx.Invalid:
		return service.NewError(service.CodeInvalidRequest, ": is empty or not JSON, expected a JSON %s", expectedType).SetPart(service.PartSyntax)
	default:
		return service.NewError(service.CodeInvalidRequest, ": JSON type is %s, expected %s", actualType, expectedType)
	}
}

// newSyntaxError returns nil if err is nil.
func newSyntaxError(err error) *service.Error {
	if err == nil {
		return nil
	}
	return service.NewError(service.CodeInvalidRequest, ": malformed JSON: %v", err).SetPart(service.PartSyntax)
}

// hasLoneSurrogate inspects a string literal of valid syntax. jx would replace
// a lone surrogate with U+FFFD, which makes different keys equal.
func hasLoneSurrogate(literal []byte) bool {
	const escapeBytes = len(`\u0000`)
	for {
		offset := bytes.IndexByte(literal, '\\')
		if offset < 0 {
			return false
		}
		literal = literal[offset:]
		codeUnit := parseUnicodeEscape(literal)
		switch {
		case !utf16.IsSurrogate(codeUnit):
			literal = literal[len(`\n`):]
		case utf16.DecodeRune(codeUnit, parseUnicodeEscape(literal[escapeBytes:])) == unicode.ReplacementChar:
			return true
		default:
			literal = literal[2*escapeBytes:]
		}
	}
}

// parseUnicodeEscape returns the code unit of a leading \uXXXX, or else 0.
func parseUnicodeEscape(text []byte) rune {
	digits, found := bytes.CutPrefix(text, []byte(`\u`))
	if !found {
		return 0
	}
	codeUnit, _ := strconv.ParseUint(string(digits[:4]), 16, 16) // jx has checked the digits.
	return rune(codeUnit)
}
