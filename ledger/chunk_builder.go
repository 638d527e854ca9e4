package ledger

import "fmt"

// ChunkBuilder computes the boundary and the footer of one chunk, and the
// header of its successor, from the chunk's frames. It performs no I/O. Nodes
// write what it computes; auditors recompute and compare.
//
// A chunk ends exactly where HasCapacity is false for the next frame.
type ChunkBuilder struct {
	chunkSizeBytes int64
	// nextGenesisVersion starts another chunk. It is 0 if no genesis record follows.
	nextGenesisVersion Version
	header             ChunkHeader
	nextHeader         ChunkHeader
	sizeBytes          int64
	blocks             []BlockEntry
	lastLeafHash       Hash
}

// NewChunkBuilder returns the builder of an empty chunk that starts with header.
func NewChunkBuilder(genesis *Genesis, header *ChunkHeader) *ChunkBuilder {
	return &ChunkBuilder{
		chunkSizeBytes:     genesis.GetGenesisAt(header.GetFirstVersion()).ChunkSizeBytes,
		nextGenesisVersion: genesis.findNextGenesisVersion(header.GetFirstVersion()),
		header:             *header,
		nextHeader:         *header,
		sizeBytes:          int64(GetChunkHeaderSize(header.GetFirstVersion())),
	}
}

// HasCapacity reports whether the next record, with a frame of frameBytes,
// belongs to this chunk: the chunk is empty, or its sealed size with that frame
// is within the chunk size and the record is no genesis record.
func (b *ChunkBuilder) HasCapacity(frameBytes int) bool {
	version := b.nextHeader.GetFirstVersion()
	footerBytes := GetChunkFooterSize(b.header.GetFirstVersion(), version)
	return b.IsEmpty() || version != b.nextGenesisVersion && b.sizeBytes+int64(frameBytes)+footerBytes <= b.chunkSizeBytes
}

// AddFrame adds a frame that CutFrame returned. It returns ErrCorrupt, and
// changes nothing, unless the frame holds the next version and belongs to this chunk.
func (b *ChunkBuilder) AddFrame(frame []byte) error {
	body := frame[FrameHeaderBytes:]
	id, time, err := DecodeRecordPrefix(body)
	if err != nil {
		return err
	}
	if expected := b.nextHeader.GetFirstVersion(); id.Version != expected {
		return fmt.Errorf("%w: record has version %d, expected %d", ErrCorrupt, id.Version, expected)
	}
	if !b.HasCapacity(len(frame)) {
		return fmt.Errorf("%w: record %s of %d bytes is past the chunk boundary: chunk size is %d bytes",
			ErrCorrupt, id, len(frame), b.chunkSizeBytes)
	}
	if b.IsEmpty() || id.Version%BlockVersions == 1 {
		b.blocks = append(b.blocks, BlockEntry{Offset: uint32(b.sizeBytes)})
	}
	b.lastLeafHash = HashLeaf(body)
	if blockHash := b.nextHeader.Tree.appendSubtree(0, b.lastLeafHash); id.Version%BlockVersions == 0 {
		b.blocks[len(b.blocks)-1].Hash = blockHash
	}
	b.nextHeader.PreviousTerm, b.nextHeader.PreviousTime = id.Term, time
	b.sizeBytes += int64(len(frame))
	return nil
}

// GetLastLeafHash returns the leaf hash of the last added frame.
func (b *ChunkBuilder) GetLastLeafHash() Hash {
	return b.lastLeafHash
}

// IsEmpty reports whether the chunk holds no record.
func (b *ChunkBuilder) IsEmpty() bool {
	return len(b.blocks) == 0
}

// GetHeader returns the chunk's header. The caller must not modify it.
func (b *ChunkBuilder) GetHeader() *ChunkHeader {
	return &b.header
}

// GetNextHeader returns the state after the last frame, which is the header of
// the successor if the chunk ends here. AddFrame updates it; the caller must not.
func (b *ChunkBuilder) GetNextHeader() *ChunkHeader {
	return &b.nextHeader
}

// GetLastID returns the ID of the last record in or before the chunk.
func (b *ChunkBuilder) GetLastID() TransactionID {
	return b.nextHeader.GetPreviousID()
}

// GetSize returns the size in bytes of the header and the frames, which is the
// offset of the next frame or of the footer.
func (b *ChunkBuilder) GetSize() int64 {
	return b.sizeBytes
}

// GetBlocks returns the index. AddFrame may set the hash of its last entry; the
// caller must not modify it.
func (b *ChunkBuilder) GetBlocks() []BlockEntry {
	return b.blocks
}

// AppendFooter appends the bytes that seal the chunk after its last frame.
func (b *ChunkBuilder) AppendFooter(buffer []byte) []byte {
	buffer = append(buffer, FooterMagic...)
	for index := range b.blocks {
		buffer = b.blocks[index].appendEncoding(buffer)
	}
	tree := &b.nextHeader.Tree
	return appendChunkTrailer(buffer, Checkpoint{Version: tree.size, Root: tree.GetRootHash()})
}
