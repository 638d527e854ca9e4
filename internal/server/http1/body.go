package http1

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strconv"
)

// Body reads the content of a request, and never beyond its end. It returns io.EOF only after the whole
// body, trailers included, and io.ErrUnexpectedEOF if the input ends earlier. A body with
// a length can be read again after a timeout, whereas each error of a chunked one is final.
type Body struct {
	input     *bufio.Reader
	isChunked bool
	// remainingBytes is the rest of the body, or of its current chunk.
	remainingBytes int
	hasReadChunk   bool
	// chunkErr is io.EOF after the trailers.
	chunkErr     error
	trailerNames []byte
}

// Read implements io.Reader. It does not wait for input once it has some content.
func (b *Body) Read(buffer []byte) (int, error) {
	if b.remainingBytes == 0 {
		if !b.isChunked {
			return 0, io.EOF
		}
		if b.chunkErr == nil {
			b.chunkErr = b.startChunk()
		}
		if b.chunkErr != nil {
			return 0, b.chunkErr
		}
	}
	count, err := b.input.Read(buffer[:min(len(buffer), b.remainingBytes)])
	if b.remainingBytes -= count; err == nil || b.remainingBytes == 0 {
		return count, nil
	}
	return count, convertInputError(err)
}

// CountUnreadBytes returns Chunked for a chunked body that has not been read to its end.
func (b *Body) CountUnreadBytes() int {
	if b.isChunked && b.chunkErr != io.EOF { //nolint:errorlint // Only the unwrapped value ends a body.
		return Chunked
	}
	return b.remainingBytes
}

// GetTrailerNames returns the names of the trailers that have been read, each followed by a comma. Their values are dropped.
func (b *Body) GetTrailerNames() []byte {
	return b.trailerNames
}

// startChunk reads up to the content of the next chunk, or to the end of the body.
func (b *Body) startChunk() error {
	if b.hasReadChunk {
		received, err := b.input.Peek(len(lineEnd))
		if err != nil {
			return convertInputError(err)
		}
		if string(received) != lineEnd {
			return fmt.Errorf("%w: a chunk is longer than its size", ErrMalformed)
		}
		_, _ = b.input.Discard(len(lineEnd)) // It cannot fail for buffered bytes.
	}
	line, err := b.readLine()
	if err != nil {
		return err
	}
	digits, extensions, _ := bytes.Cut(line, []byte(";"))
	sizeBytes, err := strconv.ParseUint(string(bytes.TrimRight(digits, " \t")), 16, strconv.IntSize-2)
	if err != nil || hasControlByte(extensions) {
		return fmt.Errorf("%w: a chunk begins with %.20q, expected its size in hexadecimal digits", ErrMalformed, line)
	}
	if b.remainingBytes, b.hasReadChunk = int(sizeBytes), true; sizeBytes > 0 {
		return nil
	}
	return b.readTrailers()
}

// readTrailers returns io.EOF if it succeeds.
func (b *Body) readTrailers() error {
	for totalBytes := 0; totalBytes <= b.input.Size(); {
		line, err := b.readLine()
		if err != nil {
			return err
		}
		if len(line) == 0 {
			return io.EOF
		}
		name, err := parseFieldName(line)
		if err != nil {
			return err
		}
		b.trailerNames = append(append(b.trailerNames, name...), ',')
		totalBytes += len(line) + len(lineEnd)
	}
	return ErrHeadTooLarge
}

func (b *Body) readLine() ([]byte, error) {
	line, err := b.input.ReadSlice('\n')
	if err != nil {
		return nil, convertInputError(err)
	}
	return removeLineEnd(line)
}
