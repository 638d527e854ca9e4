package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// deltaCursor is the next row of one delta.
type deltaCursor struct {
	// readRow moves to the next row, and reports whether there is one.
	readRow func() (found bool, err error)
	// ordinal is higher for a later delta.
	ordinal int
	// key lacks the prefix.
	key, value []byte
	isDelete   bool
}

func newDeltaCursor(iterator sstable.Iterator, ordinal int, prefix []byte, keys keyRange) *deltaCursor {
	cursor := &deltaCursor{ordinal: ordinal}
	row, isFirst := iterator.SeekGE(slices.Concat(prefix, keys.start), 0), true
	cursor.readRow = func() (found bool, err error) {
		if !isFirst {
			row = iterator.Next()
		}
		if isFirst = false; row == nil || !bytes.HasPrefix(row.K.UserKey, prefix) || keys.end != nil && bytes.Compare(row.K.UserKey[len(prefix):], keys.end) >= 0 {
			return false, iterator.Error()
		}
		cursor.key, cursor.isDelete = row.K.UserKey[len(prefix):], row.Kind() == sstable.InternalKeyKindDelete
		if !cursor.isDelete && row.Kind() != sstable.InternalKeyKindSet {
			return false, fmt.Errorf("row %.64q has kind %s, expected a put or a delete", row.K.UserKey, row.Kind())
		}
		cursor.value, _, err = row.Value(nil)
		return err == nil, err
	}
	return cursor
}

func compareCursors(left, right *deltaCursor) int {
	return cmp.Or(bytes.Compare(left.key, right.key), cmp.Compare(right.ordinal, left.ordinal))
}

// deltaMerger reads, from consecutive deltas, the last write of each row in a range.
type deltaMerger struct {
	iterators []sstable.Iterator
	// cursors holds those with a row, by key and then the latest delta first.
	cursors []*deltaCursor
	lastKey []byte
}

// newDeltaMerger returns a merger that the caller closes, also after an error.
func newDeltaMerger(deltas []*sstable.Reader, prefix []byte, keys keyRange) (*deltaMerger, error) {
	merger := &deltaMerger{}
	for ordinal, delta := range deltas {
		iterator, err := delta.NewPointIter(context.Background(), newIteratorOptions(delta))
		if err != nil {
			return merger, classifyParseError(err)
		}
		merger.iterators = append(merger.iterators, iterator)
		if err := merger.advanceCursor(newDeltaCursor(iterator, ordinal, prefix, keys)); err != nil {
			return merger, err
		}
	}
	return merger, nil
}

// advanceCursor moves a cursor that is not in m.cursors, and inserts it if it has a row.
func (m *deltaMerger) advanceCursor(cursor *deltaCursor) error {
	found, err := cursor.readRow()
	if !found {
		return classifyParseError(err)
	}
	index, _ := slices.BinarySearchFunc(m.cursors, cursor, compareCursors)
	m.cursors = slices.Insert(m.cursors, index, cursor)
	return nil
}

// visitFirst consumes every write of the lowest row, and visits the last one unless it is a delete.
func (m *deltaMerger) visitFirst(visit func(key, value []byte) error) (err error) {
	if first := m.cursors[0]; !first.isDelete {
		err = visit(first.key, first.value)
	}
	m.lastKey = append(m.lastKey[:0], m.cursors[0].key...)
	for err == nil && len(m.cursors) > 0 && bytes.Equal(m.cursors[0].key, m.lastKey) {
		cursor := m.cursors[0]
		m.cursors = slices.Delete(m.cursors, 0, 1)
		err = m.advanceCursor(cursor)
	}
	return err
}

// visitThrough consumes the rows through key, and reports whether a delta writes key.
func (m *deltaMerger) visitThrough(key []byte, visit func(key, value []byte) error) (isChanged bool, err error) {
	for err == nil && len(m.cursors) > 0 && bytes.Compare(m.cursors[0].key, key) <= 0 {
		isChanged = bytes.Equal(m.cursors[0].key, key)
		err = m.visitFirst(visit)
	}
	return isChanged, err
}

func (m *deltaMerger) closeIterators() (err error) {
	for _, iterator := range m.iterators {
		err = cmp.Or(err, classifyParseError(iterator.Close()))
	}
	return err
}
