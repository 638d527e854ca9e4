package requesttable

import (
	"bytes"
	"encoding/binary"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// page holds the outcomes that one client gained between two flush points. The
// other fields of a client's newest page supersede those of its older pages.
type page struct {
	expiredThrough uint64
	activity       uint64
	activeTime     ledger.Timestamp
	entries        []entry
}

// pageReference names a stored page. The page has expired once expiredThrough
// reaches highestNumber.
type pageReference struct {
	ordinal       uint64
	highestNumber uint64
}

func newPageReference(ordinal uint64, entries []entry) pageReference {
	reference := pageReference{ordinal: ordinal}
	for index := range entries {
		reference.highestNumber = max(reference.highestNumber, entries[index].number)
	}
	return reference
}

func (p *page) encodeValue() []byte {
	value := make([]byte, 0, (len(p.entries)+1)*2*minEntryBytes)
	value = codec.AppendUvarint(codec.AppendUvarint(value, p.expiredThrough), p.activity)
	value = codec.AppendUvarint(codec.AppendUvarint(value, p.activeTime), len(p.entries))
	for _, appended := range p.entries {
		value = appendEntry(value, appended)
	}
	return value
}

// encodePageKey keeps the pages of one client adjacent and in flush order.
func encodePageKey(name string, ordinal uint64) []byte {
	key := make([]byte, 0, binary.MaxVarintLen16+len(name)+ordinalBytes)
	return binary.BigEndian.AppendUint64(codec.AppendBytes(key, name), ordinal)
}

// Changes is the difference between the pages of two consecutive flush points.
// It shares no memory with the table.
type Changes struct {
	deleted []pageName
	// pages has an element for each changed client, by its changeOrdinal, and added has their entries.
	pages []newPage
	added []addedEntry
}

type pageName struct {
	client  string
	ordinal uint64
}

// newPage is zero for a client that is no longer active.
type newPage struct {
	pageName
	isActive bool
	page
}

// PageRow is the put or the delete of one page.
type PageRow struct {
	Key   []byte
	Value []byte // nil for a delete
}

// TakeChanges returns one new page per client that changed since the last call,
// and the deletes of wholly expired pages. ordinal must increase with each call.
func (t *Table) TakeChanges(ordinal uint64) Changes {
	changes := Changes{deleted: make([]pageName, 0, len(t.changed)), pages: make([]newPage, len(t.changed)), added: t.added}
	for index, changed := range t.changed {
		changed.pages = slices.DeleteFunc(changed.pages, func(stored pageReference) bool {
			if changed.isActive && stored.highestNumber > changed.expiredThrough {
				return false
			}
			changes.deleted = append(changes.deleted, pageName{changed.name, stored.ordinal})
			return true
		})
		if changed.isActive {
			changed.pages = append(changed.pages, pageReference{ordinal: ordinal, highestNumber: changed.highestAddedNumber})
			changes.pages[index] = newPage{pageName{changed.name, ordinal}, true, page{expiredThrough: changed.expiredThrough, activity: changed.activity, activeTime: changed.activeTime}}
		}
		changed.changeOrdinal, changed.highestAddedNumber = 0, 0
	}
	// Growing a list of this size would stall a later batch.
	t.changed, t.added = make([]*client, 0, len(t.changed)), make([]addedEntry, 0, len(t.added)+len(t.added)/16)
	return changes
}

func (w *window) removeExpired(entries []entry) []entry {
	return slices.DeleteFunc(entries, func(candidate entry) bool { return candidate.number <= w.expiredThrough })
}

// EncodeRows returns the changes in key order.
func (c Changes) EncodeRows() []PageRow {
	// previous links each element of added to the one before it of the same client. Both lists hold indexes plus 1.
	last, previous := make([]uint32, len(c.pages)), make([]uint32, len(c.added))
	for index, added := range c.added {
		previous[index], last[added.changeOrdinal-1] = last[added.changeOrdinal-1], uint32(index+1)
	}
	rows := make([]PageRow, 0, len(c.deleted)+len(c.pages))
	for _, name := range c.deleted {
		rows = append(rows, PageRow{Key: encodePageKey(name.client, name.ordinal)})
	}
	var entries []entry
	for index, written := range c.pages {
		if !written.isActive {
			continue
		}
		entries = entries[:0]
		for link := last[index]; link > 0; link = previous[link-1] {
			if added := c.added[link-1].entry; added.number > written.expiredThrough {
				entries = append(entries, added)
			}
		}
		slices.Reverse(entries)
		written.entries = entries
		rows = append(rows, PageRow{Key: encodePageKey(written.client, written.ordinal), Value: written.encodeValue()})
	}
	slices.SortFunc(rows, func(left, right PageRow) int { return bytes.Compare(left.Key, right.Key) })
	return rows
}
