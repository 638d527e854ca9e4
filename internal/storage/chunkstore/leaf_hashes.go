package chunkstore

import (
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// HashingArchive is an Archive that hashes records at their source, so that a path through a large chunk does not transfer it.
type HashingArchive interface {
	// FindLeafHashes returns one untrusted hash for each record of a chunk in which no block ends, or nil.
	FindLeafHashes(name ledger.ChunkName) []ledger.Hash
}

// ReadLeafHashes serves a peer's HashingArchive from the sealed chunk that holds version. It authenticates nothing.
func (s *Store) ReadLeafHashes(version ledger.Version) ([]ledger.Hash, error) {
	view, err := s.openViewForPeer(version)
	if err != nil {
		return nil, err
	}
	defer closeReadOnly(view.file)
	if view.getBlockCount() > 1 {
		return nil, fmt.Errorf("hash the records of chunk %s: it has %d blocks, expected 1", view.name, view.getBlockCount())
	}
	return view.hashFrames()
}

// appendAllLeaves appends the records of the chunk, which are not authenticated.
func (v *chunkView) appendAllLeaves(tree *ledger.Tree) (err error) {
	var hashes []ledger.Hash
	file, _ := v.file.(archivedFile)
	if archive, isHashing := file.archive.(HashingArchive); isHashing {
		hashes = archive.FindLeafHashes(v.name)
	}
	if hashes == nil {
		hashes, err = v.hashFrames()
	}
	for _, hash := range hashes {
		tree.AppendLeafHash(hash)
	}
	return err
}

func (v *chunkView) hashFrames() (hashes []ledger.Hash, _ error) {
	start := int64(ledger.GetChunkHeaderSize(v.name.FirstVersion))
	sizeBytes := max(v.framesEnd-start, 0)
	reader := ledger.NewFrameReader(io.NewSectionReader(v.file, start, sizeBytes), int(min(windowBytes, sizeBytes)))
	for version := v.name.FirstVersion; version <= v.lastVersion; version++ {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: frames end after version %d", ledger.ErrTruncated, version-1)
		}
		if err != nil {
			return nil, v.reportError(start+reader.GetOffset(), err)
		}
		hashes = append(hashes, ledger.HashLeaf(frame[ledger.FrameHeaderBytes:]))
	}
	return hashes, nil
}
