// Package chunkstore keeps a replica's committed records in chunk files.
//
// A chunk is open (being filled), pending (it has its footer, but is not yet
// durable and keeps its ".open" name) or sealed. Appends fill a buffer, WriteBuffered
// moves that to the page cache, and Sync makes chunks durable and seals them.
//
// Invariants:
//   - File contents come from ledger.ChunkBuilder and the frames alone.
//   - Every record, hash and header that a read returns is authenticated against
//     the Merkle tree in memory, which the replica compares with signed roots.
//   - A file gets its ".chunk" name only after its content, and the content and
//     directory entries of all earlier chunks, are durable.
//   - The ledger directory holds chunks only. Temporary files are in the sibling
//     "<directory>.tmp"; bytes that Open excludes are kept in "<directory>.damaged".
//   - The file "<directory>.pruned", if it exists, holds the header of the first
//     local chunk. Earlier versions are read from the Archive, and no lock is
//     held meanwhile. Open, AppendFrames and Sync never use the Archive.
package chunkstore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/compact"

	"hubbard.example/ledgerkv/internal/base/lru"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// writeThresholdBytes is the buffer size at which an append writes to the file itself.
	writeThresholdBytes = 512 << 10
	// maxPendingChunks bounds the file descriptors and memory that wait for Sync.
	maxPendingChunks = 256

	writeCategory vfs.DiskWriteCategory = "ledger"
)

// Store is the ledger directory of one replica. One goroutine at a time calls
// AppendFrames; every other method is safe from any goroutine.
type Store struct {
	fs        vfs.FS
	directory string
	genesis   *ledger.Genesis

	archive         atomic.Pointer[Archive]
	archivedVersion atomic.Uint64
	appendedBytes   atomic.Int64
	// firstLocalVersion repeats that of start, for callers that must not wait for the write that holds mutex.
	firstLocalVersion atomic.Uint64
	// isIncomplete is set while chunks are deferred.
	isIncomplete atomic.Bool
	// verifiedStamps holds the readStamp that each local sealed chunk had when this Store last authenticated it.
	verifiedStamps sync.Map
	// detachedExtents caches the results of findDetachedExtent by detachedFileKey.
	detachedExtents sync.Map
	// intactVersions caches the results of findIntactVersions by damagedFileKey.
	intactVersions sync.Map

	summaries *lru.Cache[ledger.ChunkName, *chunkSummary]
	// indexPages holds pages of the chunks' indexes by their SHA-256.
	indexPages *lru.Cache[ledger.Hash, []byte]
	// subtreeHashes holds authentic hashes of the nodes from minCachedSubtreeLevel on.
	subtreeHashes *lru.Cache[compact.NodeID, ledger.Hash]
	// needsSync is read by the loop, which must not wait for the write that holds mutex.
	needsSync atomic.Bool
	// boundaryTrees holds results of getBoundaryTree, and proofTrees the trees that a treeCursor has passed.
	boundaryTrees, proofTrees *lru.Cache[ledger.Version, ledger.Tree]
	// appendedLeaves holds those of the last block that this Store has appended. mutex guards it.
	appendedLeaves blockLeaves
	// unwrittenLeaves holds the encoded slots of the leaf cache that wait for WriteBuffered. mutex guards it.
	unwrittenLeaves [][]byte

	// recoveredVersion is the last version that Open found in the files. AppendFrames owns replayed.
	recoveredVersion ledger.Version
	replayed         storedFrames
	recoveredDamage  error

	// Lock order: syncMutex or repairMutex, then renameMutex, then writeMutex, then mutex.
	// An append that fits into the buffer and the chunk takes only mutex, which no other caller holds during a write.

	// syncMutex serializes Sync, StartWriteback and Close.
	syncMutex sync.Mutex
	// repairMutex serializes ReplaceChunk and Prune.
	repairMutex sync.Mutex
	// renameMutex keeps a file's name valid from its lookup until it is opened.
	renameMutex sync.RWMutex
	// writeMutex serializes the writes to chunk files. It is never held during an fsync.
	writeMutex sync.Mutex

	mutex sync.Mutex
	// start is the state before the first local chunk.
	start ledger.ChunkHeader
	// sealedFirsts holds the first version of each local sealed chunk, and of each run
	// of missing ones. A range ends where the next one, or unsealed[0], starts.
	sealedFirsts []ledger.Version
	// unsealed holds the pending chunks, then the open chunk.
	unsealed []*unsealedChunk
	// confirmedID is the highest record that AppendFrames or ConfirmThrough has received. Only confirmedMutex guards it.
	confirmedID    ledger.TransactionID
	confirmedMutex sync.Mutex
	// attestations holds those of the last chunks that this Store has written from their start, once computesAttestations is set.
	attestations         []*ledger.ChunkAttestation
	computesAttestations bool
	// buffer holds the open chunk's frames that are not yet written.
	buffer []byte
	// terminalErr is ErrClosed or the first failure of a sync. After a failed
	// fsync the page cache cannot be trusted, so the operation is not retried.
	terminalErr error
}

