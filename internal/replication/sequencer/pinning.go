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
	keys     []string
	requests []requestKey
}

// pinKeys reads the job's requests, since the tasks may still be writing the prepared ones.
func (s *speculation) pinKeys(attempt *prefetch) {
	if attempt.finished {
		return
	}
	pinned := &pinnedKeys{}
	for _, request := range attempt.job.requests {
		pinned.requests = append(pinned.requests, requestKey{client: string(request.GetClientKey()), number: request.Number})
		pinned.keys = append(pinned.keys, string(transaction.GetPrincipalKey(request.Principal)))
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
		if removePin(s.keyPinCounts, key) && s.writes[key].isEvicted {
			delete(s.writes, key)
		}
	}
	for _, key := range attempt.pinned.requests {
		if decision, found := s.decisions[key]; removePin(s.requestPinCounts, key) && found && decision.batch.isEvicted {
			delete(s.decisions, key)
		}
	}
}

// removePin reports whether it removed the last pin of key.
func removePin[Key comparable](pinCounts map[Key]int, key Key) bool {
	if pinCounts[key]--; pinCounts[key] > 0 {
		return false
	}
	delete(pinCounts, key)
	return true
}

func (s *speculation) evictWrite(key string) {
	if s.keyPinCounts[key] == 0 {
		delete(s.writes, key)
		return
	}
	write := s.writes[key]
	if write.isEvicted = true; len(write.entry.Value) > transaction.MaxIntegerBytes {
		write.entry.Value = nil
	}
	write.entry.Value = bytes.Clone(write.entry.Value) // The original retains its whole message.
	s.writes[key] = write
}

func (w *speculativeWrite) satisfiesCondition(condition *transaction.Condition) bool {
	if w.isEvicted && condition.Kind == transaction.ValueEquals {
		return w.entry.HasValue() && w.hash == ledger.HashEntry(condition.Key, w.entry.ID.Version, condition.Value)
	}
	return condition.IsSatisfiedBy(w.entry)
}
