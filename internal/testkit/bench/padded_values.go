package bench

import (
	"bytes"
	"encoding/binary"
)

// paddedValuePrefix and the content leave four of minValueBytes.
const paddedValuePrefix = "(padded)"

// appendPaddedValue appends valueBytes bytes: the prefix, the content, zeros and 16 bits of state.
// The hash is last, so that it and the next row's key are one literal of a compressed block.
func appendPaddedValue(buffer []byte, state uint64, value content, valueBytes int) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, paddedValuePrefix...), uint64(value.writer))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(value.amount))
	buffer = append(buffer, make([]byte, valueBytes-minValueBytes)...)
	return binary.LittleEndian.AppendUint32(buffer, uint32(state)<<16)
}

// decodePaddedValue returns false unless value starts as a padded value does.
func decodePaddedValue(value []byte) (content, bool) {
	fields, found := bytes.CutPrefix(value, []byte(paddedValuePrefix))
	if !found || len(value) < minValueBytes {
		return content{}, false
	}
	return content{writer: writerID(binary.LittleEndian.Uint64(fields)), amount: int32(binary.LittleEndian.Uint32(fields[8:]))}, true
}
