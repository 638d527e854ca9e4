//go:build process

package tests

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

const tableDigestBytes = 12

func computeTableDigest(content []byte) []byte {
	hash := sha256.Sum256(content)
	return hash[:tableDigestBytes]
}

func computeBlockDigest(table []byte, start, end int) []byte {
	hash := sha256.Sum256(table[start:end])
	return computeTableDigest(binary.LittleEndian.AppendUint64(hash[:], uint64(start)))
}

// replaceBlockDigest recomputes the hash tree with which content ends.
func replaceBlockDigest(content, oldDigest, newDigest []byte) {
	const rootBytes, digestsPerGroup, entryBytes = 25, 32, 8 + tableDigestBytes
	root := content[len(content)-rootBytes:]
	blockCount := int(binary.LittleEndian.Uint64(root))
	directoryOffset := len(content) - rootBytes - (blockCount+digestsPerGroup-1)/digestsPerGroup*entryBytes
	digests, directory := content[directoryOffset-blockCount*tableDigestBytes:directoryOffset], content[directoryOffset:len(content)-rootBytes]
	copy(digests, bytes.Replace(digests, oldDigest, newDigest, 1))
	for index, group := range slices.Collect(slices.Chunk(digests, digestsPerGroup*tableDigestBytes)) {
		copy(directory[index*entryBytes+8:], computeTableDigest(group))
	}
	copy(root[8:], computeTableDigest(directory))
	binary.LittleEndian.PutUint32(root[rootBytes-4:], crc32.Checksum(root[:rootBytes-4], crc32.MakeTable(crc32.Castagnoli)))
}
