// Package codec holds the primitives of every binary format in ledgerkv:
// unsigned LEB128 integers and length-prefixed byte strings.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every error of a Decoder.
var ErrMalformed = errors.New("malformed encoding")

// AppendUvarint appends value as an unsigned LEB128 integer.
func AppendUvarint[Integer ~uint64 | ~uint32 | ~uint8 | ~int | ~int64](buffer []byte, value Integer) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendBytes appends the length of value, then value.
func AppendBytes[Bytes ~string | ~[]byte](buffer []byte, value Bytes) []byte {
	return append(AppendUvarint(buffer, len(value)), value...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Decoder reads fields from a buffer. After the first failure every read
// returns a zero value, so a caller checks the error once, with Finish.
// Returned slices alias the buffer.
type Decoder struct {
	buffer []byte
	offset int
	err    error
}

// NewDecoder returns a Decoder at the start of buffer.
func NewDecoder(buffer []byte) Decoder {
	return Decoder{buffer: buffer}
}

// Fail records a failure at the current offset, unless one is recorded.
func (d *Decoder) Fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w at byte %d: %s", ErrMalformed, d.offset, fmt.Sprintf(format, arguments...))
		d.offset = len(d.buffer)
	}
}

// ReadUvarint reads an unsigned LEB128 integer in its shortest encoding.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.buffer[d.offset:])
	if size <= 0 || (size > 1 && d.buffer[d.offset+size-1] == 0) {
		d.Fail("truncated, overflowing or padded integer")
		return 0
	}
	d.offset += size
	return value
}

// ReadCount reads the length of a list whose elements take at least
// minElementBytes each, which bounds the caller's allocation by the input size.
func (d *Decoder) ReadCount(minElementBytes int) int {
	count := d.ReadUvarint()
	if remaining := d.GetRemainingBytes(); count > uint64(remaining/minElementBytes) {
		d.Fail("length %d exceeds the remaining %d bytes", count, remaining)
		return 0
	}
	return int(count)
}

// ReadFixed reads sizeBytes bytes. It returns nil on failure.
func (d *Decoder) ReadFixed(sizeBytes int) []byte {
	if remaining := d.GetRemainingBytes(); sizeBytes > remaining {
		d.Fail("field of %d bytes exceeds the remaining %d bytes", sizeBytes, remaining)
		return nil
	}
	start := d.offset
	d.offset += sizeBytes
	return d.buffer[start:d.offset:d.offset]
}

// ReadBytes reads a length-prefixed byte string.
func (d *Decoder) ReadBytes() []byte {
	return d.ReadFixed(d.ReadCount(1))
}

// ReadRemainder reads every remaining byte.
func (d *Decoder) ReadRemainder() []byte {
	return d.ReadFixed(d.GetRemainingBytes())
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if field := d.ReadFixed(1); field != nil {
		return field[0]
	}
	return 0
}

// ReadUint64 reads a little-endian 64-bit integer.
func (d *Decoder) ReadUint64() uint64 {
	if field := d.ReadFixed(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

// ReadBool reads one byte, which must be 0 or 1.
func (d *Decoder) ReadBool() bool {
	value := d.ReadUint8()
	if value > 1 {
		d.Fail("boolean is %d, expected 0 or 1", value)
	}
	return value == 1
}

// GetRemainingBytes returns the number of unread bytes; zero after a failure.
func (d *Decoder) GetRemainingBytes() int {
	return len(d.buffer) - d.offset
}

// Finish returns the first failure, or an error if bytes remain unread.
func (d *Decoder) Finish() error {
	if remaining := d.GetRemainingBytes(); remaining > 0 {
		d.Fail("%d trailing bytes", remaining)
	}
	return d.err
}
