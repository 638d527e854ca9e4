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

// computeRoot returns the root at a version that builder has added. It combines
// the block hashes with the frames of one block, which it reads again.
func computeRoot(handle *chunkHandle, builder *ledger.ChunkBuilder, version ledger.Version) (ledger.Hash, error) {
	tree, blocks := builder.GetHeader().Tree, builder.GetBlocks()
	blockIndex := ledger.GetBlockIndex(handle.name.FirstVersion, version)
	for _, block := range blocks[:blockIndex] {
		tree.CompleteBlock(block.Hash)
	}
	offset := int64(blocks[blockIndex].Offset)
	frames := ledger.NewFrameReader(handle.newReader(offset), blockBufferBytes)
	for tree.GetSize() < version {
		frame, err := frames.ReadFrame()
		if err != nil {
			return ledger.Hash{}, &CheckError{Location: handle.getLocation(offset, tree.GetSize()+1), Err: fmt.Errorf("read record again: %w", err)}
		}
		tree.AppendLeaf(frame[ledger.FrameHeaderBytes:])
		offset += int64(len(frame))
	}
	return tree.GetRootHash(), nil
}
