package store

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/transaction"
)

const (
	// scanIndexDegree gives nodes of up to 31 keys.
	scanIndexDegree = 16
	keyBlockBytes   = 8 << 10
)

// keyWrite is one put or delete.
type keyWrite struct {
	key   string
	entry transaction.Entry
}

// memtable holds the writes between two flush points. Applying a write does not
// order it: the flush sorts once, and only scans maintain an ordered index.
type memtable struct {
	// writes is append-only, so a prefix can be read without the lock. The values
	// alias committed log entries, which are immutable.
	writes []keyWrite
	// lastWrites maps each key to an index in writes.
	lastWrites map[string]int32
	// keyBlock receives copies of the keys. Left in the log entries, each key
	// would cost the sort its own cache miss.
	keyBlock []byte
	// rows holds encoded inactive client rows and term rows, by database key.
	rows map[string][]byte

	// scanIndex is lastWrites, in key order, as of writes[:indexedCount].
	// Store.scanMutex guards both.
	scanIndex    *btree.Map[string, int32]
	indexedCount int
}

func newMemtable(writeCapacity, keyCapacity int) *memtable {
	return &memtable{
		writes:     make([]keyWrite, 0, writeCapacity),
		lastWrites: make(map[string]int32, keyCapacity),
		rows:       map[string][]byte{},
		scanIndex:  btree.NewMap[string, int32](scanIndexDegree),
	}
}

func (m *memtable) addWrite(write keyWrite) {
	if len(write.key) > cap(m.keyBlock)-len(m.keyBlock) {
		m.keyBlock = make([]byte, 0, keyBlockBytes)
	}
	start := len(m.keyBlock)
	m.keyBlock = append(m.keyBlock, write.key...)
	write.key = aliasString(m.keyBlock[start:])
	m.lastWrites[write.key] = int32(len(m.writes))
	m.writes = append(m.writes, write)
}

func (m *memtable) findEntry(key []byte) (transaction.Entry, bool) {
	if index, found := m.lastWrites[aliasString(key)]; found {
		return m.writes[index].entry, true
	}
	return transaction.Entry{}, false
}

// sortWrites returns the last write of each key of a frozen memtable, in key order.
func (m *memtable) sortWrites() []keyWrite {
	type sortItem struct {
		key   string
		index int32
	}
	items := make([]sortItem, 0, len(m.lastWrites))
	for key, index := range m.lastWrites {
		items = append(items, sortItem{key: key, index: index})
	}
	slices.SortFunc(items, func(left, right sortItem) int { return strings.Compare(left.key, right.key) })
	// In a loop of their own, the cache misses of these reads overlap.
	sorted := make([]keyWrite, len(items))
	for index, item := range items {
		sorted[index] = m.writes[item.index]
	}
	return sorted
}

// buildScanIndex returns an immutable ordered index of writes, a prefix of
// m.writes at least as long as in any earlier call. Each write is indexed once.
func (m *memtable) buildScanIndex(writes []keyWrite) *btree.Map[string, int32] {
	for ; m.indexedCount < len(writes); m.indexedCount++ {
		m.scanIndex.Set(writes[m.indexedCount].key, int32(m.indexedCount))
	}
	return m.scanIndex.Copy()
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
