package chunkstore

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// ResumeChunkVerification is VerifyChunk for the local sealed chunk that holds version, from the
// block of that version on. It passes the end of each verified block to recordVersion. The
// chunk's index stands in for the earlier blocks, which an earlier call has compared with it.
func (s *Store) ResumeChunkVerification(version ledger.Version, throttle func(bytes int) error, recordVersion func(ledger.Version)) error {
	view, err := s.openLocalView(version)
	if errors.Is(err, errPruned) {
		return nil
	} else if err != nil {
		return err
	}
	defer closeReadOnly(view.file)
	if !view.name.IsSealed() {
		return fmt.Errorf("sealed chunk with version %d is %w", version, ErrNotFound)
	}
	stamp := s.newReadStamp(view.name)
	stored, err := view.readStoredIndex()
	if err != nil {
		return err
	}
	// No earlier block confirms the offset of the first.
	stored[0].Offset = uint32(ledger.GetChunkHeaderSize(view.name.FirstVersion))
	index := ledger.GetBlockIndex(view.name.FirstVersion, version)
	reader, err := s.resumeReader(view.name, view.file, stored[:index+1], throttle)
	if err != nil {
		return err
	}
	builder, _, err := replayFrames(view.name, reader, func(builder *ledger.ChunkBuilder) {
		// After a mismatch nothing is recorded, and the check of the footer fails.
		if computed := builder.GetBlocks(); index+1 < min(len(computed), len(stored)) && computed[index] == stored[index] && computed[index+1].Offset == stored[index+1].Offset {
			index++
			recordVersion(builder.GetLastID().Version - 1)
		}
	})
	if err == nil {
		err = s.authenticateChunk(builder, func(offset int64, cause error) error { return wrapChunkError(view.name, offset, cause) })
	}
	if err == nil && version != view.name.FirstVersion {
		return nil // The earlier blocks were not read.
	}
	return s.recordVerification(view.name, stamp, err)
}

// readStoredIndex returns the index of a sealed chunk, which it does not authenticate.
func (v *chunkView) readStoredIndex() ([]ledger.BlockEntry, error) {
	blocks := make([]ledger.BlockEntry, v.getBlockCount())
	entries, err := v.readSection(v.getEntryOffset(0), len(blocks)*ledger.BlockEntryBytes)
	for index := 0; index < len(blocks) && err == nil; index++ {
		if blocks[index], err = ledger.ParseBlockEntry(entries[index*ledger.BlockEntryBytes:]); err != nil {
			err = v.reportError(v.getEntryOffset(index), err)
		}
	}
	return blocks, err
}

// VerifyOpenChunk authenticates the headers and records that are in no sealed chunk. Open reads only the last of those records.
func (s *Store) VerifyOpenChunk(throttle func(bytes int) error) error {
	s.mutex.Lock()
	var headers []ledger.ChunkHeader
	for _, chunk := range s.unsealed {
		headers = append(headers, *chunk.builder.GetHeader())
	}
	s.mutex.Unlock()
	for _, header := range headers {
		if err := s.verifyStoredHeader(&header); err != nil {
			return err
		}
	}
	reader := s.NewRecordReader()
	defer reader.Close()
	return reader.visitFrames(headers[0].GetFirstVersion(), s.GetLastID().Version, func(frame []byte) error { return throttle(len(frame)) })
}

// verifyStoredHeader compares the file of a chunk with expected. Open discards an unsealed chunk with another header.
func (s *Store) verifyStoredHeader(expected *ledger.ChunkHeader) error {
	view, err := s.openLocalView(expected.GetFirstVersion())
	if errors.Is(err, errPruned) {
		return nil
	} else if err != nil {
		return err
	}
	defer closeReadOnly(view.file)
	stored, err := view.readHeader()
	if err == nil && stored != *expected {
		err = view.reportError(0, fmt.Errorf("%w: the header differs from the one that was written", ledger.ErrCorrupt))
	}
	return err
}
