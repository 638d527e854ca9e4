package http1

import (
	"bytes"
	"fmt"
)

const lineEnd = "\r\n"

// isTokenByte has the bytes of methods and field names (RFC 9110, section 5.6.2).
var isTokenByte = func() (table [256]bool) {
	for _, character := range []byte("!#$%&'*+-.^_`|~0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz") {
		table[character] = true
	}
	return table
}()

// countTokenBytes returns the length of the token with which text begins.
func countTokenBytes(text []byte) int {
	for index, character := range text {
		if !isTokenByte[character] {
			return index
		}
	}
	return len(text)
}

// hasControlByte does not count a tab.
func hasControlByte(text []byte) bool {
	const deleteCharacter = 0x7f
	for _, character := range text {
		if character < ' ' && character != '\t' || character == deleteCharacter {
			return true
		}
	}
	return false
}

func removeLineEnd(line []byte) ([]byte, error) {
	content, hasLineEnd := bytes.CutSuffix(line, []byte(lineEnd))
	if !hasLineEnd {
		return nil, fmt.Errorf("%w: a line ends with LF, expected CRLF", ErrMalformed)
	}
	return content, nil
}

// trimSpace removes spaces and tabs only.
func trimSpace(text []byte) []byte {
	for len(text) > 0 && (text[0] == ' ' || text[0] == '\t') {
		text = text[1:]
	}
	for len(text) > 0 && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	return text
}

// isEqualFold ignores the case of ASCII letters only. With equal lengths, no other letter can fold to the ASCII of expected.
func isEqualFold(text []byte, expected string) bool {
	return len(text) == len(expected) && (string(text) == expected || bytes.EqualFold(text, []byte(expected)))
}
