// Package oldmanifest lets tests turn a current store into one that a release before 0.2.0 has written.
package oldmanifest

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/storage/engine"
)

const checksumBytes = 8

// RemoveTablesHash returns a store's manifest as release 0.2.0-dev writes it: the first size of the bottom run is 0.
func RemoveTablesHash(manifest []byte) []byte {
	content := manifest[:len(manifest)-checksumBytes]
	decoder := codec.NewDecoder(content[1:])
	skipRun := func() {
		_, _, _ = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
		for range decoder.ReadUvarint() {
			_, _, _ = decoder.ReadUvarint(), decoder.ReadBytes(), decoder.ReadBytes()
		}
	}
	decoder.ReadUvarint()
	for range len(engine.Inventory{}.Tiers) {
		decoder.ReadBytes()
		skipRun()
		for range decoder.ReadUvarint() {
			skipRun()
		}
	}
	bottom := decoder.ReadRemainder()
	_, hashBytes := binary.Uvarint(bottom)
	content = slices.Concat(content[:len(content)-len(bottom)], []byte{0}, bottom[hashBytes:])
	return binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content))
}

// RemoveHashTree returns a paged table of release 0.2.0 without its hash tree, as a build before that release writes it.
func RemoveHashTree(table []byte) []byte {
	const idBytes, footerBytes, topIndexFieldOffset, tagBytes = 13, 69 + len("LKVTABL2"), 16, 4
	topIndex := table[len(table)-footerBytes+topIndexFieldOffset:]
	treeOffset := binary.LittleEndian.Uint64(topIndex) + binary.LittleEndian.Uint64(topIndex[8:]) + tagBytes
	return slices.Concat(table[:treeOffset], table[len(table)-footerBytes-idBytes:])
}
