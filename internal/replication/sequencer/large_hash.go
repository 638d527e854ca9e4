package sequencer

import (
	"slices"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/ledger"
)

// The entry hash of a value covers its version, so no prefetch can compute it, and 1 MiB would hold the loop for 0.7 ms.
// The value's own record does not contain that hash. The Prefetch stage therefore computes it while the batch replicates.
const (
	minDeferredHashBytes = 64 << 10
	maxDeferredHashes    = 8
)

// deferredHash is the entry hash of a speculative write. Any goroutine may use it.
type deferredHash struct {
	key, value []byte
	version    ledger.Version
	result     atomic.Pointer[ledger.Hash]
}

// getHash repeats the work of a task that has not finished, so that the loop never waits for a stage.
func (h *deferredHash) getHash() ledger.Hash {
	if h.result.Load() == nil {
		h.result.Store(new(ledger.HashEntry(h.key, h.version, h.value)))
	}
	return *h.result.Load()
}

func (w *speculativeWrite) getHash() ledger.Hash {
	if w.deferred != nil {
		w.hash, w.deferred = w.deferred.getHash(), nil
	}
	return w.hash
}

// hashWrite adds the put of key to the state digest, now or in completeDigest.
func (s *speculation) hashWrite(key []byte, write *speculativeWrite) {
	if len(write.entry.Value) >= minDeferredHashBytes {
		deferred := &deferredHash{key: key, value: write.entry.Value, version: write.entry.ID.Version}
		if s.startHash(deferred) {
			write.deferred, s.deferredHashes = deferred, append(s.deferredHashes, deferred)
			return
		}
	}
	write.hash = ledger.HashEntry(key, write.entry.ID.Version, write.entry.Value)
	s.partialDigest.AddHash(write.hash)
}

// completeDigest returns the state digest after the last speculative write.
func (s *speculation) completeDigest() ledger.StateDigest {
	for _, deferred := range s.deferredHashes {
		s.addDeferredHash(deferred)
	}
	s.deferredHashes = nil
	return s.partialDigest
}

func (s *speculation) addDeferredHash(deferred *deferredHash) {
	s.partialDigest.AddHash(deferred.getHash())
	s.retention.AddHash(deferred.key, deferred.version, deferred.getHash())
}

// startHash reports false if too many tasks of any fence are running.
func (s *Sequencer) startHash(deferred *deferredHash) bool {
	if s.hashTaskCount >= maxDeferredHashes || s.prefetchTaskCount >= stage.MaxPrefetchTasks {
		return false
	}
	s.hashTaskCount++
	s.prefetchTaskCount++
	s.options.Scheduler.Schedule(stage.Prefetch, func() stage.Event {
		deferred.getHash()
		return stage.NewEvent(func() { s.completeHash(deferred) })
	})
	return true
}

// completeHash needs no fence, since only the speculation that has deferred a hash lists it.
func (s *Sequencer) completeHash(deferred *deferredHash) {
	s.hashTaskCount--
	s.prefetchTaskCount--
	if state := s.speculation; state != nil {
		if index := slices.Index(state.deferredHashes, deferred); index >= 0 {
			state.addDeferredHash(deferred)
			state.deferredHashes = slices.Delete(state.deferredHashes, index, index+1)
		}
	}
}
