package requesttable

import (
	"cmp"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// maxWindowCapacity leaves room for 128 appends between two moves of a full window.
const maxWindowCapacity = transaction.RetainedOutcomeCount + 128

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

// window holds a client's highest outcomes: buffer[start:], sorted by number,
// all above expiredThrough.
type window struct {
	buffer         []entry
	start          int
	expiredThrough uint64
	// highestNumber is that of the last entry, or 0 if unknown. It saves a new request a cache miss.
	highestNumber uint64
}

func (w *window) getEntries() []entry {
	return w.buffer[w.start:]
}

func (w *window) findEntry(number uint64) (index int, found bool) {
	entries := w.getEntries()
	if w.highestNumber != 0 && number > w.highestNumber || len(entries) == 0 || number > entries[len(entries)-1].number {
		return len(entries), false
	}
	return slices.BinarySearchFunc(entries, entry{number: number}, compareEntries)
}

func (w *window) getOutcome(number uint64) (transaction.RequestState, transaction.Outcome) {
	if index, found := w.findEntry(number); found {
		if decided := w.getEntries()[index]; decided != retirement {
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
	index, found := w.findEntry(added.number)
	if found || added.number <= w.expiredThrough {
		return false
	}
	if len(w.buffer) == cap(w.buffer) {
		target := w.buffer[:0]
		if cap(target) < maxWindowCapacity {
			target = make([]entry, 0, min(2*cap(target)+1, maxWindowCapacity))
		}
		target = append(target, w.getEntries()...)
		w.buffer, w.start = target, 0
	}
	if index == len(w.getEntries()) {
		w.buffer = append(w.buffer, added)
	} else {
		w.buffer = slices.Insert(w.buffer, w.start+index, added)
	}
	w.highestNumber = w.buffer[len(w.buffer)-1].number
	if len(w.getEntries()) > transaction.RetainedOutcomeCount {
		w.expiredThrough = w.buffer[w.start].number
		w.start++
	}
	return true
}

// getOutcomeEntries returns the entries without a retirement.
func (w *window) getOutcomeEntries() []entry {
	entries := w.getEntries()
	if w.isRetired() {
		return entries[:len(entries)-1]
	}
	return entries
}

func (w *window) getLastNumber() uint64 {
	if entries := w.getOutcomeEntries(); len(entries) > 0 {
		return entries[len(entries)-1].number
	}
	return w.expiredThrough
}

// shrinkToRow returns the window with all but its retainedCount highest outcomes expired.
func (w *window) shrinkToRow(retainedCount int) InactiveClient {
	row := InactiveClient{expiredThrough: w.expiredThrough, isRetired: w.isRetired()}
	entries := w.getOutcomeEntries()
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
