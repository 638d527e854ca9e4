package sequencer

import (
	"bytes"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// A prefetch that outlasts maxRetainedBytes of commits keeps only the last write of
// each of its keys, without a value that is longer than an integer. Its memory thus follows its own size, however slow it is.

// pinnedKeys is all that the evaluation of one prefetch looks up in the layer.
type pinnedKeys struct {
	keys, requests []string
}

// pinKeys reads the forwarded requests, since the tasks may still be writing the prepared ones.
func (s *speculation) pinKeys(attempt *prefetch) {
	if attempt.finished {
		return
	}
	pinned := &pinnedKeys{}
	for _, request := range attempt.message {
		key := appendRequestKey(nil, &request, s.clusterVersion)
		if pinned.requests = append(pinned.requests, string(key)); request.Order.IsOrdered {
			pinned.requests = append(pinned.requests, string(appendLastNumberKey(nil, key)))
		}
		for _, key := range listAuthorizationKeys(&request, s.clusterVersion) {
			pinned.keys = append(pinned.keys, string(key))
		}
		var content transaction.Request
		_ = content.DecodeContent(request.Content) // The prefetch reports invalid content.
		for _, condition := range content.Conditions {
			pinned.keys = append(pinned.keys, string(condition.Key))
		}
		for _, write := range content.Writes {
			pinned.keys = append(pinned.keys, string(write.Key))
		}
	}
	for _, key := range pinned.keys {
		s.keyPinCounts[key]++
	}
	for _, key := range pinned.requests {
		s.requestPinCounts[key]++
	}
	attempt.pinned = pinned
}

func (s *speculation) unpinKeys(attempt *prefetch) {
	if attempt.pinned == nil {
		return
	}
	for _, key := range attempt.pinned.keys {
		if write := s.writes.findEntry(newLayerKey([]byte(key))); removePin(s.keyPinCounts, key) && write != nil && write.value.isEvicted {
			s.writes.removeEntry(write)
		}
	}
	for _, key := range attempt.pinned.requests {
		if decision := s.decisions.findEntry(newLayerKey([]byte(key))); removePin(s.requestPinCounts, key) && decision != nil && decision.value.batch.isEvicted {
			s.decisions.removeEntry(decision)
		}
	}
}

// removePin reports whether it removed the last pin of key.
func removePin(pinCounts map[string]int, key string) bool {
	if pinCounts[key]--; pinCounts[key] > 0 {
		return false
	}
	delete(pinCounts, key)
	return true
}

// evictWrite keeps a later write of the same key. A pinned one is copied, since the original retains its whole message and batch.
func (s *speculation) evictWrite(evicted *layerEntry[speculativeWrite]) {
	if !s.writes.removeEntry(evicted) || s.keyPinCounts[string(evicted.key.bytes)] == 0 {
		return
	}
	write := evicted.value
	write.getHash() // The deferred hash would retain the value.
	if write.isEvicted = true; len(write.entry.Value) > transaction.MaxIntegerBytes {
		write.entry.Value = nil
	}
	write.entry.Value = bytes.Clone(write.entry.Value)
	s.writes.putEntry(&layerEntry[speculativeWrite]{newLayerKey(bytes.Clone(evicted.key.bytes)), write})
}

func (s *speculation) evictDecision(evicted *layerEntry[speculativeDecision]) {
	if !s.decisions.removeEntry(evicted) || s.requestPinCounts[string(evicted.key.bytes)] == 0 {
		return
	}
	s.decisions.putEntry(&layerEntry[speculativeDecision]{newLayerKey(bytes.Clone(evicted.key.bytes)), evicted.value})
}

func (w *speculativeWrite) satisfiesCondition(condition *transaction.Condition) bool {
	if w.isEvicted && condition.Kind == transaction.ValueEquals {
		return w.entry.HasValue() && w.hash == ledger.HashEntry(condition.Key, w.entry.ID.Version, condition.Value)
	}
	return condition.IsSatisfiedBy(w.entry)
}
