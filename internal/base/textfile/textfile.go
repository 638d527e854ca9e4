// Package textfile reads small text files, and undoes what Windows editors, shells
// and mail programs do to them.
package textfile

import (
	"bytes"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NormalizeText removes a byte order mark, converts UTF-16 that starts with one
// to UTF-8, and replaces CRLF with LF. The result is never nil.
func NormalizeText(content []byte) []byte {
	if decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content); err == nil {
		content = decoded
	}
	return append([]byte{}, bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))...)
}
