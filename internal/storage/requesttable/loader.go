package requesttable

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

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
	loaded.buffer = make([]entry, 0, min(2*len(entries), maxBufferCount))
	loaded.replaceBuffer(entries)
	l.entries = l.entries[:0]
}

// AppendLoader takes the clients of next, whose pages follow those of l and belong to other clients. It ends the use of next.
func (l *Loader) AppendLoader(next *Loader) {
	if len(next.clients) > 0 {
		l.finishClient()
		l.clients, l.entries = append(l.clients, next.clients...), next.entries
	}
}

// TrimPageOrdinal returns the prefix that key shares with the other pages of its client.
func TrimPageOrdinal(key []byte) []byte {
	return key[:max(len(key)-ordinalBytes, min(len(key), 1))]
}

// BuildTable returns the table of the added pages. It ends the use of l.
func (l *Loader) BuildTable(limits Limits) *Table {
	l.finishClient()
	slices.SortFunc(l.clients, func(left, right *client) int { return cmp.Compare(left.activity, right.activity) })
	table := &Table{limits: limits, clients: make(map[string]*client, len(l.clients))}
	for _, loaded := range l.clients {
		table.byActivity.appendClient(loaded)
		table.clients[loaded.name] = loaded
		table.outcomeCount += loaded.countEntries()
	}
	return table
}
