package main

import (
	"fmt"
	"math/rand/v2"

	"hubbard.example/ledgerkv/internal/replication/sequencer"
	"hubbard.example/ledgerkv/ledger"
)

// commitInterval is the number of entries after which the speculative layer commits.
const commitInterval = 4096

// entry is one handoff: a container key, an event key, and a value for both.
type entry struct {
	keys  [2][]byte
	value []byte
}

func generateEntries(count int) []entry {
	const containerCount, valueBytes = 1_000_000, 128
	random := rand.New(rand.NewPCG(1, 2))
	entries := make([]entry, count)
	for index := range entries {
		container := random.IntN(containerCount)
		entries[index] = entry{
			keys:  [2][]byte{fmt.Appendf(nil, "container/%011d", container), fmt.Appendf(nil, "event/%011d/%d", container, index)},
			value: fmt.Appendf(nil, "%0*d", valueBytes, index),
		}
	}
	return entries
}

type speculativeWrite struct {
	version ledger.Version
	hash    ledger.Hash
}

// position is the state that a rollback restores.
type position struct {
	version     ledger.Version
	digest      ledger.StateDigest
	ledgerBytes int
}

// state is a speculative layer and its bookkeeping. It has no synchronization:
// the strategies differ only in how they protect it.
type state struct {
	fence              sequencer.Fence
	committed, current position
	// writes, frames and frameSizes cover the versions after committed.
	writes     map[string]speculativeWrite
	frames     []byte
	frameSizes []int
	// appliedCount includes entries that were rolled back later.
	appliedCount, lookupCount int
	// onCommit, if set, is called before the layer is emptied.
	onCommit func(*state)
}

func newState() *state {
	return &state{fence: sequencer.Fence{Term: 1}, writes: map[string]speculativeWrite{}}
}

// applyEntries applies nothing and returns false if a rollback came after fence was read.
func (s *state) applyEntries(fence sequencer.Fence, entries []entry) bool {
	if fence != s.fence {
		return false
	}
	for index := range entries {
		s.applyEntry(fence, &entries[index])
	}
	return true
}

// applyEntry stores the epoch of fence as the request number, so that a test
// can tell from the frame under which fence the entry was prepared.
func (s *state) applyEntry(fence sequencer.Fence, next *entry) {
	s.current.version++
	var writes [len(next.keys)]ledger.Write
	for index, key := range next.keys {
		writes[index] = ledger.Write{Key: key, Value: next.value}
		if previous, found := s.writes[string(key)]; found {
			writes[index].PreviousVersion, writes[index].Replaces, writes[index].ReplacedHash = previous.version, true, previous.hash
			s.current.digest.SubtractHash(previous.hash)
		}
		hash := ledger.HashEntry(key, s.current.version, next.value)
		s.current.digest.AddHash(hash)
		s.writes[string(key)] = speculativeWrite{version: s.current.version, hash: hash}
	}
	record := ledger.Record{
		Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: s.fence.Term, Version: s.current.version},
		ClientID: []byte("terminal-1234"), RequestNumber: fence.RollbackEpoch, Writes: writes[:],
	}
	startOffset := len(s.frames)
	s.frames = record.AppendFrame(s.frames)
	s.frameSizes = append(s.frameSizes, len(s.frames)-startOffset)
	s.current.ledgerBytes += len(s.frames) - startOffset
	s.appliedCount++
	if len(s.frameSizes) == commitInterval {
		s.commitLayer()
	}
}

func (s *state) commitLayer() {
	if s.onCommit != nil {
		s.onCommit(s)
	}
	s.committed = s.current
	s.clearLayer()
}

// rollBack changes the term in every second call, and the epoch in each.
func (s *state) rollBack() {
	s.fence = sequencer.Fence{Term: s.fence.Term + ledger.Term(s.fence.RollbackEpoch%2), RollbackEpoch: s.fence.RollbackEpoch + 1}
	s.current = s.committed
	s.clearLayer()
}

func (s *state) clearLayer() {
	clear(s.writes)
	s.frames, s.frameSizes = s.frames[:0], s.frameSizes[:0]
}

// lookup is a read of the speculative layer.
type lookup struct {
	entries []entry
	// onResult receives the version of each entry's container key, or 0.
	onResult func(s *state, version ledger.Version)
}

func (s *state) runLookup(read lookup) {
	for index := range read.entries {
		s.lookupCount++
		read.onResult(s, s.writes[string(read.entries[index].keys[0])].version)
	}
}
