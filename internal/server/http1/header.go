package http1

import (
	"bufio"
	"bytes"
	"fmt"
	"iter"
)

// spanCount exceeds the length of every name that the API looks up.
const spanCount = 32

// Header holds the fields of a request as they were received. Names are compared without regard to case.
type Header struct {
	// head is the request line and the field lines, each with its CRLF.
	head []byte
	// spans[n] covers all lines whose name has n bytes, modulo spanCount. So a
	// lookup usually compares one line or none, and no memory is needed per field.
	spans [spanCount]span
}

// span is a range of whole lines in Header.head. It is empty if endOffset is 0.
type span struct {
	startOffset, endOffset int32
}

// readHead consumes the head of a request, and returns its request line. Each line is checked as soon as it has arrived.
func (h *Header) readHead(input *bufio.Reader) (requestLine []byte, _ error) {
	var requestLineSpan span
	received, _ := input.Peek(input.Buffered()) // It cannot fail for buffered bytes.
	for startOffset, searchOffset := 0, 0; ; {
		distance := bytes.IndexByte(received[searchOffset:], '\n')
		if distance < 0 {
			searchOffset = len(received)
			if _, err := input.Peek(searchOffset + 1); err != nil {
				return nil, convertInputError(err)
			}
			received, _ = input.Peek(input.Buffered())
			continue
		}
		endOffset := searchOffset + distance + 1
		line, err := removeLineEnd(received[startOffset:endOffset])
		switch {
		case err != nil:
		case requestLineSpan.endOffset == 0:
			// Some clients send an empty line after a body (RFC 9112, section 2.2).
			if len(line) > 0 {
				requestLineSpan = span{int32(startOffset), int32(startOffset + len(line))}
			}
		case len(line) > 0:
			err = h.addField(line, span{int32(startOffset), int32(endOffset)})
		default:
			h.head = append(h.head, received[:startOffset]...)
			_, err := input.Discard(endOffset)
			return h.head[requestLineSpan.startOffset:requestLineSpan.endOffset], err
		}
		if err != nil {
			return nil, err
		}
		startOffset, searchOffset = endOffset, endOffset
	}
}

func (h *Header) addField(line []byte, position span) error {
	name, err := parseFieldName(line)
	if err != nil {
		return err
	}
	if covering := &h.spans[len(name)%spanCount]; covering.endOffset == 0 {
		*covering = position
	} else {
		covering.endOffset = position.endOffset
	}
	return nil
}

// ListValues yields the value of each field with name, without the white space around it.
func (h *Header) ListValues(name string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		covering := h.spans[len(name)%spanCount]
		for line := range bytes.Lines(h.head[covering.startOffset:covering.endOffset]) {
			isMatch := len(line) > len(name) && line[len(name)] == ':' && isEqualFold(line[:len(name)], name)
			if isMatch && !yield(trimSpace(line[len(name)+1:len(line)-len(lineEnd)])) {
				return
			}
		}
	}
}

// GetValues returns the first value of the fields with name, and their number.
func (h *Header) GetValues(name string) (first []byte, count int) {
	if h.spans[len(name)%spanCount].endOffset == 0 {
		return nil, 0
	}
	for value := range h.ListValues(name) {
		if count++; count == 1 {
			first = value
		}
	}
	return first, count
}

// GetValue returns the first value of the fields with name, or nil.
func (h *Header) GetValue(name string) []byte {
	first, _ := h.GetValues(name)
	return first
}

// HasField reports whether a field has name, even with an empty value.
func (h *Header) HasField(name string) bool {
	_, count := h.GetValues(name)
	return count > 0
}

// hasToken reports whether the comma-separated lists of the fields with name include token.
func (h *Header) hasToken(name, token string) bool {
	if !h.HasField(name) {
		return false
	}
	for value := range h.ListValues(name) {
		for element := range bytes.SplitSeq(value, []byte(",")) {
			if isEqualFold(trimSpace(element), token) {
				return true
			}
		}
	}
	return false
}

// parseFieldName also checks the value. Its errors do not quote the line, which may hold a credential.
func parseFieldName(line []byte) ([]byte, error) {
	nameBytes := countTokenBytes(line)
	if nameBytes == 0 || nameBytes == len(line) || line[nameBytes] != ':' {
		return nil, fmt.Errorf("%w: a header or trailer line does not begin with a name and a colon", ErrMalformed)
	}
	if hasControlByte(line[nameBytes:]) {
		return nil, fmt.Errorf("%w: the value of %.40q has a control character", ErrMalformed, line[:nameBytes])
	}
	return line[:nameBytes], nil
}
