package history

import (
	"bytes"
	"container/heap"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// entryOverheadBytes is about the memory of a buffered entry besides its key.
const entryOverheadBytes = 48

// undoIndex holds the keys of a range that had a value at asOf and were written
// since, each with the version of that value. A key's first write after asOf names
// that version, so a key has one entry however often it is written.
type undoIndex struct {
	budget             *indexBudget
	prefix, startAfter []byte
	asOf               ledger.Version
	// indexedVersion is the last record that the index reflects.
	indexedVersion ledger.Version

	buffer      btree.Map[string, ledger.Version]
	bufferBytes int64
	// spilled is nil until the buffer has overflowed.
	spilled *runFile
	// callDisk belongs to the current page.
	callDisk diskCaller
}

// indexNextBlock reads at most one block of the ledger, through lastVersion at most.
func (x *undoIndex) indexNextBlock(source Source, lastVersion ledger.Version) error {
	var record ledger.Record
	first := x.indexedVersion + 1
	return source(first, min(getBlockStart(first)+ledger.BlockVersions-1, lastVersion), func(body []byte) error {
		if x.budget.needsSpill(x.bufferBytes) {
			if err := x.spillBuffer(); err != nil {
				return err
			}
		}
		if err := record.DecodeBody(body); err != nil {
			return err
		}
		for index := range record.Writes {
			if write := &record.Writes[index]; write.Replaces && write.PreviousVersion <= x.asOf && x.coversKey(write.Key) {
				x.buffer.Set(string(write.Key), write.PreviousVersion)
				x.resizeBuffer(x.bufferBytes + int64(len(write.Key)+entryOverheadBytes))
			}
		}
		x.indexedVersion = record.ID.Version
		return nil
	})
}

func (x *undoIndex) coversKey(key []byte) bool {
	return isInScan(key, x.prefix) && bytes.Compare(key, x.startAfter) > 0
}

func (x *undoIndex) resizeBuffer(sizeBytes int64) {
	x.budget.memoryBytes.Add(sizeBytes - x.bufferBytes)
	x.bufferBytes = sizeBytes
}

func (x *undoIndex) spillBuffer() error {
	if x.spilled == nil {
		x.spilled = &runFile{budget: x.budget}
	}
	if err := x.spilled.appendRun(x.callDisk, x.buffer.Scan); err != nil {
		return err
	}
	x.buffer.Clear()
	x.resizeBuffer(0)
	return nil
}

// resetIndex releases all entries, and makes the index cover the keys after startAfter.
func (x *undoIndex) resetIndex(startAfter []byte) {
	if x.resizeBuffer(0); x.spilled != nil {
		x.spilled.closeFile()
	}
	*x = undoIndex{budget: x.budget, prefix: x.prefix, startAfter: bytes.Clone(startAfter), asOf: x.asOf, indexedVersion: x.asOf, callDisk: x.callDisk}
}

// listItems returns the first limit entries after startAfter, as unloaded items.
func (x *undoIndex) listItems(startAfter []byte, limit int) (items []transaction.Item, err error) {
	buffered := x.buffer.Iter()
	isValid := buffered.Seek(string(startAfter) + "\x00")
	readers := []itemReader{func() (item transaction.Item, err error) {
		if isValid {
			item = newUnloadedItem([]byte(buffered.Key()), buffered.Value())
			isValid = buffered.Next()
		}
		return item, nil
	}}
	if x.spilled != nil {
		readers = append(readers, x.spilled.openRuns(x.callDisk, startAfter)...)
	}
	var cursors cursorHeap
	for _, readNext := range readers {
		if item, err := readNext(); err != nil {
			return nil, err
		} else if item.Key != nil {
			cursors = append(cursors, &cursor{item, readNext})
		}
	}
	for heap.Init(&cursors); len(cursors) > 0 && len(items) < limit; {
		lowest := cursors[0]
		items = append(items, lowest.item)
		if lowest.item, err = lowest.readNext(); err != nil {
			return nil, err
		} else if lowest.item.Key == nil {
			heap.Pop(&cursors)
		} else {
			heap.Fix(&cursors, 0)
		}
	}
	return items, nil
}

// itemReader returns items in key order, and then the zero item.
type itemReader func() (transaction.Item, error)

type cursor struct {
	item     transaction.Item
	readNext itemReader
}

// cursorHeap implements heap.Interface, by key.
type cursorHeap []*cursor

func (h *cursorHeap) Len() int { return len(*h) }
func (h *cursorHeap) Less(i, j int) bool {
	return bytes.Compare((*h)[i].item.Key, (*h)[j].item.Key) < 0
}
func (h *cursorHeap) Swap(i, j int)  { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *cursorHeap) Push(added any) { *h = append(*h, added.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
