package engine

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sort"
)

const (
	// maxSharedBlockBytes bounds a data block of several rows. A larger one has a single row, so the index holds that row's key.
	maxSharedBlockBytes = compressedBlockBytes + blockTrailerBytes
	// bytesPerPassedRow of a block take about as long to read and verify as one row takes to merge.
	bytesPerPassedRow = 256
)

var errSharedLargeBlock = errors.New("a large block does not hold exactly the row that the index names")

// NewScanIterator is NewIterator for a caller that may not need every value, in either key order. A large
// value is read only by GetRow, so one that is superseded or skipped costs no read. With isReverse, keys must be bounded.
func (v *View) NewScanIterator(keys KeyRange, isReverse bool) *Iterator {
	v.width.countScan()
	merged := &Iterator{ctx: &v.counters.scans, isReverse: isReverse, defersLargeValues: true}
	merged.addRunsOfScan(v.runs, keys)
	return merged
}

// PeekKey returns the key of the current row, which is valid until Advance. It returns nil at the end and after an error.
func (i *Iterator) PeekKey() (key []byte, isDelete bool) {
	if row := i.peekRow(); row != nil {
		return row.Key, row.Value == nil
	}
	return nil, false
}

// SkipTo passes the rows below key or, in descending order, those from key on. It retains key.
func (i *Iterator) SkipTo(key []byte) {
	behindCount := sort.Search(len(i.cursors), func(index int) bool { return (bytes.Compare(i.cursors[index].Key, key) < 0) == i.isReverse })
	behind := slices.Clone(i.cursors[:behindCount])
	i.cursors = i.cursors[behindCount:]
	for _, cursor := range behind {
		if i.err = cmp.Or(i.err, cursor.closeIterator()); i.isReverse {
			cursor.keys.End = key
		} else {
			cursor.keys.Start = key
		}
		i.addRun(cursor.age, cursor.spans, cursor.keys)
	}
}

// GetPassedCost measures in small rows what the iterator has read, superseded rows included.
func (i *Iterator) GetPassedCost() int {
	return i.passedCost
}

// valueDeferrer is a tableCursor that can yield a row with an empty value in place of a large one.
type valueDeferrer interface {
	deferLargeValues()
	// loadDeferredValue completes the result of the last readRow, if that is necessary.
	loadDeferredValue(row *Row) error
}

func (c *runCursor) loadValue() error {
	deferrer, canDefer := c.iterator.(valueDeferrer)
	if !canDefer {
		return nil
	}
	current := c.spans[0]
	if c.isReverse {
		current = c.spans[len(c.spans)-1]
	}
	return current.table.describeError(deferrer.loadDeferredValue(&c.Row))
}

func (c *pagedCursor) deferLargeValues() {
	// Only a table with an ID has an authenticated index.
	c.defersLargeValues = c.index.handle.file.id != 0
}

// deferLargeRow precedes the read of each data block. It sets row without that read if the block holds only lastKey.
func (c *pagedCursor) deferLargeRow(block location, lastKey []byte, row *Row) bool {
	if c.deferredBlock = (location{}); !c.defersLargeValues || block.SizeBytes <= maxSharedBlockBytes {
		return false
	}
	c.deferredBlock, *row = block, Row{Key: lastKey, Value: []byte{}}
	return true
}

func (c *pagedCursor) loadDeferredValue(row *Row) error {
	if c.deferredBlock.SizeBytes == 0 {
		return nil
	}
	err := c.data.loadRows(c.ctx, c.deferredBlock, row.Key)
	if c.deferredBlock = (location{}); err == nil {
		err = c.data.advanceRow()
	}
	if err == nil && (len(c.data.remainder) > 0 || c.data.Value == nil || !bytes.Equal(c.data.Key, row.Key)) {
		err = errSharedLargeBlock
	}
	row.Value = c.data.Value
	return err
}
