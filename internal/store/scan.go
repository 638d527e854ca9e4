package store

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/transaction"
)

// ScanItems returns one page of existing keys, in key order and at one version.
// HasMore is set exactly if another key is in the range.
func (s *Store) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return transaction.Page{}, err
	}
	start := string(scan.Prefix)
	if len(scan.StartAfter) > 0 {
		start = max(start, string(scan.StartAfter)+"\x00")
	}

	// Copy marks the tree as shared, which is a write.
	s.mutex.Lock()
	page := transaction.Page{ReadAt: s.applied.LastID}
	merged := mergeIterator{prefix: string(scan.Prefix), memory: []memtableCursor{{MapIter: s.active.entries.Copy().Iter()}}}
	for _, frozen := range slices.Backward(s.frozen) {
		merged.memory = append(merged.memory, memtableCursor{MapIter: frozen.entries.Iter()})
	}
	var err error
	merged.disk, err = s.database.NewIter(&pebble.IterOptions{UpperBound: computePrefixEnd(keyspaceLive.encodeKey(scan.Prefix))})
	s.mutex.Unlock()

	if err == nil {
		merged.seekKey(start)
		err = cmp.Or(merged.fillPage(&page, scan), merged.disk.Close())
	}
	if err != nil {
		return transaction.Page{}, fmt.Errorf("scan prefix %.64q: %w", scan.Prefix, s.database.checkError(err))
	}
	return page, nil
}

// computePrefixEnd returns the lowest key above all keys with the prefix, which
// it modifies. The keyspace byte is never 0xff.
func computePrefixEnd(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	prefix[len(prefix)-1]++
	return prefix
}

type memtableCursor struct {
	btree.MapIter[string, transaction.Entry]
	isValid bool
}

// mergeIterator yields the newest entry of each key that has the prefix.
type mergeIterator struct {
	prefix string
	memory []memtableCursor // newest first
	disk   *pebble.Iterator
}

func (m *mergeIterator) seekKey(key string) {
	for index := range m.memory {
		m.memory[index].isValid = m.memory[index].Seek(key)
	}
	m.disk.SeekGE(appendRowKey(nil, keyspaceLive, key))
}

// readNext returns the zero entry at the end. The results do not alias the disk iterator.
func (m *mergeIterator) readNext() (key []byte, entry transaction.Entry, err error) {
	if err := m.disk.Error(); err != nil {
		return nil, entry, err
	}
	var memoryKey string
	for index := range m.memory {
		cursor := &m.memory[index]
		if cursor.isValid && strings.HasPrefix(cursor.Key(), m.prefix) && (entry.ID.IsZero() || cursor.Key() < memoryKey) {
			memoryKey, entry = cursor.Key(), cursor.Value()
		}
	}
	if m.disk.Valid() {
		diskKey := m.disk.Key()[1:]
		if entry.ID.IsZero() || string(diskKey) < memoryKey {
			key = bytes.Clone(diskKey)
			entry, err = decodeEntry(bytes.Clone(m.disk.Value()))
			m.disk.Next()
			return key, entry, markDamage(err)
		}
		if string(diskKey) == memoryKey {
			m.disk.Next()
		}
	}
	for index := range m.memory {
		if cursor := &m.memory[index]; cursor.isValid && cursor.Key() == memoryKey {
			cursor.isValid = cursor.Next()
		}
	}
	return []byte(memoryKey), entry, nil
}

func (m *mergeIterator) fillPage(page *transaction.Page, scan transaction.ScanRange) error {
	for pageBytes := 0; ; {
		key, entry, err := m.readNext()
		if err != nil || entry.ID.IsZero() {
			return err
		}
		if entry.Deleted {
			continue
		}
		if len(page.Items) >= scan.Limit || len(page.Items) > 0 && pageBytes >= scan.MaxBytes {
			page.HasMore = true
			return nil
		}
		page.Items = append(page.Items, transaction.Item{Key: key, Value: entry.Value, ID: entry.ID})
		pageBytes += len(key) + len(entry.Value)
	}
}
