package engine

import "bytes"

// RowFilter selects the rows that compactions drop. Dropping a row uncovers
// the older rows of its key, so those must have expired too.
type RowFilter struct {
	// KeyRanges ascend, and hold every row that can expire. No sweep skips them.
	KeyRanges []KeyRange
	IsExpired func(key, value []byte) bool
}

// SetRowFilter applies filter to the steps that start later.
func (e *Engine) SetRowFilter(filter *RowFilter) {
	e.rowFilter.Store(filter)
}

func (f *RowFilter) isRowExpired(row *Row) bool {
	return f != nil && row.Value != nil && f.IsExpired(row.Key, row.Value)
}

// findFirstKey returns the lowest key from start on at which spans may hold an expired row, or nil.
func (f *RowFilter) findFirstKey(spans spanList, start []byte) []byte {
	if f == nil {
		return nil
	}
	for _, keys := range f.KeyRanges {
		if bytes.Compare(keys.Start, start) < 0 {
			keys.Start = start
		}
		if remaining := spans.skipBefore(keys.Start); len(remaining) > 0 && keys.endsAfter(keys.Start) && keys.endsAfter(remaining[0].Start) {
			return remaining[0].intersectRange(keys).Start
		}
	}
	return nil
}
