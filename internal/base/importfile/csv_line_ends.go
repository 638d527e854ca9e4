package importfile

import (
	"bytes"
	"io"
)

// UTF-8 uses neither of these bytes.
const (
	// quotedCarriageReturn stands for a CR in a quoted cell, where encoding/csv would turn CRLF into LF.
	quotedCarriageReturn = "\xff"
	invalidByte          = 0xfe
)

// lineEndReader turns each CR and CRLF between rows into LF, and each CR in a quoted
// cell into quotedCarriageReturn. Counting quotes suffices, because a bare quote is an error.
type lineEndReader struct {
	source                        io.Reader
	isQuoted, afterCarriageReturn bool
}

func (r *lineEndReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.source.Read(buffer)
	output := buffer[:0]
	for _, character := range buffer[:readBytes] {
		completesCRLF := r.afterCarriageReturn && character == '\n'
		r.afterCarriageReturn = character == '\r' && !r.isQuoted
		switch {
		case completesCRLF:
			continue
		case r.afterCarriageReturn:
			character = '\n'
		case character == '\r':
			character = quotedCarriageReturn[0]
		case character == quotedCarriageReturn[0]:
			character = invalidByte
		case character == '"':
			r.isQuoted = !r.isQuoted
		}
		output = append(output, character)
	}
	return len(output), err
}

// replaceLoneCarriageReturns returns a copy of sample, of equal length, in which every line ends with LF.
func replaceLoneCarriageReturns(sample []byte) []byte {
	sample = bytes.Clone(sample)
	for index, character := range sample {
		if character == '\r' && !bytes.HasPrefix(sample[index:], []byte("\r\n")) {
			sample[index] = '\n'
		}
	}
	return sample
}
