package ledger

import "encoding/binary"

const (
	blockLevel = 6
	// BlockVersions is the number of versions per entry of a chunk's index.
	// Block n holds versions 64n+1 through 64n+64, a complete subtree.
	BlockVersions = 1 << blockLevel

	// FooterMagic follows the last frame of a sealed chunk. As a frame length
	// it exceeds MaxRecordBytes, so a sequential reader cannot confuse the two.
	FooterMagic = "LKVINDEX"
	// BlockEntryBytes is the size of an index entry: offset, hash and checksum.
	BlockEntryBytes = 4 + len(Hash{}) + checksumBytes
	// ChunkTrailerBytes is the size of the trailer: last version, root and checksum.
	ChunkTrailerBytes = 8 + len(Hash{}) + checksumBytes
)

// BlockEntry describes the part of a block that lies in one chunk.
type BlockEntry struct {
	// Offset is the file offset of the block's first frame in this chunk.
	Offset uint32
	// Hash is the root of the block's subtree, or zero if the block ends in a later chunk.
	Hash Hash
}

// GetBlockIndex returns the index, in the chunk that starts at first, of the entry that covers version.
func GetBlockIndex(first, version Version) int {
	return int((version-1)/BlockVersions - (first-1)/BlockVersions)
}

// GetChunkFooterSize returns the size of the footer of the chunk of versions first through last.
func GetChunkFooterSize(first, last Version) int64 {
	return int64(len(FooterMagic)+ChunkTrailerBytes) + int64(GetBlockIndex(first, last)+1)*int64(BlockEntryBytes)
}

// Each entry has its own checksum, so that a lookup verifies only what it reads.
func (e *BlockEntry) appendEncoding(buffer []byte) []byte {
	start := len(buffer)
	return appendChecksum(append(binary.LittleEndian.AppendUint32(buffer, e.Offset), e.Hash[:]...), start)
}

// ParseBlockEntry parses the index entry that starts buffer.
func ParseBlockEntry(buffer []byte) (BlockEntry, error) {
	if err := verifyFixedSection("index entry", buffer, BlockEntryBytes); err != nil {
		return BlockEntry{}, err
	}
	return BlockEntry{Offset: binary.LittleEndian.Uint32(buffer), Hash: Hash(buffer[4:])}, nil
}

func appendChunkTrailer(buffer []byte, end Checkpoint) []byte {
	start := len(buffer)
	return appendChecksum(append(binary.LittleEndian.AppendUint64(buffer, uint64(end.Version)), end.Root[:]...), start)
}

// ParseChunkTrailer returns the last version and the root in the trailer that starts buffer.
func ParseChunkTrailer(buffer []byte) (Checkpoint, error) {
	if err := verifyFixedSection("chunk trailer", buffer, ChunkTrailerBytes); err != nil {
		return Checkpoint{}, err
	}
	return Checkpoint{Version: Version(binary.LittleEndian.Uint64(buffer)), Root: Hash(buffer[8:])}, nil
}
