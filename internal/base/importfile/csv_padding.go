package importfile

import "io"

// paddingReader removes the spaces and tabs before a cell and after a closing quote,
// which encoding/csv would take for a part of the cell or for a syntax error.
type paddingReader struct {
	source    io.Reader
	separator rune
	isQuoted  bool
	// previous is the last byte that was passed on, or a line feed at the start.
	previous byte
	// hasSkipped is true if a byte was removed after previous.
	hasSkipped bool
}

func (r *paddingReader) Read(buffer []byte) (int, error) {
	output := buffer[:0]
	for {
		readBytes, err := r.source.Read(buffer)
		for _, character := range buffer[:readBytes] {
			isBlank := (character == ' ' || character == '\t') && rune(character) != r.separator
			if isBlank && !r.isQuoted && (r.previous == '\n' || r.previous == '"' || rune(r.previous) == r.separator) {
				r.hasSkipped = true
				continue
			}
			if character == '"' && r.previous == '"' && r.hasSkipped {
				character = ' ' // "a" "b" stays a syntax error, instead of becoming an escaped quote.
			}
			r.isQuoted = r.isQuoted != (character == '"')
			r.previous, r.hasSkipped = character, false
			output = append(output, character)
		}
		// bufio fails after repeated reads without a byte.
		if len(output) > 0 || readBytes == 0 || err != nil {
			return len(output), err
		}
	}
}
