package requesttable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/codec"
	"hubbard.example/ledgerkv/internal/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The rows have no format version of their own: the store's metadata row carries it.

const (
	minEntryBytes = 11
	ordinalBytes  = 8
	// retiredSuffix ends the row of a retired client.
	retiredSuffix = "\x01"
)

// InactiveClient is all that is retained of a client that is not in memory.
type InactiveClient struct {
	highest        entry
	expiredThrough uint64
	isRetired      bool
}

// GetOutcome looks up one request of the client.
func (c InactiveClient) GetOutcome(number uint64) (transaction.RequestState, transaction.Outcome) {
	single := window{buffer: []entry{c.highest}, expiredThrough: c.expiredThrough}
	if c.isRetired {
		single.buffer = append(single.buffer, retirement)
	}
	return single.getOutcome(number)
}

// Encode returns the value of the client's row.
func (c InactiveClient) Encode() []byte {
	value := appendEntry(codec.AppendUvarint(nil, c.expiredThrough), c.highest)
	if c.isRetired {
		return append(value, retiredSuffix...)
	}
	return value
}

// DecodeInactiveClient reads what Encode wrote.
func DecodeInactiveClient(value []byte) (InactiveClient, error) {
	decoder := codec.NewDecoder(value)
	row := InactiveClient{expiredThrough: decoder.ReadUvarint(), highest: readEntry(&decoder)}
	suffix := string(decoder.ReadRemainder())
	if err := decoder.Finish(); err != nil {
		return InactiveClient{}, fmt.Errorf("decode inactive client row: %w", err)
	}
	if row.isRetired = suffix == retiredSuffix; suffix != "" && !row.isRetired {
		return InactiveClient{}, fmt.Errorf("decode inactive client row: it ends with %.16q, expected %q or nothing", suffix, retiredSuffix)
	}
	return row, nil
}

func appendEntry(buffer []byte, appended entry) []byte {
	buffer = binary.LittleEndian.AppendUint64(codec.AppendUvarint(buffer, appended.number), uint64(appended.fingerprint))
	return codec.AppendUvarint(codec.AppendUvarint(buffer, appended.term), appended.detail)
}

func readEntry(decoder *codec.Decoder) entry {
	return entry{
		number:      decoder.ReadUvarint(),
		fingerprint: transaction.Fingerprint(decoder.ReadUint64()),
		term:        ledger.Term(decoder.ReadUvarint()),
		detail:      decoder.ReadUvarint(),
	}
}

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
		isActive := changed.element != nil
		changed.pages = slices.DeleteFunc(changed.pages, func(stored pageReference) bool {
			if isActive && stored.highestNumber > changed.expiredThrough {
				return false
			}
			changes = append(changes, pageChange{name: changed.name, ordinal: stored.ordinal, isDeleted: true})
			return true
		})
		if isActive {
			entries := changed.removeExpired(changed.unflushed)
			changed.pages = append(changed.pages, newPageReference(ordinal, entries))
			changes = append(changes, pageChange{name: changed.name, ordinal: ordinal, page: page{
				expiredThrough: changed.expiredThrough, activity: changed.activity, activeTime: changed.activeTime, entries: entries,
			}})
		}
		changed.isChanged, changed.unflushed = false, nil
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

// Loader rebuilds a table from its pages.
type Loader struct {
	clients []*client
	entries []entry // of the last client in clients
}

// AddPage reads one page. Pages must arrive in key order.
func (l *Loader) AddPage(key, value []byte) error {
	keyDecoder := codec.NewDecoder(key)
	name, ordinal := keyDecoder.ReadBytes(), keyDecoder.ReadFixed(ordinalBytes)
	if err := keyDecoder.Finish(); err != nil {
		return fmt.Errorf("decode request page key %.64q: %w", key, err)
	}
	if len(l.clients) == 0 || l.clients[len(l.clients)-1].name != string(name) {
		l.finishClient()
		l.clients = append(l.clients, &client{name: string(name)})
	}
	loaded, firstIndex := l.clients[len(l.clients)-1], len(l.entries)
	decoder := codec.NewDecoder(value)
	loaded.expiredThrough, loaded.activity, loaded.activeTime = decoder.ReadUvarint(), decoder.ReadUvarint(), ledger.Timestamp(decoder.ReadUvarint())
	for count := decoder.ReadCount(minEntryBytes); count > 0; count-- {
		l.entries = append(l.entries, readEntry(&decoder))
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode request page %.64q: %w", key, err)
	}
	loaded.pages = append(loaded.pages, newPageReference(binary.BigEndian.Uint64(ordinal), l.entries[firstIndex:]))
	return nil
}

func (l *Loader) finishClient() {
	if len(l.clients) == 0 {
		return
	}
	loaded := l.clients[len(l.clients)-1]
	entries := loaded.removeExpired(l.entries)
	slices.SortFunc(entries, compareEntries)
	loaded.buffer = append(make([]entry, 0, min(2*len(entries), maxWindowCapacity)), entries...)
	l.entries = l.entries[:0]
}

// BuildTable returns the table of the added pages. It ends the use of l.
func (l *Loader) BuildTable(limits Limits) *Table {
	l.finishClient()
	slices.SortFunc(l.clients, func(left, right *client) int { return cmp.Compare(left.activity, right.activity) })
	table := New(limits)
	for _, loaded := range l.clients {
		loaded.element = table.byActivity.PushBack(loaded)
		table.clients[loaded.name] = loaded
		table.outcomeCount += len(loaded.buffer)
	}
	return table
}
