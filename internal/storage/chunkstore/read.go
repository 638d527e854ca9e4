package chunkstore

import (
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// ReadFrames returns whole, verified frames from version first: as many as fit
// in maxBytes, and at least one. The result is empty if first is past the end.
// It ends before a damaged frame, which the next call reports as a *DamageError.
func (s *Store) ReadFrames(first ledger.Version, maxBytes int) ([]byte, error) {
	return s.ReadFramesInto(nil, first, maxBytes)
}

// ReadFramesInto is ReadFrames, and reuses the memory of buffer for the result.
func (s *Store) ReadFramesInto(buffer []byte, first ledger.Version, maxBytes int) ([]byte, error) {
	if first == 0 {
		return nil, fmt.Errorf("read frames: version 0 is %w", ErrNotFound)
	}
	frames := buffer[:0]
	next, isFull := first, false
	collectFrame := func(version ledger.Version, frame []byte) bool {
		if len(frames) > 0 && len(frames)+len(frame) > maxBytes {
			isFull = true
			return false
		}
		frames, next = append(frames, frame...), version+1
		isFull = len(frames) >= maxBytes
		return !isFull
	}
	for last := s.GetLastID().Version; next <= last && !isFull; {
		if err := s.scanChunk(next, collectFrame); err != nil {
			if len(frames) > 0 {
				break
			}
			return nil, err
		}
	}
	return frames, nil
}

func (s *Store) scanChunk(first ledger.Version, visit func(ledger.Version, []byte) bool) error {
	view, err := s.openView(first)
	if err != nil {
		return err
	}
	defer closeReadOnly(view.file)
	return view.scanFrames(first, visit)
}

// GetRootHash returns the Merkle root over versions 1 through version. For the
// last version and the last pruned one it reads no file; for another it reads one
// chunk's header, a part of its index and at most one block.
func (s *Store) GetRootHash(version ledger.Version) (ledger.Hash, error) {
	s.mutex.Lock()
	tree := s.getOpenChunkLocked().builder.GetNextHeader().Tree
	if version != 0 && version == s.start.Tree.GetSize() {
		tree = s.start.Tree
	}
	s.mutex.Unlock()
	switch {
	case version == tree.GetSize():
		return tree.GetRootHash(), nil
	case version == 0 || version > tree.GetSize():
		return ledger.Hash{}, fmt.Errorf("get root hash: version %d is %w, expected 1 to %d", version, ErrNotFound, tree.GetSize())
	}
	view, err := s.openView(version)
	if err != nil {
		return ledger.Hash{}, err
	}
	defer closeReadOnly(view.file)
	if version == view.name.LastVersion {
		return view.endRoot, nil
	}
	return view.computeRootHash(version)
}

func (v *chunkView) computeRootHash(version ledger.Version) (ledger.Hash, error) {
	header, err := v.readHeader()
	if err != nil {
		return ledger.Hash{}, err
	}
	completeBlocks, err := v.readBlocks(0, ledger.GetBlockIndex(v.name.FirstVersion, version+1))
	if err != nil {
		return ledger.Hash{}, err
	}
	tree := &header.Tree
	for index := range completeBlocks {
		tree.CompleteBlock(completeBlocks[index].Hash)
	}
	if tree.GetSize() < version {
		if err := v.scanFrames(tree.GetSize()+1, func(frameVersion ledger.Version, frame []byte) bool {
			tree.AppendLeaf(frame[ledger.FrameHeaderBytes:])
			return frameVersion < version
		}); err != nil {
			return ledger.Hash{}, err
		}
	}
	return tree.GetRootHash(), nil
}
