package engine

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
)

// A block's checksum is also valid at another offset or in another table, where a misdirected or lost write
// can leave it. Each block of a paged table is therefore followed by a tag, which hashes the table's ID, the
// block's offset and its checksum. The ID is the block before the footer, and neither of those has a tag.
//
// No location includes a tag or the ID, so earlier releases read such a table. Their own tables have neither.
const (
	blockTagBytes     = 4
	tableIDBlockBytes = 8 + blockTrailerBytes
)

var errMisplacedBlock error = &RejectedBlockError{errors.New("block belongs to another offset or table")}

// tableID is 0 for a table without tags.
type tableID uint64

// deriveTableID lets all replicas write equal bytes for a delta.
func deriveTableID(fileName string) tableID {
	return tableID(xxhash.Sum64String(fileName) | 1)
}

func (id tableID) getTagBytes() int64 {
	if id == 0 {
		return 0
	}
	return blockTagBytes
}

// appendTag takes a block with its trailer.
func (id tableID) appendTag(output, block []byte, offset int64) []byte {
	var input [20]byte
	binary.LittleEndian.PutUint64(input[0:], uint64(id))
	binary.LittleEndian.PutUint64(input[8:], uint64(offset))
	copy(input[16:], block[max(len(block)-4, 0):])
	return binary.LittleEndian.AppendUint32(output, uint32(xxhash.Sum64(input[:])))
}

// decodeTaggedBlock is decodeBlock for the stored bytes at offset, which end with the tag if the table has an ID.
func (id tableID) decodeTaggedBlock(stored []byte, offset int64, buffer *[]byte) ([]byte, error) {
	end := max(int64(len(stored))-id.getTagBytes(), 0)
	content, err := decodeBlock(stored[:end], buffer)
	if err == nil && id != 0 && !bytes.Equal(stored[end:], id.appendTag(make([]byte, 0, blockTagBytes), stored[:end], offset)) {
		return nil, errMisplacedBlock
	}
	return content, err
}

// checkLastKey compares an untagged block with its key in the index, which is all that binds it to its offset.
func checkLastKey(content, expected []byte) error {
	rows := blockCursor{remainder: content}
	for len(rows.remainder) > 0 {
		if err := rows.advanceRow(); err != nil {
			return err
		}
	}
	if !bytes.Equal(rows.Key, expected) {
		return errMisplacedBlock
	}
	return nil
}
