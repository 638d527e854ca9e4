package store

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
)

// visibleState is the keys in memory at one applied position. It is immutable, so reads of keys take
// no lock: each thread that waited for ApplyEntry would also hold up the requests that share it.
type visibleState struct {
	Position
	// memtables is newest first. The first may gain writes, of which activeWrites are visible.
	memtables    []*memtable
	activeWrites *writeList
}

// publishStateLocked follows each change of applied or active. Only the apply goroutine
// calls it: to any other, the active memtable may hold a batch that applied lacks.
func (s *Store) publishStateLocked() {
	memtables := slices.Concat(s.frozen, []*memtable{s.active})
	slices.Reverse(memtables)
	s.visible.Store(&visibleState{Position: s.applied.Position, memtables: memtables, activeWrites: s.active.writes.Load()})
}

// dropFlushedMemtableLocked removes the oldest frozen memtable, and keeps the published position and writes.
func (s *Store) dropFlushedMemtableLocked() {
	s.frozen = slices.Delete(s.frozen, 0, 1)
	state := *s.visible.Load()
	state.memtables = slices.Clone(state.memtables[:len(state.memtables)-1])
	s.visible.Store(&state)
}

// acquireState returns the current state, and a view of the rows that its memtables lack. The caller releases the view.
//
// A row that no memtable holds is equal at every flush point from the state's durable one through its
// position. The view is at one of those, since a later flush point would have replaced the active memtable.
func (s *Store) acquireState() (*visibleState, *engine.View) {
	for {
		state := s.visible.Load()
		view := s.database.AcquireView()
		if s.visible.Load().memtables[0] == state.memtables[0] {
			return state, view
		}
		view.Release()
	}
}

// getWrites returns the visible writes of memtables[index].
func (v *visibleState) getWrites(index int) *writeList {
	if index == 0 {
		return v.activeWrites
	}
	return v.memtables[index].writes.Load()
}

// findEntry returns the last write of key after the durable flush point.
func (v *visibleState) findEntry(key []byte) (transaction.Entry, bool) {
	keyHash := hashKey(aliasString(key))
	for index, table := range v.memtables {
		writes := v.getWrites(index)
		if ordinal := table.findOrdinal(aliasString(key), keyHash, writes.count); ordinal != 0 {
			return writes.getEntry(ordinal - 1), true
		}
	}
	return transaction.Entry{}, false
}
