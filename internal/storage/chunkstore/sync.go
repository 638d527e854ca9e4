package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/ledger"
)

// WritebackBytes is the most that a chunk adds to the disk's queue at a time, ahead of a WAL sync.
const WritebackBytes = 128 << 10

// writebackAlignmentBytes keeps writeback off the pages that the next append rewrites.
const writebackAlignmentBytes = 64 << 10

// writtenRange is the part of an unsealed chunk that was written at one instant.
type writtenRange struct {
	chunk     *unsealedChunk
	sizeBytes int64
}

// NeedsSync reports whether a completed chunk waits to be sealed.
func (s *Store) NeedsSync() bool {
	return s.needsSync.Load()
}

func (s *Store) setUnsealedLocked(chunks []*unsealedChunk) {
	s.unsealed = chunks
	s.needsSync.Store(len(chunks) > 1)
}

// Sync makes every record appended before the call durable, and seals the
// pending chunks. It does not block AppendFrames during an fsync. After a failed
// fsync or rename, every later append and sync returns that error.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return s.syncExclusively()
}

// syncExclusively requires syncMutex.
func (s *Store) syncExclusively() error {
	ranges, err := s.writeAndListRanges()
	if err != nil {
		return err
	}
	if err := s.syncRanges(ranges); err != nil {
		return s.recordTerminalError(err)
	}
	if err := s.sealChunks(ranges[:len(ranges)-1]); err != nil {
		return s.recordTerminalError(err)
	}
	s.writeOpenIndex(ranges[len(ranges)-1])
	return nil
}

func (s *Store) writeAndListRanges() ([]writtenRange, error) {
	if err := s.WriteBuffered(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ranges := make([]writtenRange, len(s.unsealed))
	for index, chunk := range s.unsealed {
		ranges[index] = writtenRange{chunk: chunk, sizeBytes: chunk.writtenBytes}
	}
	return ranges, nil
}

// syncRanges makes the ranges and their ".open" directory entries durable. The
// entries precede any rename, so a crash leaves no gap before a sealed chunk.
func (s *Store) syncRanges(ranges []writtenRange) error {
	hasNewFile := false
	for _, written := range ranges {
		if written.sizeBytes == written.chunk.syncedBytes {
			continue
		}
		if err := written.chunk.flushFile(vfs.File.SyncData); err != nil {
			return err
		}
		hasNewFile = hasNewFile || written.chunk.syncedBytes == 0
		written.chunk.syncedBytes = written.sizeBytes
	}
	if hasNewFile {
		return durable.SyncDirectory(s.fs, s.directory)
	}
	return nil
}

func (c *unsealedChunk) flushFile(flush func(vfs.File) error) error {
	if err := flush(c.syncFile); err != nil {
		return fmt.Errorf("sync chunk %s: %w", c.getOpenName(), err)
	}
	return nil
}

// rewriteUnsyncedBytes marks the bytes of a chunk from syncedBytes on as dirty. After a failed writeback, Linux keeps
// the unwritten pages as clean, also for the next process: Open would accept their records, and its fsync would skip them.
func (s *Store) rewriteUnsyncedBytes(name ledger.ChunkName, syncedBytes int64) error {
	file, err := s.fs.OpenReadWrite(s.getChunkPath(name), writeCategory)
	if err != nil {
		return fmt.Errorf("open chunk %s for writing: %w", name, err)
	}
	defer func() { _ = file.Close() }() // The sync at the end of Open reports a writeback error that nobody has received.
	buffer := make([]byte, WritebackBytes)
	for offset := syncedBytes; ; offset += int64(len(buffer)) {
		count, readErr := file.ReadAt(buffer, offset)
		if count > 0 {
			if _, err := file.WriteAt(buffer[:count], offset); err != nil {
				return fmt.Errorf("write chunk %s again from offset %d: %w", name, offset, err)
			}
		}
		if errors.Is(readErr, io.EOF) || readErr == nil && count < len(buffer) {
			return nil
		} else if readErr != nil {
			return wrapChunkError(name, offset, readErr)
		}
	}
}

func (s *Store) sealChunks(pending []writtenRange) error {
	if len(pending) == 0 {
		return nil
	}
	for _, written := range pending {
		if err := s.sealOldestChunk(written.chunk); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(s.fs, s.directory)
}

func (s *Store) sealOldestChunk(chunk *unsealedChunk) error {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	sealedName := getSealedName(chunk.builder)
	if err := s.renameFile(s.getChunkPath(chunk.getOpenName()), s.getChunkPath(sealedName)); err != nil {
		return err
	}
	s.mutex.Lock()
	s.sealedFirsts = append(s.sealedFirsts, sealedName.FirstVersion)
	s.setUnsealedLocked(slices.Delete(s.unsealed, 0, 1))
	s.mutex.Unlock()
	return chunk.closeFile()
}

func getSealedName(builder *ledger.ChunkBuilder) ledger.ChunkName {
	return ledger.ChunkName{FirstVersion: builder.GetHeader().GetFirstVersion(), LastVersion: builder.GetLastID().Version}
}

// StartWriteback starts asynchronous writeback of the written bytes, so that the
// next Sync has little to write. It gives no durability.
func (s *Store) StartWriteback() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	ranges, err := s.writeAndListRanges()
	if err != nil {
		return err
	}
	for _, written := range ranges {
		alignedBytes := written.sizeBytes - written.sizeBytes%writebackAlignmentBytes
		startedBytes := max(written.chunk.syncedBytes, written.chunk.writebackBytes)
		if alignedBytes <= startedBytes {
			continue
		}
		// All replicas append a large record at once, so it is spread over several calls.
		alignedBytes = min(alignedBytes, startedBytes+max(2, (alignedBytes-startedBytes)/WritebackBytes/4)*WritebackBytes)
		// A writeback error is reported once; a later fsync would succeed without the data.
		if err := written.chunk.flushFile(func(file vfs.File) (err error) {
			// Each call first waits for the previous one's bytes.
			for err == nil && startedBytes < alignedBytes {
				startedBytes = min(startedBytes+WritebackBytes, alignedBytes)
				err = host.StartWriteback(file, startedBytes)
			}
			return err
		}); err != nil {
			return s.recordTerminalError(err)
		}
		written.chunk.writebackBytes = alignedBytes
	}
	return nil
}

// Close syncs and releases the files. A second call does nothing.
func (s *Store) Close() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	err := s.syncExclusively()
	if errors.Is(err, ErrClosed) {
		return nil
	}
	return errors.Join(err, s.closeFiles(), s.truncateAlteredRecords())
}

func (s *Store) closeFiles() (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.terminalErr = ErrClosed
	for _, chunk := range s.unsealed {
		err = errors.Join(err, chunk.closeFile())
	}
	return err
}

func (s *Store) recordTerminalError(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.terminalErr = err
	return err
}
