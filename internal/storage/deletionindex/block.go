package deletionindex

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// A run is a Merkle B-tree, written in post-order and cut into parts. A leaf is an array
// of entries. These constants decide the root hashes, so they are part of the format.
const (
	entryBytes      = 16
	leafBytes       = 256 * entryBytes
	maxChildCount   = 128
	minChildBytes   = entryBytes + 3 + sha256.Size
	maxBlockBytes   = 16 << 10
	targetPartBytes = 4 << 20
)

// entry is one delete. Keys may share a hash, so the reader of the index checks the record.
type entry struct {
	keyHash uint64
	version ledger.Version
}

// hashKey has no salt, so that a restored ledger has the runs of its parent.
func hashKey(key []byte) uint64 {
	digest := sha256.Sum256(key)
	return binary.LittleEndian.Uint64(digest[:])
}

func compareEntries(left, right entry) int {
	if left.keyHash != right.keyHash {
		return cmp.Compare(left.keyHash, right.keyHash)
	}
	return cmp.Compare(left.version, right.version)
}

func (e entry) appendEncoding(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, e.keyHash), uint64(e.version))
}

// decodeEntry reads the first entryBytes of buffer.
func decodeEntry(buffer []byte) entry {
	return entry{keyHash: binary.LittleEndian.Uint64(buffer), version: ledger.Version(binary.LittleEndian.Uint64(buffer[8:]))}
}

type blockHash [sha256.Size]byte

// MarshalText implements encoding.TextMarshaler.
func (h blockHash) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, h[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *blockHash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("hash has %d digits, expected %d", len(text), 2*len(h))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

type blockPointer struct {
	Part      uint32    `json:"part"`
	Offset    uint32    `json:"offset"`
	SizeBytes uint32    `json:"size_bytes"`
	Hash      blockHash `json:"sha256"`
}

type child struct {
	first   entry
	pointer blockPointer
}

// innerBlock has leaves as its children if its height is 1. The root is always an innerBlock.
type innerBlock struct {
	height   uint8
	children []child
}

func (b innerBlock) encodeBlock() []byte {
	content := codec.AppendUvarint([]byte{b.height}, len(b.children))
	for _, listed := range b.children {
		content = codec.AppendUvarint(codec.AppendUvarint(listed.first.appendEncoding(content), listed.pointer.Part), listed.pointer.Offset)
		content = append(codec.AppendUvarint(content, listed.pointer.SizeBytes), listed.pointer.Hash[:]...)
	}
	return content
}

func decodeInnerBlock(content []byte) (innerBlock, error) {
	decoder := codec.NewDecoder(content)
	block := innerBlock{height: decoder.ReadUint8(), children: make([]child, decoder.ReadCount(minChildBytes))}
	for index := range block.children {
		listed := &block.children[index]
		listed.first = entry{keyHash: decoder.ReadUint64(), version: ledger.Version(decoder.ReadUint64())}
		listed.pointer = blockPointer{Part: uint32(decoder.ReadUvarint()), Offset: uint32(decoder.ReadUvarint()), SizeBytes: uint32(decoder.ReadUvarint())}
		copy(listed.pointer.Hash[:], decoder.ReadFixed(sha256.Size))
		if sizeBytes := listed.pointer.SizeBytes; block.height <= 1 && (sizeBytes == 0 || sizeBytes%entryBytes != 0) {
			decoder.Fail("leaf has %d bytes, expected a positive multiple of %d", sizeBytes, entryBytes)
		}
	}
	return block, decoder.Finish()
}
