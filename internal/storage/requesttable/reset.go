package requesttable

import "slices"

// ResetPages forgets the stored pages, so that the next TakeChanges returns the
// whole table. It moves a table to a store that has no page.
func (t *Table) ResetPages() {
	for element := t.byActivity.Front(); element != nil; element = element.Next() {
		active := getClient(element)
		active.pages, active.unflushed = nil, slices.Clone(active.getEntries())
		t.markChanged(active)
	}
}
