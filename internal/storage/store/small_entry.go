package store

import (
	"errors"
	"slices"
	"sync"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/ledger"
)

// GetSmallEntry performs one transaction.Lookup, and blocks while it waits for the disk.
func (s *Store) GetSmallEntry(key, likelyValue []byte) (entry transaction.Entry, omittedBytes int, err error) {
	lookup := transaction.Lookup{Key: key, LikelyValue: likelyValue}
	err = s.readAtOnePosition(func(state *visibleState, view *engine.View) error {
		search := entrySearch{store: s, state: state, view: view}
		search.continueLookup(&lookup, &searchPosition{})
		return lookup.Err
	})
	return lookup.Entry, lookup.OmittedBytes, err
}

// StartLookups performs lookups at the current position, and never waits for the disk. It reports true if all have
// ended. Otherwise they belong to the store until it calls complete, once, on any goroutine; complete must not block.
// A lookup that ends with host.ErrNotCached needs GetSmallEntry, as on a file system without direct reads.
func (s *Store) StartLookups(lookups []transaction.Lookup, complete func()) (isComplete bool) {
	var readAt ledger.TransactionID
	return s.StartLookupsAt(lookups, &readAt, complete)
}

// StartLookupsAt is StartLookups, and sets readAt to the position of the lookups before any of them ends.
func (s *Store) StartLookupsAt(lookups []transaction.Lookup, readAt *ledger.TransactionID, complete func()) (isComplete bool) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		for index := range lookups {
			lookups[index].Err = err
		}
		return true
	}
	b := lookupBatches.Get().(*lookupBatch)
	b.store, b.batch, b.lookups, b.complete = s, &b.reads, lookups, complete
	b.state, b.view = s.acquireState()
	*readAt = b.state.LastID
	b.positions = slices.Grow(b.positions, len(lookups))[:len(lookups)]
	return b.advanceLookups()
}

// lookupBatch is a call of StartLookups. Its view keeps the tables open, also after Close.
type lookupBatch struct {
	entrySearch
	reads   engine.ReadBatch
	lookups []transaction.Lookup
	// positions is parallel to lookups.
	positions []searchPosition
	complete  func()
}

var lookupBatches = sync.Pool{New: func() any { return new(lookupBatch) }}

// advanceLookups reports whether the batch has ended. If not, another goroutine may already own b.
func (b *lookupBatch) advanceLookups() (isComplete bool) {
	for index := range b.lookups {
		if position := &b.positions[index]; !position.isFinished {
			b.continueLookup(&b.lookups[index], position)
			b.lookups[index].Err = b.store.database.CheckError(b.lookups[index].Err)
		}
	}
	if b.reads.Start(b.resumeLookups) {
		return false
	}
	b.view.Release()
	b.reads.Reset()
	clear(b.positions)
	b.entrySearch, b.lookups, b.positions, b.complete = entrySearch{rowKey: b.rowKey}, nil, b.positions[:0], nil
	lookupBatches.Put(b)
	return true
}

func (b *lookupBatch) resumeLookups() {
	if complete := b.complete; b.advanceLookups() {
		complete()
	}
}

// entrySearch finds the last writes of keys at one position.
type entrySearch struct {
	store *Store
	state *visibleState
	view  *engine.View
	// batch is nil if reads may block.
	batch  *engine.ReadBatch
	rowKey []byte
}

// searchPosition is where a lookup continues. The zero value is its start.
type searchPosition struct {
	// space is keyspaceLive, then keyspaceTombstones. pending is the table in it that has not answered.
	space      keyspace
	pending    engine.Candidate
	isFinished bool
}

func (s *entrySearch) continueLookup(lookup *transaction.Lookup, position *searchPosition) {
	var found bool
	if position.space == 0 {
		lookup.Entry, found = s.state.FindEntry(lookup.Key)
		lookup.OmittedBytes, lookup.Err, position.space = 0, nil, keyspaceLive
	}
	if !found && position.space == keyspaceLive {
		if s.searchTables(lookup, position); lookup.Err == nil && lookup.Entry.ID.IsZero() {
			position.space, position.pending = keyspaceTombstones, engine.Candidate{}
		}
	}
	if position.space == keyspaceTombstones {
		s.searchTables(lookup, position)
	}
	position.isFinished = lookup.Err == nil || !errors.Is(lookup.Err, host.ErrNotCached)
	if lookup.Entry = s.state.Expiry.hideExpiredEntry(lookup.Key, lookup.Entry); !lookup.Entry.HasValue() {
		lookup.OmittedBytes = 0
	} else if len(lookup.Entry.Value) > transaction.MaxSmallValueBytes {
		lookup.Entry.Value, lookup.OmittedBytes = nil, len(lookup.Entry.Value)
	}
}

// searchTables sets the results of lookup from the newest row of its key in position.space. A deleted row gives the zero entry.
func (s *entrySearch) searchTables(lookup *transaction.Lookup, position *searchPosition) {
	s.rowKey = appendRowKey(s.rowKey[:0], position.space, lookup.Key)
	resumed := position.pending
	if resumed != (engine.Candidate{}) && s.seekRow(lookup, position.space, &position.pending) {
		return
	}
	for candidate := range s.view.FindCandidatesAfter(s.rowKey, resumed) {
		if position.pending = candidate; s.seekRow(lookup, position.space, &position.pending) {
			return
		}
	}
}

// seekRow reports whether the table has a row of the key, or has failed. It reads no value that the LargeRowIndex lists, and adds those that it lacks.
func (s *entrySearch) seekRow(lookup *transaction.Lookup, space keyspace, candidate *engine.Candidate) bool {
	largeRows := &s.store.largeRows
	if row, found := largeRows.FindRow(candidate.GetTableNumber(), s.rowKey); found {
		lookup.Entry, lookup.OmittedBytes, lookup.Err = transaction.Entry{ID: row.ID}, row.ValueBytes, nil
		return true
	}
	likelyValue := lookup.LikelyValue
	if space != keyspaceLive {
		likelyValue = nil
	}
	value, found, err := candidate.SeekRow(s.rowKey, likelyValue, s.batch)
	if lookup.Err = err; err != nil || value == nil {
		return found || err != nil
	}
	lookup.Entry, err = liverows.DecodeEntry(value)
	if lookup.Err = engine.MarkDamage(err); err == nil && space == keyspaceTombstones {
		lookup.Entry.Value, lookup.Entry.Deleted = nil, true
	}
	if len(lookup.Entry.Value) > transaction.MaxSmallValueBytes {
		largeRows.AddRow(candidate.GetTableNumber(), s.rowKey, liverows.LargeRow{ID: lookup.Entry.ID, ValueBytes: len(lookup.Entry.Value)})
	}
	return true
}
