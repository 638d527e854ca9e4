package requesttable

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// A table that was rebuilt from records has every committed outcome, but lacks the refusals, and the numbers
// that they have displaced. This file extracts those two from a replica's table, and adds them to a rebuilt one.

func (w *window) extractRefusals() (row InactiveClient, isNeeded bool) {
	refusals := window{expiredThrough: w.expiredThrough}
	for _, retained := range w.getEntries() {
		if retained.term == 0 {
			refusals.buffer = append(refusals.buffer, retained)
		}
	}
	return refusals.shrinkToRow(len(refusals.buffer)), len(refusals.buffer) > 0 || w.expiredThrough != 0
}

// ExtractRefusals returns the row without its committed outcomes, and whether anything remains.
func (c InactiveClient) ExtractRefusals() (row InactiveClient, isNeeded bool) {
	outcomes := c.getWindow()
	row, isNeeded = outcomes.extractRefusals()
	row.forgetAfter = c.forgetAfter
	return row, isNeeded
}

// VisitActiveRefusals passes each active client to visit, in no order, with the results of InactiveClient.ExtractRefusals.
func (t *Table) VisitActiveRefusals(visit func(name string, row InactiveClient, isNeeded bool)) {
	for name, active := range t.clients {
		row, isNeeded := active.extractRefusals()
		visit(name, row, isNeeded)
	}
}

func (w *window) expireThrough(number uint64) {
	w.expiredThrough = max(w.expiredThrough, number)
	entries := w.removeExpired(w.getEntries())
	w.packed, w.packedCount = nil, 0
	w.replaceBuffer(entries)
}

// MergeActiveRefusals adds a result of ExtractRefusals to an active client, and reports false for any other.
func (t *Table) MergeActiveRefusals(name []byte, refusals InactiveClient) bool {
	active := t.clients[string(name)]
	if active == nil {
		return false
	}
	t.outcomeCount -= active.countEntries()
	active.expireThrough(refusals.expiredThrough)
	t.outcomeCount += active.countEntries()
	for _, refusal := range refusals.appendEntries(nil) {
		t.insertEntry(active, refusal)
	}
	t.markChanged(active)
	return true
}

// MergeRefusals returns the row of client name, which is zero if it has none, with a result of ExtractRefusals.
func (c InactiveClient) MergeRefusals(name []byte, refusals InactiveClient) InactiveClient {
	// An idempotency key has one outcome. An earlier one is from before the key was forgotten.
	if classifyName(name) == transaction.IdempotencyKeyClient {
		return refusals
	}
	merged := c.getWindow()
	merged.expireThrough(refusals.expiredThrough)
	for _, refusal := range refusals.appendEntries(nil) {
		merged.insertEntry(refusal)
	}
	return merged.shrinkToRow(merged.countEntries())
}
