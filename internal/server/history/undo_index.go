package history

import (
	"bytes"
	"container/heap"
	"iter"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// entryOverheadBytes is about the memory of a buffered entry besides its key.
const entryOverheadBytes = 48

// undoIndex holds the keys of a range that had a value at asOf and were written
// since, each with the version of that value. A key's first write after asOf names
// that version, so a key has one entry however often it is written.
//
// If the scanned state has dropped puts that expired after asOf, the index also reads the ledger from before those
// puts. A key can then have several entries, of which the highest counts. An entry may name a delete.
type undoIndex struct {
	budget *indexBudget
	// keys is the range and the order of the entries.
	keys transaction.ScanRange
	asOf ledger.Version
	// The index reflects the records after startVersion, which is at most asOf, through indexedVersion.
	startVersion, indexedVersion ledger.Version
	// targetVersion is that of the last scanned state.
	targetVersion ledger.Version
	// cuts are those of asOf. laterCuts are those of the last indexed write of ledger.CutsKey after it.
	cuts, laterCuts ledger.Cuts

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
			if err := x.addWrite(&record.Writes[index], record.ID.Version); err != nil {
				return err
			}
		}
		x.indexedVersion = record.ID.Version
		return nil
	})
}

func (x *undoIndex) addWrite(write *ledger.Write, version ledger.Version) error {
	switch previous := write.PreviousVersion; {
	case string(write.Key) == ledger.CutsKey && version > x.asOf:
		change, err := ledger.DecodeCutChange(write.Value, version)
		x.laterCuts = change.Cuts
		return err
	case !x.keys.ContainsKey(write.Key):
	case version <= x.asOf:
		// Each write that can supersede an entry gets one.
		if (write.Expires || previous > x.startVersion) && !x.cuts.IsExpired(write.Key, version) {
			x.setEntry(write.Key, version)
		}
	case previous <= x.asOf && (write.Replaces || x.laterCuts.IsExpired(write.Key, previous) && !x.cuts.IsExpired(write.Key, previous)):
		x.setEntry(write.Key, previous)
	}
	return nil
}

func (x *undoIndex) setEntry(key []byte, version ledger.Version) {
	if _, isReplaced := x.buffer.Set(string(key), version); !isReplaced {
		x.resizeBuffer(x.bufferBytes + int64(len(key)+entryOverheadBytes))
	}
}

// coversStart reports whether the index has every key that follows startAfter.
func (x *undoIndex) coversStart(startAfter []byte) bool {
	return bytes.Equal(startAfter, x.keys.StartAfter) || len(startAfter) > 0 && x.keys.IsAfterStart(startAfter)
}

// iterateVersions yields the entries that follow scan.StartAfter, in the order of scan.
func iterateVersions(versions *btree.Map[string, ledger.Version], scan transaction.ScanRange) iter.Seq2[string, ledger.Version] {
	return func(yield func(string, ledger.Version) bool) {
		switch startAfter := string(scan.StartAfter); {
		case !scan.IsReverse:
			versions.Ascend(startAfter+"\x00", yield)
		case startAfter == "":
			versions.Reverse(yield)
		default:
			versions.Descend(startAfter, func(key string, version ledger.Version) bool { return key == startAfter || yield(key, version) })
		}
	}
}

func (x *undoIndex) resizeBuffer(sizeBytes int64) {
	x.budget.memoryBytes.Add(sizeBytes - x.bufferBytes)
	x.bufferBytes = sizeBytes
}

func (x *undoIndex) spillBuffer() error {
	if x.spilled == nil {
		x.spilled = &runFile{budget: x.budget}
	}
	if err := x.spilled.appendRun(x.callDisk, iterateVersions(&x.buffer, x.keys)); err != nil {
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
	*x = undoIndex{budget: x.budget, keys: x.keys, asOf: x.asOf, startVersion: x.startVersion, indexedVersion: x.startVersion, cuts: x.cuts, callDisk: x.callDisk}
	x.keys.StartAfter = bytes.Clone(startAfter)
}

// listItems returns the first limit entries after startAfter, as unloaded items.
func (x *undoIndex) listItems(startAfter []byte, limit int) (items []transaction.Item, err error) {
	remaining := x.keys
	remaining.StartAfter = startAfter
	readBuffered, stop := iter.Pull2(iterateVersions(&x.buffer, remaining))
	defer stop()
	readers := []itemReader{func() (item transaction.Item, err error) {
		if key, version, found := readBuffered(); found {
			item = newUnloadedItem([]byte(key), version)
		}
		return item, nil
	}}
	if x.spilled != nil {
		readers = append(readers, x.spilled.openRuns(x.callDisk, &remaining)...)
	}
	merged := cursorHeap{keys: &remaining}
	for _, readNext := range readers {
		if item, err := readNext(); err != nil {
			return nil, err
		} else if item.Key != nil {
			merged.cursors = append(merged.cursors, &cursor{item, readNext})
		}
	}
	for heap.Init(&merged); len(merged.cursors) > 0; {
		lowest := merged.cursors[0]
		if last := len(items) - 1; last >= 0 && bytes.Equal(items[last].Key, lowest.item.Key) {
			items[last].ID.Version = max(items[last].ID.Version, lowest.item.ID.Version)
		} else if len(items) < limit {
			items = append(items, lowest.item)
		} else {
			break
		}
		if lowest.item, err = lowest.readNext(); err != nil {
			return nil, err
		} else if lowest.item.Key == nil {
			heap.Pop(&merged)
		} else {
			heap.Fix(&merged, 0)
		}
	}
	return items, nil
}

// itemReader returns items in the order of the scan, and then the zero item.
type itemReader func() (transaction.Item, error)

type cursor struct {
	item     transaction.Item
	readNext itemReader
}

// cursorHeap implements heap.Interface, in the order of keys.
type cursorHeap struct {
	keys    *transaction.ScanRange
	cursors []*cursor
}

func (h *cursorHeap) Len() int { return len(h.cursors) }
func (h *cursorHeap) Less(i, j int) bool {
	return h.keys.CompareKeys(h.cursors[i].item.Key, h.cursors[j].item.Key) < 0
}
func (h *cursorHeap) Swap(i, j int)  { h.cursors[i], h.cursors[j] = h.cursors[j], h.cursors[i] }
func (h *cursorHeap) Push(added any) { h.cursors = append(h.cursors, added.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := h.cursors[len(h.cursors)-1]
	h.cursors = h.cursors[:len(h.cursors)-1]
	return last
}
