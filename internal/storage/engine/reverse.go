package engine

import (
	"bytes"
	"context"
)

// retreatRow is advanceRow of a reverse cursor, all of whose spans overlap its keys.
func (c *runCursor) retreatRow(ctx context.Context) (found bool, err error) {
	for ; len(c.spans) > 0; c.spans = c.spans[:len(c.spans)-1] {
		last := &c.spans[len(c.spans)-1]
		if c.isDeferred = c.iterator == nil && !c.isDeferred && c.keys.endsAfter(last.End); c.isDeferred {
			c.Row = Row{Key: last.End}
			return true, nil
		}
		if found, err = c.advanceInSpan(ctx, last, tableReader.openReverseCursor); found || err != nil {
			return err == nil, last.table.describeError(err)
		}
	}
	return false, nil
}

// rowStack holds rows of one block, whose keys can be decoded only in ascending order.
type rowStack struct {
	rows []Row
	keys []byte
}

// loadRows reads the rest of block, up to and including its first row at or above end. The values alias the block.
func (s *rowStack) loadRows(block *blockCursor, end []byte) error {
	for s.rows, s.keys = s.rows[:0], s.keys[:0]; len(block.remainder) > 0; {
		if err := block.advanceRow(); err != nil {
			return err
		}
		s.keys = append(s.keys, block.Key...)
		if s.rows = append(s.rows, Row{Key: s.keys[len(s.keys)-len(block.Key):], Value: block.Value}); bytes.Compare(block.Key, end) >= 0 {
			break
		}
	}
	return nil
}

func (s *rowStack) popRow() (row Row) {
	row, s.rows = s.rows[len(s.rows)-1], s.rows[:len(s.rows)-1]
	return row
}

// pagedReverseCursor implements tableCursor. It holds one index block and one data block.
type pagedReverseCursor struct {
	// pagedCursor only loads the blocks.
	*pagedCursor
	// unread lists the index blocks before that of indexRows.
	unread              topIndex
	indexRows, dataRows rowStack
}

func (r *pagedReader) openReverseCursor(ctx context.Context, keys KeyRange) (tableCursor, error) {
	top, err := r.loadTopIndex(ctx)
	if err != nil {
		return nil, err
	}
	entryCount := min(len(top.entries)-len(top.skipBefore(keys.End).entries)+1, len(top.entries))
	return &pagedReverseCursor{pagedCursor: r.newCursor(ctx, keys), unread: topIndex{top.keys, top.entries[:entryCount]}}, nil
}

func (c *pagedReverseCursor) readRow(row *Row) (found bool, err error) {
	for err == nil {
		switch {
		case len(c.dataRows.rows) > 0:
			if *row = c.dataRows.popRow(); c.keys.endsAfter(row.Key) {
				return bytes.Compare(row.Key, c.keys.Start) >= 0, nil
			}
		case len(c.indexRows.rows) > 0:
			err = c.loadDataBlock(c.indexRows.popRow())
		case len(c.unread.entries) > 0:
			err = c.loadIndexBlock()
		default:
			return false, nil
		}
	}
	return false, err
}

func (c *pagedReverseCursor) loadIndexBlock() error {
	last := len(c.unread.entries) - 1
	if err := c.index.loadRows(c.ctx, c.unread.entries[last].location, c.unread.getLastKey(last)); err != nil {
		return err
	}
	c.unread.entries = c.unread.entries[:last]
	return c.indexRows.loadRows(&c.index.blockCursor, c.keys.End)
}

func (c *pagedReverseCursor) loadDataBlock(indexRow Row) error {
	block, err := decodeLocations(indexRow.Value)
	if row := (Row{}); err == nil && c.deferLargeRow(block.location, indexRow.Key, &row) {
		c.dataRows.rows = append(c.dataRows.rows[:0], row)
		return nil
	}
	if err == nil {
		err = c.data.loadRows(c.ctx, block.location, indexRow.Key)
	}
	if err != nil {
		return err
	}
	return c.dataRows.loadRows(&c.data.blockCursor, c.keys.End)
}

// sstableReverseCursor implements tableCursor. Backwards, the writes of one key come oldest first, so it reads one write ahead.
type sstableReverseCursor struct {
	*sstableCursor
	// ahead aliases the iterator, and key and value hold the last result.
	ahead      Row
	hasAhead   bool
	key, value []byte
}

func (r *sstableReader) openReverseCursor(ctx context.Context, keys KeyRange) (tableCursor, error) {
	forward, err := r.openCursor(ctx, KeyRange{Start: keys.Start})
	if err != nil {
		return nil, err
	}
	c := &sstableReverseCursor{sstableCursor: forward.(*sstableCursor)}
	if c.hasAhead, err = c.readWrite(seekLast, keys.End, &c.ahead); err != nil {
		_ = c.closeCursor() // It repeats err.
		return nil, err
	}
	return c, nil
}

func (c *sstableReverseCursor) readRow(row *Row) (found bool, err error) {
	if !c.hasAhead || bytes.Compare(c.ahead.Key, c.start) < 0 {
		return false, nil
	}
	for c.key = append(c.key[:0], c.ahead.Key...); c.hasAhead && bytes.Equal(c.ahead.Key, c.key); {
		if *row = (Row{Key: c.key}); c.ahead.Value != nil {
			c.value = append(c.value[:0], c.ahead.Value...)
			row.Value = c.value
		}
		c.hasAhead, err = c.readWrite(movePrevious, nil, &c.ahead)
	}
	return err == nil, err
}
