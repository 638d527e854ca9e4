package audit

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// blockBufferBytes is small, since computeRoot reads at most one block of frames.
const blockBufferBytes = 4 << 10

// rootFinder computes the Merkle root at past versions, so that no leaf hashes are retained.
type rootFinder struct {
	files   []chunkFile
	genesis *ledger.Genesis
	// cached is the last chunk scanned. Checkpoint sizes never decrease, so one suffices.
	cached *chunkScan
}

// findRoot returns the root at version, which must be in or after the first file.
func (f *rootFinder) findRoot(ctx context.Context, version ledger.Version) (root ledger.Hash, err error) {
	file := f.files[findChunkIndex(f.files, version)]
	_, err = scanChunk(file, f.genesis, func(scan *chunkScan) (err error) {
		if f.cached == nil || f.cached.handle.name.FirstVersion != file.name.FirstVersion {
			if err := scan.skipFrames(ctx); err != nil {
				return err
			}
			f.cached = scan
		}
		if version > f.cached.getLastVersion() {
			return newCheckError(f.cached.frameLocation, "version %d is missing", version)
		}
		root, err = computeRoot(scan.handle, f.cached.builder, version)
		return err
	})
	return root, err
}

// computeRoot returns the root at a version that builder has added, or that its header
// ends at. It combines the block hashes with the frames of one block, which it reads again.
func computeRoot(handle *chunkHandle, builder *ledger.ChunkBuilder, version ledger.Version) (root ledger.Hash, err error) {
	tree, blocks := builder.GetHeader().Tree, builder.GetBlocks()
	if version == tree.GetSize() {
		return tree.GetRootHash(), nil
	}
	blockIndex := ledger.GetBlockIndex(handle.name.FirstVersion, version)
	for _, block := range blocks[:blockIndex] {
		tree.CompleteBlock(block.Hash)
	}
	// The whole block is read, to confirm that its frames are those that builder has added.
	expected := tree
	if expected.CompleteBlock(blocks[blockIndex].Hash); expected.GetSize() > builder.GetLastID().Version {
		expected = builder.GetNextHeader().Tree
	}
	offset := int64(blocks[blockIndex].Offset)
	start := handle.getLocation(offset, tree.GetSize()+1)
	frames := ledger.NewFrameReader(handle.newReader(offset), blockBufferBytes)
	for tree.GetSize() < expected.GetSize() {
		frame, err := frames.ReadFrame()
		if err != nil {
			return ledger.Hash{}, &CheckError{Location: handle.getLocation(offset, tree.GetSize()+1), Err: fmt.Errorf("read record again: %w", err)}
		}
		if tree.AppendLeaf(frame[ledger.FrameHeaderBytes:]); tree.GetSize() == version {
			root = tree.GetRootHash()
		}
		offset += int64(len(frame))
	}
	if tree != expected {
		return ledger.Hash{}, &CheckError{Location: start, Err: errChunkChanged}
	}
	return root, nil
}
