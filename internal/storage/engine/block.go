package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A block is rows, a byte that says whether they are compressed, and a CRC-32C of both.
// A row is three varints (the bytes shared with the previous key, the remaining key
// bytes, and the value's size plus 1, or 0 for a delete), those key bytes and the value.
const (
	blockTrailerBytes = 5
	// maxBlockBytes holds the largest row, and the top index of the largest table.
	maxBlockBytes = 256 << 20
	// maxCompressedRowBytes bounds the memory of decompressing a block.
	maxCompressedRowBytes = 8 << 20

	encodingPlain byte = 0
	encodingZstd  byte = 1
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errMalformedRow = errors.New("block has a malformed row")

	// The options are constant and valid, so neither constructor fails.
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(64<<10))
		return encoder
	}}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxCompressedRowBytes))
		return decoder
	}}
)

func appendCompressed(output, content []byte) []byte {
	encoder := zstdEncoders.Get().(*zstd.Encoder)
	defer zstdEncoders.Put(encoder)
	return encoder.EncodeAll(content, output)
}

func appendBlockTrailer(block []byte, encoding byte) []byte {
	block = append(block, encoding)
	return binary.LittleEndian.AppendUint32(block, crc32.Checksum(block, castagnoliTable))
}

var errBlockChecksum error = &RejectedBlockError{errors.New("block has a wrong checksum")}

// decodeBlock returns the content of block. It aliases block or, if that is compressed, *buffer.
func decodeBlock(block []byte, buffer *[]byte) (_ []byte, err error) {
	end := len(block) - blockTrailerBytes
	if end < 0 || crc32.Checksum(block[:end+1], castagnoliTable) != binary.LittleEndian.Uint32(block[end+1:]) {
		return nil, errBlockChecksum
	}
	switch block[end] {
	case encodingPlain:
		return block[:end], nil
	case encodingZstd:
		decoder := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(decoder)
		*buffer, err = decoder.DecodeAll(block[:end], (*buffer)[:0])
		return *buffer, err
	}
	return nil, fmt.Errorf("block has the unknown encoding %d", block[end])
}

type blockBuilder struct {
	content, lastKey []byte
}

// estimateBytes returns an upper bound on the block's size after addRow.
func (b *blockBuilder) estimateBytes(key, value []byte) int {
	const maxRowHeaderBytes = 8
	return len(b.content) + maxRowHeaderBytes + len(key) - b.countSharedBytes(key) + len(value) + blockTrailerBytes
}

func (b *blockBuilder) countSharedBytes(key []byte) (count int) {
	for limit := min(len(b.content), len(b.lastKey), len(key)); count < limit && key[count] == b.lastKey[count]; {
		count++
	}
	return count
}

func (b *blockBuilder) addRow(key, value []byte) {
	sharedBytes, valueField := b.countSharedBytes(key), 0
	if value != nil {
		valueField = len(value) + 1
	}
	for _, field := range [...]int{sharedBytes, len(key) - sharedBytes, valueField} {
		b.content = binary.AppendUvarint(b.content, uint64(field))
	}
	b.content = append(append(b.content, key[sharedBytes:]...), value...)
	b.lastKey = append(b.lastKey[:sharedBytes], key[sharedBytes:]...)
}

// blockCursor holds one row of a block. Key is its own buffer, and Value aliases the block.
type blockCursor struct {
	Row
	remainder []byte
}

// advanceRow needs a remainder that is not empty.
func (c *blockCursor) advanceRow() error {
	var fields [3]uint64
	content := c.remainder
	for index := range fields {
		field, fieldBytes := binary.Uvarint(content)
		if fieldBytes <= 0 || field > maxBlockBytes {
			return errMalformedRow
		}
		fields[index], content = field, content[fieldBytes:]
	}
	sharedBytes, keyEnd := int(fields[0]), int(fields[1])
	valueEnd := keyEnd + max(int(fields[2])-1, 0)
	if sharedBytes > len(c.Key) || valueEnd > len(content) {
		return errMalformedRow
	}
	c.Key, c.Value, c.remainder = append(c.Key[:sharedBytes], content[:keyEnd]...), content[keyEnd:valueEnd], content[valueEnd:]
	if fields[2] == 0 {
		c.Value = nil
	}
	return nil
}
