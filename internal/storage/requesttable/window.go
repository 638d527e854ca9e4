package requesttable

import (
	"cmp"
	"slices"
	"sort"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The full windows of 4,000 terminals would take 156 MiB as entries. Only the highest ones stay unpacked, since retries and reordered requests are near those.
const (
	minUnpackedCount = 8
	maxBufferCount   = packedEntryCount + minUnpackedCount
)

// entry is a request number and its outcome in 32 pointer-free bytes.
type entry struct {
	number      uint64
	fingerprint transaction.Fingerprint
	term        ledger.Term // 0 for a refusal
	detail      uint64      // the version, or the condition index of a refusal; see hasRefusedAt
}

// A detail with the bit hasRefusedAt holds Outcome.RefusedAt above the conditionIndexBits of its condition index.
// A version that does not fit, from 1.7e13 on, is dropped. A retry then gets its refusal without the list of failures.
const (
	hasRefusedAt       = 1 << 63
	conditionIndexBits = 19
)

func newEntry(number uint64, outcome transaction.Outcome) entry {
	if outcome.ID.IsZero() {
		detail := uint64(outcome.ConditionIndex)
		if outcome.RefusedAt != 0 && outcome.RefusedAt < hasRefusedAt>>conditionIndexBits && detail < 1<<conditionIndexBits {
			detail |= hasRefusedAt | uint64(outcome.RefusedAt)<<conditionIndexBits
		}
		return entry{number: number, fingerprint: outcome.Fingerprint, detail: detail}
	}
	return entry{number: number, fingerprint: outcome.Fingerprint, term: outcome.ID.Term, detail: uint64(outcome.ID.Version)}
}

func (e entry) getOutcome() transaction.Outcome {
	if e.term == 0 && e.detail&hasRefusedAt != 0 {
		return transaction.Outcome{
			Fingerprint: e.fingerprint, ConditionIndex: uint32(e.detail & (1<<conditionIndexBits - 1)), RefusedAt: ledger.Version(e.detail &^ hasRefusedAt >> conditionIndexBits),
		}
	} else if e.term == 0 {
		return transaction.Outcome{Fingerprint: e.fingerprint, ConditionIndex: uint32(e.detail)}
	}
	return transaction.Outcome{Fingerprint: e.fingerprint, ID: ledger.TransactionID{Term: e.term, Version: ledger.Version(e.detail)}}
}

func compareEntries(left, right entry) int {
	return cmp.Compare(left.number, right.number)
}

// window holds a client's highest outcomes, sorted by number and all above expiredThrough: those of packed, and then those of buffer.
//
// Invariant: unless packed is empty, buffer has at least minUnpackedCount entries.
type window struct {
	packed         []packedBlock
	packedCount    int
	buffer         []entry
	expiredThrough uint64
	// highestNumber is that of the last entry, or 0 if unknown. It saves a new request a cache miss.
	highestNumber uint64
}

func (w *window) countEntries() int {
	return w.packedCount + len(w.buffer)
}

// getEntries decodes every packed entry. Its result may alias buffer.
func (w *window) getEntries() []entry {
	if len(w.packed) == 0 {
		return w.buffer
	}
	entries := make([]entry, 0, w.countEntries())
	for _, block := range w.packed {
		entries = block.appendEntries(entries)
	}
	return append(entries, w.buffer...)
}

// replaceBuffer packs most of sorted, whose numbers are above those of packed, and copies the rest to buffer.
func (w *window) replaceBuffer(sorted []entry) {
	if len(sorted) >= maxBufferCount {
		packedCount := len(sorted) - minUnpackedCount
		w.packed, w.packedCount, sorted = appendPackedBlocks(w.packed, sorted[:packedCount]), w.packedCount+packedCount, sorted[packedCount:]
	}
	w.buffer = append(w.buffer[:0], sorted...)
}

func (w *window) isAboveEntries(number uint64) bool {
	return w.highestNumber != 0 && number > w.highestNumber || len(w.buffer) == 0 || number > w.buffer[len(w.buffer)-1].number
}

// findBlock returns the index of the first block that reaches number, or len(w.packed).
func (w *window) findBlock(number uint64) int {
	return sort.Search(len(w.packed), func(index int) bool { return w.packed[index].lastNumber >= number })
}

func (w *window) findEntry(number uint64) (_ entry, found bool) {
	if w.isAboveEntries(number) {
		return entry{}, false
	}
	if index := w.findBlock(number); index < len(w.packed) {
		return w.packed[index].findEntry(number)
	}
	index, found := slices.BinarySearchFunc(w.buffer, entry{number: number}, compareEntries)
	return w.buffer[index], found
}

func (w *window) getOutcome(number uint64) (transaction.RequestState, transaction.Outcome) {
	if decided, found := w.findEntry(number); found {
		if decided != retirement {
			return transaction.RequestDecided, decided.getOutcome()
		}
	}
	if number <= w.expiredThrough {
		return transaction.RequestEvicted, transaction.Outcome{}
	}
	if w.isRetired() {
		return transaction.RequestRetired, transaction.Outcome{}
	}
	return transaction.RequestNew, transaction.Outcome{}
}

// insertEntry reports false if the number has expired or already has an outcome.
func (w *window) insertEntry(added entry) bool {
	if _, found := w.findEntry(added.number); found || added.number <= w.expiredThrough {
		return false
	}
	if len(w.buffer) >= maxBufferCount {
		w.replaceBuffer(w.buffer)
	} else if len(w.buffer) == cap(w.buffer) {
		w.buffer = append(make([]entry, 0, min(2*len(w.buffer)+1, maxBufferCount)), w.buffer...)
	}
	if w.isAboveEntries(added.number) {
		w.buffer = append(w.buffer, added)
	} else if index := w.findBlock(added.number); index < len(w.packed) {
		entries := insertSorted(w.packed[index].appendEntries(make([]entry, 0, 2*packedEntryCount)), added)
		w.packed, w.packedCount = slices.Replace(w.packed, index, index+1, appendPackedBlocks(nil, entries)...), w.packedCount+1
	} else {
		w.buffer = insertSorted(w.buffer, added)
	}
	if w.highestNumber = w.buffer[len(w.buffer)-1].number; w.countEntries() > transaction.RetainedOutcomeCount {
		w.expiredThrough = w.takeLowestEntry().number
	}
	return true
}

func insertSorted(entries []entry, added entry) []entry {
	index, _ := slices.BinarySearchFunc(entries, added, compareEntries)
	return slices.Insert(entries, index, added)
}

// takeLowestEntry requires a packed entry, which every full window has.
func (w *window) takeLowestEntry() entry {
	lowest := w.packed[0].takeLowestEntry()
	if w.packedCount--; len(w.packed[0].content) == 0 {
		w.packed = slices.Delete(w.packed, 0, 1)
	}
	return lowest
}

// removeRetirement returns entries, which end with those of buffer, without a retirement.
func (w *window) removeRetirement(entries []entry) []entry {
	if w.isRetired() {
		return entries[:len(entries)-1]
	}
	return entries
}

func (w *window) getLastNumber() uint64 {
	if entries := w.removeRetirement(w.buffer); len(entries) > 0 {
		return entries[len(entries)-1].number
	}
	return w.expiredThrough
}

// shrinkToRow returns the window with all but its retainedCount highest outcomes expired.
func (w *window) shrinkToRow(retainedCount int) InactiveClient {
	row := InactiveClient{expiredThrough: w.expiredThrough, isRetired: w.isRetired()}
	entries := w.removeRetirement(w.getEntries())
	if expiredCount := len(entries) - retainedCount; expiredCount > 0 {
		row.expiredThrough, entries = entries[expiredCount-1].number, entries[expiredCount:]
	}
	if len(entries) > 0 {
		row.highest = entries[len(entries)-1]
	}
	if len(entries) > 1 {
		row.lowerEntries = entries[:len(entries)-1]
	}
	return row
}
