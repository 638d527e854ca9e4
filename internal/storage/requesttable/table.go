// Package requesttable holds the committed outcome of each request ID, which
// makes retries exactly-once.
//
// Invariant: the table depends only on the sequence of committed batches. It
// reads no clock, and a table loaded from its pages equals the table that wrote
// them. Active clients are in memory; an inactive client is one row that the
// caller stores.
package requesttable

import (
	"cmp"
	"time"

	"hubbard.example/ledgerkv/internal/base/cacheline"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// maxIdleShrinksPerBatch bounds the work of the first batch after a long outage.
// Like the Limits, it can change only with the cluster version.
const maxIdleShrinksPerBatch = 256

// Limits decide when the least recently active client becomes inactive. They
// must be equal on all replicas.
type Limits struct {
	IdleTimeout      time.Duration
	MaxActiveClients int
	MaxOutcomes      int
	// MaxTimeStep bounds the idle time that one batch adds, so that a jump of all clocks
	// expires no recent outcome. With 0, idle time follows the batch time.
	MaxTimeStep time.Duration
	// DatedLifetime is the age from which a dated client ID is in ForgottenDates. With 0, none is.
	DatedLifetime time.Duration
	// HasClientKinds, from cluster version 3 on, gives sessions and idempotency keys their own retention.
	HasClientKinds bool
}

// GetClientKind returns the kind that decides the retention of a key of the table.
func (l Limits) GetClientKind(name []byte) transaction.ClientKind {
	if !l.HasClientKinds {
		return transaction.ChosenClient
	}
	return classifyName(name)
}

// DefaultLimits are the limits of cluster version 1.
var DefaultLimits = Limits{IdleTimeout: 24 * time.Hour, MaxActiveClients: 200_000, MaxOutcomes: 8_000_000}

// Table is the set of active clients. One goroutine modifies it. The caller
// excludes readers during ApplyBatch; TakeChanges may run beside them.
type Table struct {
	limits       Limits
	clients      map[string]*client
	byActivity   activityList
	outcomeCount int
	// changed and added are those since the last TakeChanges. One list of entries saves each request a cache miss.
	changed []*client
	added   []addedEntry
	// batchClients is the buffer of loadClients.
	batchClients []*client
}

type client struct {
	window
	name         string
	older, newer *client
	isActive     bool
	// activity increases along byActivity, so that Loader can restore the order.
	activity   uint64
	activeTime ledger.Timestamp

	// changeOrdinal is the client's index in Table.changed plus 1, or 0.
	changeOrdinal int
	// highestAddedNumber is the highest of its entries in Table.added, or 0.
	highestAddedNumber uint64
	pages              []pageReference
}

// addedEntry belongs to the client with changeOrdinal.
type addedEntry struct {
	entry
	changeOrdinal int
}

// New returns an empty table.
func New(limits Limits) *Table {
	return &Table{limits: limits, clients: map[string]*client{}}
}

// SetLimits selects the limits of the following batches.
func (t *Table) SetLimits(limits Limits) {
	t.limits = limits
}

// IsActive reports whether the client is in memory.
func (t *Table) IsActive(name []byte) bool {
	return t.clients[string(name)] != nil
}

// GetOutcome looks up a request of an active client. If isActive is false, the
// answer is in the client's InactiveClient row, if it has one.
func (t *Table) GetOutcome(name []byte, number uint64) (state transaction.RequestState, outcome transaction.Outcome, isActive bool) {
	active := t.clients[string(name)]
	if active == nil {
		return transaction.RequestNew, transaction.Outcome{}, false
	}
	state, outcome = active.getOutcome(number)
	return state, outcome, true
}

// GetLastNumber returns the highest decided number of an active client.
func (t *Table) GetLastNumber(name []byte) (number uint64, isActive bool) {
	if active := t.clients[string(name)]; active != nil {
		return active.getLastNumber(), true
	}
	return 0, false
}

// ApplyBatch records the decisions of batch and then enforces the limits.
// previousTime is the time of the batch before it.
// stored holds the row of each client in batch that is inactive and has one.
// storeInactive receives the row of each client that becomes inactive.
func (t *Table) ApplyBatch(batch *transaction.Batch, previousTime ledger.Timestamp, stored map[string]InactiveClient, storeInactive func(name string, row InactiveClient)) {
	now := t.computeTime(previousTime, batch.Time)
	for index, active := range t.loadClients(batch.Decisions) {
		decision := &batch.Decisions[index]
		if t.applyLegacyDecision(decision, now, stored, storeInactive) {
			continue
		}
		if active == nil {
			// An earlier decision may have activated the client.
			active = t.clients[string(decision.Client)]
		}
		if active == nil && t.limits.GetClientKind(decision.Client) == transaction.IdempotencyKeyClient {
			// It has no further request, so it displaces no active client.
			storeInactive(string(decision.Client), t.limits.newIdempotencyKeyRow(decision, batch.Time))
			continue
		} else if active == nil {
			active = t.activateClient(string(decision.Client), stored)
		}
		t.recordActivity(active, now)
		t.insertEntry(active, newEntry(decision.Number, decision.Outcome))
	}
	for shrinkCount := 0; len(t.clients) > 0; shrinkCount++ {
		oldest := t.byActivity.oldest
		isIdle := int64(now-oldest.activeTime) >= t.limits.IdleTimeout.Microseconds()
		isOverLimit := len(t.clients) > t.limits.MaxActiveClients || t.outcomeCount > t.limits.MaxOutcomes
		if !isOverLimit && (!isIdle || shrinkCount >= maxIdleShrinksPerBatch) {
			return
		}
		storeInactive(oldest.name, t.deactivateClient(oldest))
	}
}

// loadClients returns the active client of each decision, or nil, and brings what an insertion will
// access into the processor's cache.
func (t *Table) loadClients(decisions []transaction.Decision) []*client {
	clear(t.batchClients)
	t.batchClients = t.batchClients[:0]
	for index := range decisions {
		t.batchClients = append(t.batchClients, t.clients[string(decisions[index].Client)])
	}
	var loader cacheline.Loader
	for _, active := range t.batchClients {
		if active != nil && len(active.buffer) > 0 {
			if len(active.packed) > 0 {
				cacheline.AddPointer(&loader, &active.packed[0])
			}
			cacheline.AddPointer(&loader, &active.buffer[:cap(active.buffer)][min(len(active.buffer), cap(active.buffer)-1)])
			cacheline.AddPointer(&loader, &cmp.Or(active.older, active).newer)
			cacheline.AddPointer(&loader, &cmp.Or(active.newer, active).older)
		}
	}
	loader.StartLoads()
	for _, active := range t.batchClients {
		if active != nil && active.countEntries() >= transaction.RetainedOutcomeCount {
			cacheline.AddPointer(&loader, &active.packed[0].content[0])
		}
	}
	loader.StartLoads()
	return t.batchClients
}

// computeTime returns the table's own time, which never runs faster than the batch time.
// It continues from the most recently active client, so it needs no stored state.
func (t *Table) computeTime(previousTime, batchTime ledger.Timestamp) ledger.Timestamp {
	if t.limits.MaxTimeStep == 0 || len(t.clients) == 0 {
		return batchTime
	}
	return t.byActivity.newest.activeTime + min(batchTime-previousTime, ledger.Timestamp(t.limits.MaxTimeStep.Microseconds()))
}

func (t *Table) activateClient(name string, stored map[string]InactiveClient) *client {
	active := &client{name: name}
	t.clients[name] = active
	if row, ok := stored[name]; ok {
		active.expiredThrough = row.expiredThrough
		for _, retained := range row.getWindow().buffer {
			t.insertEntry(active, retained)
		}
	}
	return active
}

func (t *Table) deactivateClient(active *client) InactiveClient {
	retainedCount := 1
	if t.limits.GetClientKind([]byte(active.name)) == transaction.SessionClient {
		retainedCount = transaction.InactiveSessionOutcomeCount
		if transaction.IsLegacySessionKey([]byte(active.name)) {
			retainedCount++ // The owner's entry is no outcome.
		}
	}
	row := active.shrinkToRow(retainedCount)
	t.outcomeCount -= active.countEntries()
	t.byActivity.removeClient(active)
	delete(t.clients, active.name)
	active.window = window{}
	t.markChanged(active)
	return row
}

func (t *Table) recordActivity(active *client, now ledger.Timestamp) {
	active.activity, active.activeTime = cmp.Or(t.byActivity.newest, active).activity+1, now
	if active.isActive {
		t.byActivity.removeClient(active)
	}
	t.byActivity.appendClient(active)
	t.markChanged(active)
}

func (t *Table) insertEntry(active *client, added entry) {
	previousCount := active.countEntries()
	if active.insertEntry(added) {
		t.markChanged(active)
		t.added, active.highestAddedNumber = append(t.added, addedEntry{added, active.changeOrdinal}), max(active.highestAddedNumber, added.number)
		t.outcomeCount += active.countEntries() - previousCount
	}
}

func (t *Table) markChanged(active *client) {
	if active.changeOrdinal == 0 {
		t.changed = append(t.changed, active)
		active.changeOrdinal = len(t.changed)
	}
}

// VisitActiveClients passes the key of each active client to visit, in no order.
func (t *Table) VisitActiveClients(visit func(name string)) {
	for name := range t.clients {
		visit(name)
	}
}
