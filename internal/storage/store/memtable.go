package store

import (
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

const (
	// scanIndexDegree gives nodes of up to 31 keys.
	scanIndexDegree = 16
	// scanIndexStep is the number of writes that a scan indexes before it filters the rest.
	scanIndexStep  = 1024
	writeBlockSize = 256
)

// keyWrite is one put or delete.
type keyWrite struct {
	key   string
	entry transaction.Entry
}

// writeList is append-only, so a copy of it can be read without the lock. It
// grows by blocks: reallocating one slice would stall ApplyEntry for milliseconds.
type writeList struct {
	blocks []*[writeBlockSize]keyWrite
	count  uint32
}

func (l *writeList) appendWrite(write keyWrite) {
	if l.count%writeBlockSize == 0 {
		l.blocks = append(l.blocks, new([writeBlockSize]keyWrite))
	}
	*l.getWrite(l.count) = write
	l.count++
}

func (l *writeList) getWrite(index uint32) *keyWrite {
	return &l.blocks[index/writeBlockSize][index%writeBlockSize]
}

// memtable holds the writes between two flush points. Applying a write does not
// order it: the flush sorts once, and only scans maintain an ordered index.
type memtable struct {
	// createdAt serves only to pace the flush.
	createdAt time.Time
	// The values of writes alias committed log entries, which are immutable.
	writes     writeList
	lastWrites writeIndex
	// keys receives copies of the keys. Left in the log entries, each key
	// would cost the sort its own cache miss.
	keys byteArena
	// rows holds encoded inactive client rows and term rows, by database key.
	rows map[string][]byte

	// scanIndex maps each key to its last write, as of the first indexedCount writes.
	// Store.scanMutex guards both.
	scanIndex    *btree.Map[string, uint32]
	indexedCount uint32
	// emptyRanges is keyed by the start of each range. Store.scanMutex guards it.
	emptyRanges map[string]emptyRange
}

func newMemtable() *memtable {
	return &memtable{createdAt: time.Now(), rows: map[string][]byte{}, scanIndex: btree.NewMap[string, uint32](scanIndexDegree)}
}

func (m *memtable) addWrites(writes ...keyWrite) {
	m.lastWrites.reserveSlots(len(writes))
	var keyHashes [64]uint32
	for group := range slices.Chunk(writes, len(keyHashes)) {
		for index := range group {
			keyHashes[index] = hashKey(group[index].key)
		}
		m.lastWrites.loadSlots(&m.writes, keyHashes[:len(group)])
		for index, write := range group {
			write.key = aliasString(m.keys.cloneBytes([]byte(write.key)))
			m.lastWrites.appendWrite(&m.writes, write, keyHashes[index])
		}
	}
}

func (m *memtable) findEntry(key []byte) (transaction.Entry, bool) {
	if last := m.lastWrites.findWrite(&m.writes, aliasString(key), hashKey(aliasString(key))); last != nil {
		return last.entry, true
	}
	return transaction.Entry{}, false
}

// sortWrites returns the last write of each key of a frozen memtable, in key order.
func (m *memtable) sortWrites() []sortedWrite {
	return m.lastWrites.sortWrites(&m.writes)
}

// scanWindow is the keys that a scan needs: the lowest keyCount from start on that have prefix.
type scanWindow struct {
	prefix, start string
	keyCount      int
}

// buildScanIndex returns an ordered index of writes. It is complete for the keys
// of window, through lastKey unless that is empty. writes is a copy of m.writes
// no older than in any earlier call.
//
// Frequent scans keep scanIndex current. After a pause, selecting a short window
// is far cheaper than indexing.
func (m *memtable) buildScanIndex(writes *writeList, window scanWindow) (ordered *btree.Map[string, uint32], lastKey string) {
	m.extendScanIndex(writes, min(writes.count, m.indexedCount+scanIndexStep))
	selected := btree.NewMap[string, uint32](scanIndexDegree)
	for index := m.indexedCount; index < writes.count; index++ {
		key := writes.getWrite(index).key
		if lastKey != "" && key > lastKey || key < window.start || !strings.HasPrefix(key, window.prefix) {
			continue
		}
		selected.Set(key, index)
		if selected.Len() > window.keyCount {
			selected.PopMax()
			lastKey, _, _ = selected.Max()
		} else if selected.Len() > scanIndexStep {
			m.extendScanIndex(writes, writes.count)
			return m.scanIndex.Copy(), ""
		}
	}
	ordered = m.scanIndex.Copy()
	for key, index := range selected.Scan {
		ordered.Set(key, index)
	}
	return ordered, lastKey
}

func (m *memtable) extendScanIndex(writes *writeList, count uint32) {
	for ; m.indexedCount < count; m.indexedCount++ {
		m.scanIndex.Set(writes.getWrite(m.indexedCount).key, m.indexedCount)
	}
}

// aliasString returns key as a string. key must not change while the string is in use.
func aliasString(key []byte) string {
	return unsafe.String(unsafe.SliceData(key), len(key))
}

// findEntryLocked returns the last write of key after the durable flush point.
func (s *Store) findEntryLocked(key []byte) (transaction.Entry, bool) {
	entry, found := s.active.findEntry(key)
	for index := len(s.frozen) - 1; !found && index >= 0; index-- {
		entry, found = s.frozen[index].findEntry(key)
	}
	return entry, found
}

// findRowLocked returns the last value of a row after the durable flush point, or nil.
func (s *Store) findRowLocked(rowKey []byte) []byte {
	value := s.active.rows[string(rowKey)]
	for index := len(s.frozen) - 1; value == nil && index >= 0; index-- {
		value = s.frozen[index].rows[string(rowKey)]
	}
	return value
}
