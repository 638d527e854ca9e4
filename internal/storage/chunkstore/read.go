package chunkstore

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/bufferpool"
	"hubbard.example/ledgerkv/ledger"
)

const maxPreallocatedBytes = 1 << 20

// errBufferFull ends a visit of frames.
var errBufferFull = errors.New("buffer is full")

// ReadFrames returns whole, authenticated frames from version first: as many as fit
// in maxBytes, and at least one. The result is empty if first is past the end.
// It ends before a damaged block, which the next call reports as a *DamageError.
func (s *Store) ReadFrames(first ledger.Version, maxBytes int) ([]byte, error) {
	return s.ReadFramesInto(nil, first, maxBytes)
}

// ReadFramesInto is ReadFrames, and reuses the memory of buffer for the result.
func (s *Store) ReadFramesInto(buffer []byte, first ledger.Version, maxBytes int) ([]byte, error) {
	return s.readFramesThrough(buffer, first, s.GetLastID().Version, maxBytes)
}

// ReadConfirmedFrames is ReadFrames, and ends at GetConfirmedID.
func (s *Store) ReadConfirmedFrames(first ledger.Version, maxBytes int) ([]byte, error) {
	return s.readFramesThrough(nil, first, s.GetConfirmedID().Version, maxBytes)
}

func (s *Store) readFramesThrough(buffer []byte, first, last ledger.Version, maxBytes int) ([]byte, error) {
	if first == 0 {
		return nil, fmt.Errorf("read frames: version 0 is %w", ErrNotFound)
	}
	frames := buffer[:0]
	reader := s.NewRecordReader()
	defer reader.Close()
	err := reader.visitFrames(first, last, func(frame []byte) error {
		if len(frames) > 0 && len(frames)+len(frame) > maxBytes {
			return errBufferFull
		}
		if size := len(frames) + len(frame); size > cap(frames) {
			// Growing in steps would allocate five times the result.
			expectedBytes := int(min(last-first+1, ledger.Version(maxPreallocatedBytes/len(frame)+1))) * len(frame)
			frames = append(bufferpool.AcquireBuffer(max(min(max(expectedBytes, 2*size), maxBytes), size)), frames...)
		}
		if frames = append(frames, frame...); len(frames) >= maxBytes {
			return errBufferFull
		}
		return nil
	})
	if err != nil && len(frames) == 0 {
		return nil, err
	}
	return frames, nil
}

// GetRootHash returns the authenticated Merkle root over versions 1 through version.
// For the last version it reads no file, and for the last pruned one no archived file.
func (s *Store) GetRootHash(version ledger.Version) (ledger.Hash, error) {
	s.mutex.Lock()
	tree := s.getOpenChunkLocked().builder.GetNextHeader().Tree
	name, _ := s.findSealedChunkLocked(version)
	isChunkEnd := version == name.LastVersion || version == s.start.Tree.GetSize()
	s.mutex.Unlock()
	var err error
	switch {
	case version == tree.GetSize():
	case version == 0 || version > tree.GetSize():
		err = fmt.Errorf("get root hash: version %d is %w, expected 1 to %d", version, ErrNotFound, tree.GetSize())
	case isChunkEnd:
		tree, err = s.getBoundaryTree(version)
	default:
		cursor := treeCursor{reader: s.NewRecordReader()}
		defer cursor.reader.Close()
		err = cursor.advanceTo(version)
		tree = cursor.tree
	}
	if err != nil {
		return ledger.Hash{}, err
	}
	return tree.GetRootHash(), nil
}