type unsealedChunk struct {
	builder *ledger.ChunkBuilder
	// syncFile is a second handle, because vfs.File forbids a sync concurrent with a write. It is opened
	// before the first write: a later descriptor would miss a writeback error that another has received.
	file, syncFile vfs.File
	// writtenBytes changes under both writeMutex and mutex.
	writtenBytes int64
	// attestation, unless nil, has hashed the written bytes. writeMutex guards it.
	attestation *AttestationWriter
	// damagedOffset is the lowest offset at which a read failed, or 0.
	damagedOffset int64
	// Guarded by syncMutex.
	syncedBytes    int64
	writebackBytes int64
	indexedBytes   int64
}

func (c *unsealedChunk) getOpenName() ledger.ChunkName {
	return ledger.ChunkName{FirstVersion: c.builder.GetHeader().GetFirstVersion()}
}

// writeAt writes data at an explicit offset, so that a failed write can be repeated.
func (c *unsealedChunk) writeAt(data []byte, offset int64) error {
	err := c.writeAndHash(data, offset)
	if err == nil {
		c.writtenBytes = offset + int64(len(data))
	}
	return err
}

// writeAndHash is the part of writeAt that needs only writeMutex.
func (c *unsealedChunk) writeAndHash(data []byte, offset int64) error {
	if _, err := c.file.WriteAt(data, offset); err != nil {
		return fmt.Errorf("write %d bytes at offset %d of chunk %s: %w", len(data), offset, c.getOpenName(), err)
	}
	if c.attestation != nil && offset == c.writtenBytes {
		_, _ = c.attestation.Write(data)
	} else {
		c.attestation = nil
	}
	return nil
}

func (c *unsealedChunk) closeFile() error {
	if err := errors.Join(c.file.Close(), c.syncFile.Close()); err != nil {
		return fmt.Errorf("close chunk %s: %w", c.getOpenName(), err)
	}
	return nil
}

// AppendFrames appends whole frames of committed records. It skips versions
// that the ledger already holds and returns ErrVersionGap if one is omitted.
// After an error the frames before the failing one remain appended, and after a
// write error, such as a full disk, the call can be repeated.
//
// It does not fsync, unless maxPendingChunks chunks wait for Sync.
func (s *Store) AppendFrames(frames []byte) error {
	if err := s.compareReplayedFrames(frames); err != nil {
		return err
	}
	s.appendedBytes.Add(int64(len(frames)))
	for {
		remainder, err := s.appendWithinPendingLimit(frames)
		if err != nil || len(remainder) == 0 {
			return err
		}
		if err := s.Sync(); err != nil {
			return err
		}
		frames = remainder
	}
}

// GetAppendedBytes returns the size of all frames that AppendFrames has received.
func (s *Store) GetAppendedBytes() int64 {
	return s.appendedBytes.Load()
}

func (s *Store) appendWithinPendingLimit(frames []byte) (remainder []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.terminalErr != nil {
		return nil, s.terminalErr
	}
	for len(frames) > 0 && len(s.unsealed) <= maxPendingChunks {
		var frame []byte
		if frame, frames, err = ledger.CutFrame(frames); err == nil {
			err = s.appendFrameLocked(frame)
		}
		if err != nil {
			return nil, fmt.Errorf("append to the ledger after record %s: %w", s.getOpenChunkLocked().builder.GetLastID(), err)
		}
	}
	return frames, nil
}

func (s *Store) appendFrameLocked(frame []byte) error {
	id, _, err := ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:])
	if err != nil {
		return err
	}
	builder := s.getOpenChunkLocked().builder
	switch lastID := builder.GetLastID(); {
	case id.Version == lastID.Version && id != lastID:
		return fmt.Errorf("%w: replayed record is %s", ErrDiverged, id)
	case id.Version <= lastID.Version:
		s.ConfirmThrough(id)
		return nil
	case id.Version > lastID.Version+1:
		return fmt.Errorf("%w: record has version %d, expected %d", ErrVersionGap, id.Version, lastID.Version+1)
	case !builder.HasCapacity(len(frame)):
		err = s.writeDuringAppendLocked(s.completeOpenChunkLocked)
	case len(s.buffer) >= writeThresholdBytes:
		err = s.writeDuringAppendLocked(s.writeBufferedLocked)
	}
	if err != nil {
		return err
	}
	if err := s.getOpenChunkLocked().builder.AddFrame(frame); err != nil {
		return err
	}
	s.addAppendedLeafLocked(id.Version, leaf{hash: s.getOpenChunkLocked().builder.GetLastLeafHash(), frameBytes: len(frame)})
	s.buffer = append(s.buffer, frame...)
	s.ConfirmThrough(id)
	return nil
}

