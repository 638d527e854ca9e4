package store

import (
	"slices"

	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
)

// visibleState is the keys in memory at one applied position. It is immutable, so reads of keys take
// no lock: each thread that waited for ApplyEntry would also hold up the requests that share it.
type visibleState struct {
	Position
	memtable.Stack
}

// publishStateLocked follows each change of applied or active. Only the apply goroutine
// calls it: to any other, the active memtable may hold a batch that applied lacks.
func (s *Store) publishStateLocked() {
	memtables := slices.Concat(s.frozen, []*memtable.Table{s.active})
	slices.Reverse(memtables)
	s.visible.Store(&visibleState{Position: s.applied.Position, Stack: memtable.Stack{Tables: memtables, ActiveWrites: s.active.GetWrites()}})
}

// dropFlushedMemtableLocked removes the oldest frozen memtable, and keeps the published position and writes.
func (s *Store) dropFlushedMemtableLocked() {
	s.frozen = slices.Delete(s.frozen, 0, 1)
	state := *s.visible.Load()
	state.Tables = slices.Clone(state.Tables[:len(state.Tables)-1])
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
		if s.visible.Load().Tables[0] == state.Tables[0] {
			return state, view
		}
		view.Release()
	}
}

// findRowLocked returns the last value of a row after the durable flush point, or nil.
func (s *Store) findRowLocked(rowKey []byte) []byte {
	value := s.active.Rows[string(rowKey)]
	for index := len(s.frozen) - 1; value == nil && index >= 0; index-- {
		value = s.frozen[index].Rows[string(rowKey)]
	}
	return value
}
