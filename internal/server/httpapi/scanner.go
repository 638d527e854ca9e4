package httpapi

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/server/service"
)

var (
	byteOrderMark = []byte("\uFEFF")
	strictBase64  = base64.StdEncoding.Strict()
)

// scanner reads JSON strictly. To the syntax checks of the tokenizer it adds: no unknown or
// repeated field, no null, no invalid UTF-8, no trailing data.
//
// Its errors begin with ": ". Each enclosing object and array prepends its part
// of the path, so that a valid document pays nothing for error locations.
type scanner struct {
	tokens tokenizer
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
	s.tokens = tokenizer{input: bytes.TrimPrefix(body, byteOrderMark)}
	defer func() { s.tokens = tokenizer{} }()

	_, failure := s.readObject(fieldNames, readField)
	if failure == nil && !s.tokens.isAtEnd() {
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

func (s *scanner) readObject(fieldNames []string, readField func(fieldIndex int) *service.Error) (fieldSet, *service.Error) {
	if failure := s.checkType(typeObject); failure != nil {
		return 0, failure
	}
	s.tokens.skipByte('{')
	var fields fieldSet
	for !s.tokens.skipByte('}') {
		if fields != 0 && !s.tokens.skipByte(',') {
			return 0, s.tokens.newSyntaxError(", or }")
		}
		name, failure := s.readFieldName()
		if failure != nil {
			return 0, failure
		}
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
	return fields, nil
}

// readFieldName includes the colon. Its result is valid until the next read.
func (s *scanner) readFieldName() ([]byte, *service.Error) {
	if s.tokens.peekByte() != '"' {
		return nil, s.tokens.newSyntaxError("the name of a field")
	}
	name, failure := s.tokens.readStringToken(s.arena[len(s.arena):])
	if failure == nil && !s.tokens.skipByte(':') {
		failure = s.tokens.newSyntaxError("a colon")
	}
	return name, failure
}

func (s *scanner) readArray(readElement func() *service.Error) *service.Error {
	if failure := s.checkType(typeArray); failure != nil {
		return failure
	}
	s.tokens.skipByte('[')
	for index := 0; !s.tokens.skipByte(']'); index++ {
		if s.tokens.isAtEnd() || index > 0 && !s.tokens.skipByte(',') {
			return s.tokens.newSyntaxError(", or ]")
		}
		if failure := readElement(); failure != nil {
			return failure.AddPrefix(fmt.Sprintf("[%d]", index))
		}
	}
	return nil
}

// readString returns a slice of the arena.
func (s *scanner) readString() ([]byte, *service.Error) {
	if failure := s.checkType(typeString); failure != nil {
		return nil, failure
	}
	startOffset := len(s.arena)
	// A text with escape sequences is already where the append copies it.
	text, failure := s.tokens.readStringToken(s.arena[startOffset:])
	if failure != nil {
		return nil, failure
	}
	s.arena = append(s.arena, text...)
	return slices.Clip(s.arena[startOffset:]), service.CheckUTF8(text)
}

// readBase64 returns a slice of the arena.
func (s *scanner) readBase64() ([]byte, *service.Error) {
	if failure := s.checkType(typeString); failure != nil {
		return nil, failure
	}
	text, failure := s.tokens.readStringToken(nil)
	if failure != nil {
		return nil, failure
	}
	startOffset := len(s.arena)
	arena, err := strictBase64.AppendDecode(s.arena, text)
	// The length differs if text has line breaks, which the decoder skips.
	if err != nil || strictBase64.EncodedLen(len(arena)-startOffset) != len(text) {
		return nil, service.NewError(service.CodeInvalidRequest, ": is not standard base64 with padding")
	}
	s.arena = arena
	return slices.Clip(arena[startOffset:]), nil
}

// readIntegerText also accepts a string, for the JSON libraries that round large numbers.
func (s *scanner) readIntegerText() ([]byte, *service.Error) {
	if s.tokens.peekType() == typeString {
		return s.readString()
	}
	if failure := s.checkType(typeNumber); failure != nil {
		return nil, failure
	}
	return s.tokens.readNumberToken()
}

func (s *scanner) readBool() (bool, *service.Error) {
	if failure := s.checkType(typeBool); failure != nil {
		return false, failure
	}
	return s.tokens.readBoolToken()
}

func (s *scanner) checkType(expectedType jsonType) *service.Error {
	switch actualType := s.tokens.peekType(); actualType {
	case expectedType:
		return nil
	case typeNone:
		return service.NewError(service.CodeInvalidRequest, ": is empty or not JSON, expected a JSON %s", expectedType).SetPart(service.PartSyntax)
	default:
		return service.NewError(service.CodeInvalidRequest, ": JSON type is %s, expected %s", actualType, expectedType)
	}
}