// MayAppendWrite reports whether AppendFrames is likely to wait for the file system, given sizeBytes of frames.
func (s *Store) MayAppendWrite(sizeBytes int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.buffer)+sizeBytes >= writeThresholdBytes || !s.getOpenChunkLocked().builder.HasCapacity(sizeBytes)
}

// writeDuringAppendLocked calls write under writeMutex too. It releases mutex in between, while no other append can run.
func (s *Store) writeDuringAppendLocked(write func() error) error {
	s.mutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	return write()
}

// completeOpenChunkLocked writes the footer and starts the next chunk. Each step is idempotent.
func (s *Store) completeOpenChunkLocked() error {
	if err := s.writeBufferedLocked(); err != nil {
		return err
	}
	chunk := s.getOpenChunkLocked()
	if err := chunk.writeAt(chunk.builder.AppendFooter(nil), chunk.builder.GetSize()); err != nil {
		return err
	}
	if err := s.startChunkLocked(chunk.builder.GetNextHeader()); err != nil {
		return err
	}
	s.addAttestationLocked(chunk)
	return nil
}

func (s *Store) startChunkLocked(header *ledger.ChunkHeader) error {
	chunk, err := s.openUnsealedChunk(ledger.NewChunkBuilder(s.genesis, header), 0)
	if err != nil {
		return err
	}
	if s.computesAttestations {
		chunk.attestation = NewAttestationWriter()
	}
	if err := chunk.writeAt(header.AppendEncoding(nil, s.genesis), 0); err != nil {
		return errors.Join(err, chunk.closeFile())
	}
	s.setUnsealedLocked(append(s.unsealed, chunk))
	return nil
}

func (s *Store) openUnsealedChunk(builder *ledger.ChunkBuilder, writtenBytes int64) (*unsealedChunk, error) {
	chunk := &unsealedChunk{builder: builder, writtenBytes: writtenBytes}
	file, err := s.fs.OpenReadWrite(s.getChunkPath(chunk.getOpenName()), writeCategory)
	if err != nil {
		return nil, fmt.Errorf("open chunk %s for writing: %w", chunk.getOpenName(), err)
	}
	if chunk.syncFile, err = s.fs.Open(s.getChunkPath(chunk.getOpenName())); err != nil {
		return nil, fmt.Errorf("open chunk %s for syncing: %w", chunk.getOpenName(), errors.Join(err, file.Close()))
	}
	chunk.file = file
	return chunk, nil
}

// WriteBuffered writes the records that were appended before the call to the file system, without fsync.
func (s *Store) WriteBuffered() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeBufferedLocked()
}

// writeBufferedLocked also needs writeMutex. It releases mutex during the writes, so appends may extend the buffer meanwhile.
func (s *Store) writeBufferedLocked() error {
	if s.terminalErr != nil || len(s.buffer) == 0 {
		return s.terminalErr
	}
	chunk, frames, leafSlots := s.getOpenChunkLocked(), s.buffer, s.unwrittenLeaves
	s.unwrittenLeaves = nil
	s.mutex.Unlock()
	err := chunk.writeAndHash(frames, chunk.writtenBytes)
	for _, slot := range leafSlots {
		s.writeLeafSlot(slot)
	}
	s.mutex.Lock()
	if err == nil {
		chunk.writtenBytes += int64(len(frames))
		s.buffer = s.buffer[:copy(s.buffer, s.buffer[len(frames):])]
	}
	return err
}

// GetNextHeader returns the tree, the term and the time after the last appended record.
func (s *Store) GetNextHeader() ledger.ChunkHeader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *s.getOpenChunkLocked().builder.GetNextHeader()
}

// GetLastID returns the ID of the last appended record.
func (s *Store) GetLastID() ledger.TransactionID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getOpenChunkLocked().builder.GetLastID()
}

func (s *Store) getOpenChunkLocked() *unsealedChunk {
	return s.unsealed[len(s.unsealed)-1]
}
