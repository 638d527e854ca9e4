package deletionindex

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// errDamaged reports reachable storage that lacks a block, or holds other bytes.
var errDamaged = errors.New("run is missing or damaged")

// readBlocks returns the authenticated content of adjacent blocks.
func (l Location) readBlocks(ctx context.Context, versions versionRange, blocks []child) ([]byte, error) {
	first, sizeBytes := blocks[0].pointer, 0
	for _, block := range blocks {
		sizeBytes += int(min(block.pointer.SizeBytes, maxBlockBytes))
	}
	name, content := l.getPath(versions, formatPartName(first.Part)), bytes.NewBuffer(make([]byte, 0, sizeBytes))
	if err := l.Bucket.ReadObject(ctx, name, int64(first.Offset), int64(sizeBytes), content); errors.Is(err, objectstore.ErrNotFound) {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	} else if err != nil {
		return nil, err
	}
	whole := content.Bytes()
	for _, block := range blocks {
		if actual := content.Next(int(block.pointer.SizeBytes)); len(actual) != int(block.pointer.SizeBytes) || sha256.Sum256(actual) != block.pointer.Hash {
			return nil, fmt.Errorf("%w: the block at offset %d of %s does not have SHA-256 %x", errDamaged, block.pointer.Offset, name, block.pointer.Hash)
		}
	}
	return whole, nil
}

// readBlocks tries each location. If all fail, it returns the error of the first.
func (x *Index) readBlocks(ctx context.Context, versions versionRange, blocks ...child) ([]byte, error) {
	var firstErr error
	for _, location := range x.options.Locations {
		if !location.mayHoldRange(versions) {
			continue
		}
		content, err := location.readBlocks(ctx, versions, blocks)
		if err == nil {
			x.recordResult(task{taskRead, versions}, nil)
			return content, nil
		}
		// The local ledger can always replace a local run. A shared run may be the only trace of its deletes, and is kept.
		if firstErr == nil && (errors.Is(err, errDamaged) || !x.options.IsShared && iofault.Classify(err) == iofault.Unreadable) {
			x.suspects.Store(versions, true)
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if firstErr != nil && ctx.Err() == nil && !errors.Is(firstErr, errDamaged) && x.recordResult(task{taskRead, versions}, firstErr) {
		x.options.Logger.Warn("a run of the deletion index cannot be read", "first_version", versions.First, "last_version", versions.Last, "error", firstErr)
	}
	return nil, firstErr
}

func (x *Index) readInnerBlock(ctx context.Context, versions versionRange, pointer blockPointer) (innerBlock, error) {
	content, err := x.readBlocks(ctx, versions, child{pointer: pointer})
	if err != nil {
		return innerBlock{}, err
	}
	block, err := decodeInnerBlock(content)
	if err != nil {
		return innerBlock{}, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return block, nil
}

// findPredecessor returns the highest entry of searched that is at most target, or the zero entry.
func (x *Index) findPredecessor(ctx context.Context, searched run, target entry) (_ entry, err error) {
	if err := x.lookupSlots.Acquire(ctx, 1); err != nil {
		return entry{}, err
	}
	defer x.lookupSlots.Release(1)
	for pointer := searched.Root; ; {
		block, isCached := x.innerBlocks.Get(pointer.Hash)
		if !isCached {
			if block, err = x.readInnerBlock(ctx, searched.versionRange, pointer); err != nil {
				return entry{}, err
			}
			x.innerBlocks.Put(pointer.Hash, block, (len(block.children)+cacheOverheadChildren)*cachedChildBytes)
		}
		count := sort.Search(len(block.children), func(index int) bool { return compareEntries(block.children[index].first, target) > 0 })
		if count == 0 {
			return entry{}, nil
		}
		if pointer = block.children[count-1].pointer; block.height > 1 {
			continue
		}
		leaf, err := x.readBlocks(ctx, searched.versionRange, block.children[count-1])
		var found entry
		for ; len(leaf) > 0 && compareEntries(decodeEntry(leaf), target) <= 0; leaf = leaf[entryBytes:] {
			found = decodeEntry(leaf)
		}
		return found, err
	}
}

// runCursor reads the entries of a run in order, without the cache.
type runCursor struct {
	index    *Index
	versions versionRange
	// pending holds the unread inner blocks, the next one last.
	pending []blockPointer
	leaves  []byte
	current entry
}

func (x *Index) newCursor(source run) *runCursor {
	return &runCursor{index: x, versions: source.versionRange, pending: []blockPointer{source.Root}}
}

// readEntry sets c.current, or reports false at the end of the run.
func (c *runCursor) readEntry(ctx context.Context) (bool, error) {
	for len(c.leaves) == 0 {
		if len(c.pending) == 0 {
			return false, nil
		}
		if err := c.readPendingBlock(ctx); err != nil {
			return false, err
		}
	}
	previous := c.current
	if c.current, c.leaves = decodeEntry(c.leaves), c.leaves[entryBytes:]; compareEntries(previous, c.current) >= 0 {
		return false, fmt.Errorf("%w: the entries of versions %d to %d do not ascend", errDamaged, c.versions.First, c.versions.Last)
	}
	return true, nil
}

func (c *runCursor) readPendingBlock(ctx context.Context) error {
	last := len(c.pending) - 1
	block, err := c.index.readInnerBlock(ctx, c.versions, c.pending[last])
	if c.pending = c.pending[:last]; err != nil || len(block.children) == 0 {
		return err
	}
	if block.height > 1 {
		for _, listed := range slices.Backward(block.children) {
			c.pending = append(c.pending, listed.pointer)
		}
		return nil
	}
	if c.leaves, err = c.index.readBlocks(ctx, c.versions, block.children...); err != nil {
		return err
	}
	return c.index.waitForBytes(ctx, len(c.leaves))
}
