package engine

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
)

// Row is a put, or a delete if Value is nil.
type Row struct {
	Key, Value []byte
}

func (r *Row) getSizeBytes() int64 {
	const keyTrailerBytes = 8 // as in an sstable's properties
	return int64(len(r.Key) + keyTrailerBytes + len(r.Value))
}

// runCursor reads the rows of one run that lie in keys.
type runCursor struct {
	Row
	// age is higher for an older run.
	age   int
	keys  KeyRange
	spans spanList
	// iterator is nil, or belongs to spans[0].
	iterator tableCursor
	// isDeferred means that Key is only the start of spans[0], which a short scan may never have to read.
	isDeferred bool
	// isReverse selects descending order. iterator and isDeferred then refer to the last span, and to its end.
	isReverse         bool
	defersLargeValues bool
}

// advanceRow moves to the next row, and reports whether there is one.
func (c *runCursor) advanceRow(ctx context.Context) (found bool, err error) {
	if c.isReverse {
		return c.retreatRow(ctx)
	}
	for ; len(c.spans) > 0; c.spans = c.spans[1:] {
		if c.iterator == nil && !c.keys.endsAfter(c.spans[0].Start) {
			break
		}
		if c.isDeferred = c.iterator == nil && !c.isDeferred && bytes.Compare(c.keys.Start, c.spans[0].Start) < 0; c.isDeferred {
			c.Row = Row{Key: c.spans[0].Start}
			return true, nil
		}
		if found, err = c.advanceInSpan(ctx, &c.spans[0], tableReader.openCursor); found || err != nil {
			return err == nil, c.spans[0].table.describeError(err)
		}
	}
	return false, nil
}

func (c *runCursor) advanceInSpan(ctx context.Context, part *span, open func(tableReader, context.Context, KeyRange) (tableCursor, error)) (found bool, err error) {
	if c.iterator == nil {
		if c.iterator, err = open(part.table.reader, ctx, part.intersectRange(c.keys)); err != nil {
			return false, err
		}
		if deferrer, canDefer := c.iterator.(valueDeferrer); canDefer && c.defersLargeValues {
			deferrer.deferLargeValues()
		}
	}
	if found, err = c.iterator.readRow(&c.Row); !found {
		err = cmp.Or(err, c.closeIterator())
	}
	return found, err
}

func (c *runCursor) closeIterator() error {
	iterator := c.iterator
	if c.iterator = nil; iterator == nil {
		return nil
	}
	return iterator.closeCursor()
}

func compareCursors(left, right *runCursor) int {
	if order := bytes.Compare(left.Key, right.Key); order != 0 {
		if left.isReverse {
			return -order
		}
		return order
	}
	return left.age - right.age
}

// Iterator yields the newest write of each key, deletes included, in key order.
type Iterator struct {
	ctx context.Context
	// cursors holds those with a row, in the order of compareCursors.
	cursors []*runCursor
	lastKey []byte
	// consumed counts every row that the iterator has passed, superseded ones too.
	consumed                     size
	passedCost                   int
	err                          error
	isReverse, defersLargeValues bool
}

// NewIterator returns an Iterator at the first row of keys. The caller closes it before it releases v.
func (v *View) NewIterator(keys KeyRange) *Iterator {
	v.width.countScan()
	merged := &Iterator{ctx: &v.counters.scans}
	merged.addRunsOfScan(v.runs, keys)
	return merged
}

func newIterator(ctx context.Context, runs []spanList, keys KeyRange) *Iterator {
	merged := &Iterator{ctx: ctx}
	for age, spans := range runs {
		merged.addRun(age, spans, keys)
	}
	return merged
}

func (i *Iterator) addRun(age int, spans spanList, keys KeyRange) {
	if i.err != nil || !keys.endsAfter(keys.Start) {
		return
	}
	if spans = spans.skipBefore(keys.Start); i.isReverse {
		spans = spans[:sort.Search(len(spans), func(index int) bool { return !keys.endsAfter(spans[index].Start) })]
	}
	i.cursors = slices.Insert(i.cursors, 0, &runCursor{age: age, keys: keys, spans: spans, isReverse: i.isReverse, defersLargeValues: i.defersLargeValues})
	i.advanceFirstCursor()
}

func (i *Iterator) advanceFirstCursor() {
	first, others := i.cursors[0], i.cursors[1:]
	found, err := first.advanceRow(i.ctx)
	if !found {
		i.cursors, i.err = others, cmp.Or(err, first.closeIterator())
	} else if len(others) > 0 && compareCursors(first, others[0]) > 0 {
		index, _ := slices.BinarySearchFunc(others, first, compareCursors)
		copy(i.cursors, others[:index])
		i.cursors[index] = first
	}
}

// GetRow returns the current row, which is valid until Advance. It returns nil at the end and after an error.
func (i *Iterator) GetRow() *Row {
	row := i.peekRow()
	if row != nil && i.defersLargeValues && len(row.Value) == 0 {
		if i.err = i.cursors[0].loadValue(); i.err != nil {
			return nil
		}
	}
	return row
}

// peekRow is GetRow, but leaves a deferred value empty.
func (i *Iterator) peekRow() *Row {
	for i.err == nil && len(i.cursors) > 0 && i.cursors[0].isDeferred {
		i.advanceFirstCursor()
	}
	if i.err != nil || len(i.cursors) == 0 {
		return nil
	}
	return &i.cursors[0].Row
}

// Advance moves past the current row.
func (i *Iterator) Advance() {
	i.lastKey = append(i.lastKey[:0], i.peekRow().Key...)
	for row := i.peekRow(); row != nil && bytes.Equal(row.Key, i.lastKey); row = i.peekRow() {
		i.consumed.rowCount++
		i.passedCost += 1 + len(row.Value)/bytesPerPassedRow
		i.consumed.rowBytes += row.getSizeBytes()
		i.advanceFirstCursor()
	}
}

// retainReadahead precedes the Close of a step's input, and applies to its newest runCount runs.
func (i *Iterator) retainReadahead(runCount int) {
	for _, cursor := range i.cursors {
		if paged, isPaged := cursor.iterator.(*pagedCursor); isPaged && cursor.age < runCount {
			paged.data.handle.retainReadahead()
		}
	}
}

// GetError returns the error, if any, that ended the rows.
func (i *Iterator) GetError() error {
	return i.err
}

// Close returns the result of GetError.
func (i *Iterator) Close() error {
	for _, cursor := range i.cursors {
		i.err = cmp.Or(i.err, cursor.closeIterator())
	}
	i.cursors = nil
	return i.err
}

// VisitRows passes each row of keys to visit, deletes included, until that returns an error.
func (v *View) VisitRows(keys KeyRange, visit func(*Row) error) (err error) {
	merged := v.NewIterator(keys)
	for row := merged.GetRow(); row != nil; row = merged.GetRow() {
		if err = visit(row); err != nil {
			break
		}
		merged.Advance()
	}
	return cmp.Or(merged.Close(), err)
}
