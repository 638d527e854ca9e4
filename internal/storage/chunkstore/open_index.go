package chunkstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// The open index saves Open from hashing the synced part of the open chunk again. It is
// an unsynced file beside the ledger directory: the chunk's header, the offset and the hash
// of each block, and a CRC-32. Open replays the whole chunk if the file does not match.
//
// Its hashes need no more trust than the chunk's bytes: the replica compares the tree with
// known roots, and each read compares a block with its hash.
const (
	openIndexSuffix = ".open-index-v1"
	// openIndexStepBytes of the open chunk are synced between two writes of the index.
	openIndexStepBytes = 2 << 20
	maxOpenIndexBytes  = 64 << 20
)

// writeOpenIndex follows a sync of synced. The caller holds syncMutex.
func (s *Store) writeOpenIndex(synced writtenRange) {
	if synced.sizeBytes < synced.chunk.indexedBytes+openIndexStepBytes {
		return
	}
	synced.chunk.indexedBytes = synced.sizeBytes
	s.mutex.Lock()
	blocks := slices.Clone(synced.chunk.builder.GetBlocks())
	s.mutex.Unlock()
	content := s.EncodeChunkHeader(synced.chunk.builder.GetHeader())
	for _, block := range blocks {
		if int64(block.Offset) < synced.sizeBytes {
			content = append(binary.LittleEndian.AppendUint32(content, block.Offset), block.Hash[:]...)
		}
	}
	if file, err := s.fs.Create(s.directory+openIndexSuffix, writeCategory); err == nil {
		_, _ = file.Write(binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
		_ = file.Close()
	}
}

// decodeOpenIndex returns nil unless content is a valid index of the chunk with that header.
func decodeOpenIndex(content, header []byte) (blocks []ledger.BlockEntry) {
	const entryBytes = 4 + len(ledger.Hash{})
	end := len(content) - crc32.Size
	if end < len(header) || !bytes.HasPrefix(content, header) || crc32.ChecksumIEEE(content[:end]) != binary.LittleEndian.Uint32(content[end:]) {
		return nil
	}
	for entries := content[len(header):end]; len(entries) >= entryBytes; entries = entries[entryBytes:] {
		blocks = append(blocks, ledger.BlockEntry{Offset: binary.LittleEndian.Uint32(entries), Hash: ledger.Hash(entries[4:])})
	}
	return blocks
}

func (s *Store) readOpenIndex(header *ledger.ChunkHeader) []ledger.BlockEntry {
	file, err := s.fs.Open(s.directory + openIndexSuffix)
	if err != nil {
		return nil
	}
	defer closeReadOnly(file)
	content, _ := io.ReadAll(io.LimitReader(file, maxOpenIndexBytes))
	return decodeOpenIndex(content, s.EncodeChunkHeader(header))
}

// removeOpenIndex makes the next Open verify all of the open chunk.
func (s *Store) removeOpenIndex() error {
	return s.fs.RemoveAll(s.directory + openIndexSuffix)
}

// getIndexedBytes returns the size that the chunk of an open index had synced at least.
func getIndexedBytes(blocks []ledger.BlockEntry) int64 {
	if len(blocks) == 0 {
		return 0
	}
	return int64(blocks[len(blocks)-1].Offset)
}

// removeOutdatedOpenIndex follows a recovery. An index beyond the recovered end would claim a sync of the next appends.
func (s *Store) removeOutdatedOpenIndex() error {
	open := s.getOpenChunkLocked()
	if blocks := s.readOpenIndex(open.builder.GetHeader()); len(blocks) > 0 && getIndexedBytes(blocks) < open.writtenBytes {
		return nil
	}
	return s.removeOpenIndex()
}

// replayUnsealedChunk is replayChunk from the last block of the open index, if the chunk has a valid frame there.
func (s *Store) replayUnsealedChunk(name ledger.ChunkName, header *ledger.ChunkHeader) (*ledger.ChunkBuilder, bool, error) {
	blocks := s.readOpenIndex(header)
	if err := s.rewriteUnsyncedBytes(name, getIndexedBytes(blocks)); ignoreDamage(err) != nil {
		return nil, false, err
	}
	if len(blocks) == 0 {
		return s.replayChunk(name)
	}
	file, err := s.openChunk(name)
	if err != nil {
		return nil, false, err
	}
	defer closeReadOnly(file)
	reader, err := s.resumeReader(name, file, blocks, nil)
	if err != nil {
		return s.replayChunk(name)
	}
	return replayFrames(name, reader, nil)
}
