package requesttable

import (
	"bytes"
	"encoding/binary"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

const maxPresizedEntries = 24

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
	changes []pageChange
}

type pageChange struct {
	name      string
	ordinal   uint64
	isDeleted bool
	page      page
}

// PageRow is the put or the delete of one page.
type PageRow struct {
	Key   []byte
	Value []byte // nil for a delete
}

// TakeChanges returns one new page per client that changed since the last call,
// and the deletes of wholly expired pages. ordinal must increase with each call.
func (t *Table) TakeChanges(ordinal uint64) Changes {
	changes := make([]pageChange, 0, 2*len(t.changed))
	for _, changed := range t.changed {
		changed.pages = slices.DeleteFunc(changed.pages, func(stored pageReference) bool {
			if changed.isActive && stored.highestNumber > changed.expiredThrough {
				return false
			}
			changes = append(changes, pageChange{name: changed.name, ordinal: stored.ordinal, isDeleted: true})
			return true
		})
		if changed.isActive {
			entries := changed.removeExpired(changed.unflushed)
			changed.pages = append(changed.pages, newPageReference(ordinal, entries))
			changes = append(changes, pageChange{name: changed.name, ordinal: ordinal, page: page{
				expiredThrough: changed.expiredThrough, activity: changed.activity, activeTime: changed.activeTime, entries: entries,
			}})
		}
		changed.isChanged, changed.flushedCount, changed.unflushed = false, min(len(changed.unflushed), maxPresizedEntries), nil
	}
	t.changed = nil
	return Changes{changes: changes}
}

func (w *window) removeExpired(entries []entry) []entry {
	return slices.DeleteFunc(entries, func(candidate entry) bool { return candidate.number <= w.expiredThrough })
}

// EncodeRows returns the changes in key order.
func (c Changes) EncodeRows() []PageRow {
	rows := make([]PageRow, len(c.changes))
	for index := range c.changes {
		change := &c.changes[index]
		rows[index].Key = encodePageKey(change.name, change.ordinal)
		if !change.isDeleted {
			rows[index].Value = change.page.encodeValue()
		}
	}
	slices.SortFunc(rows, func(left, right PageRow) int { return bytes.Compare(left.Key, right.Key) })
	return rows
}
