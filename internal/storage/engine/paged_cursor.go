package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
)

// pagedCursor implements tableCursor.
type pagedCursor struct {
	ctx context.Context
	// keys.Start is nil once a row has reached it.
	keys KeyRange
	// topIndex starts after the entry of index, whose last key is indexLastKey.
	topIndex     topIndex
	topIndexErr  error
	indexLastKey []byte
	index, data  pagedLevel
	// requestedBlock is the last data block that the index has named.
	requestedBlock location
	// checkBlock, unless it is nil, is called after each data block is loaded.
	checkBlock func(blockLocations) error
	// deferredBlock, unless it is zero, holds the current row and has not been read.
	deferredBlock     location
	defersLargeValues bool
}

var pagedCursors = sync.Pool{New: func() any { return new(pagedCursor) }}

func (r *pagedReader) openCursor(ctx context.Context, keys KeyRange) (tableCursor, error) {
	return r.newCursor(ctx, keys), nil
}

func (r *pagedReader) newCursor(ctx context.Context, keys KeyRange) *pagedCursor {
	c := r.newEmptyCursor(ctx, keys)
	c.topIndex, c.topIndexErr = r.skipIndexBefore(ctx, keys.Start)
	return c
}

// openBlockCursor returns a cursor over the rows of one data block, from key on. The table must have an ID.
func (r *pagedReader) openBlockCursor(ctx context.Context, key []byte, block location) (tableCursor, error) {
	c := r.newEmptyCursor(ctx, KeyRange{Start: key})
	if err := c.data.loadBlock(ctx, block); err != nil {
		return nil, cmp.Or(c.closeCursor(), err)
	}
	return c, nil
}

func (r *pagedReader) newEmptyCursor(ctx context.Context, keys KeyRange) *pagedCursor {
	c := pagedCursors.Get().(*pagedCursor)
	c.ctx, c.keys, c.checkBlock, c.defersLargeValues, c.topIndexErr, c.requestedBlock = ctx, keys, nil, false, nil, location{}
	c.index.handle, c.index.remainder = readaheadHandle{file: r.file}, nil
	c.data.handle, c.data.remainder = readaheadHandle{file: r.file}, nil
	return c
}

func (c *pagedCursor) findNextBlock() (_ blockLocations, found bool, err error) {
	for err = c.topIndexErr; err == nil; {
		switch {
		case len(c.index.remainder) > 0:
			if err = c.index.advanceRow(); err == nil && bytes.Compare(c.index.Key, c.keys.Start) >= 0 {
				block, err := decodeLocations(c.index.Value)
				return block, err == nil, err
			}
		case len(c.topIndex.entries) > 0:
			err = c.loadIndexBlock()
			c.indexLastKey, c.topIndex.entries = c.topIndex.getLastKey(0), c.topIndex.entries[1:]
		default:
			return blockLocations{}, false, nil
		}
	}
	return blockLocations{}, false, err
}

// loadIndexBlock loads the block of the first entry of c.topIndex. A block of a resident tail is verified once, and then used in place.
func (c *pagedCursor) loadIndexBlock() error {
	block, tail := c.topIndex.entries[0].location, c.index.handle.file.tail.Load()
	if content := tail.getVerifiedIndexBlock(block); content != nil {
		c.index.Key, c.index.remainder = c.index.Key[:0], content
		return nil
	}
	err := c.index.loadRows(c.ctx, block, c.topIndex.getLastKey(0))
	if err == nil {
		tail.addVerifiedIndexBlock(block, c.index.remainder)
	}
	return err
}

func (c *pagedCursor) readRow(row *Row) (found bool, err error) {
	for {
		if len(c.data.remainder) == 0 {
			block, found, err := c.findNextBlock()
			if found && c.deferLargeRow(block.location, c.index.Key, row) {
				c.keys.Start = nil
				return c.keys.endsAfter(row.Key), nil
			}
			if found {
				c.requestedBlock = block.location
				err = c.data.loadRows(c.ctx, block.location, c.index.Key)
			}
			if found && err == nil && c.checkBlock != nil {
				err = c.checkBlock(block)
			}
			if !found || err != nil {
				return false, err
			}
		}
		if err := c.data.advanceRow(); err != nil {
			return false, err
		}
		if c.keys.Start == nil || bytes.Compare(c.data.Key, c.keys.Start) >= 0 {
			c.keys.Start, *row = nil, c.data.Row
			return c.keys.endsAfter(row.Key), nil
		}
	}
}

// matchesIndexes reports false if the current row ends a block, and an index has another key for that block.
func (c *pagedCursor) matchesIndexes() bool {
	return len(c.data.remainder) > 0 || bytes.Equal(c.data.Key, c.index.Key) && (len(c.index.remainder) > 0 || bytes.Equal(c.data.Key, c.indexLastKey))
}

func (c *pagedCursor) closeCursor() error {
	err := errors.Join(c.index.closeHandles(), c.data.closeHandles())
	c.index.handle.file, c.data.handle.file, c.topIndex, c.indexLastKey = nil, nil, topIndex{}, nil
	c.index.remainder, c.index.Value = nil, nil // They may alias a tail.
	if c.data.largeBuffer != nil {
		largeBlockBuffers.Put(c.data.largeBuffer)
		c.data.largeBuffer, c.data.Value, c.data.remainder = nil, nil, nil
	}
	if cap(c.data.decompressed) <= maxReadaheadBytes {
		pagedCursors.Put(c)
	}
	return err
}
