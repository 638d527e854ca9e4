package sequencer

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The rules and the right create are implicit conditions of a write. The leader checks them when it
// evaluates the request, so they hold for every client and every path, with the rules of that point in the log.

// ruleState holds the rules of the speculative state.
type ruleState struct {
	rules []ledger.Rule
	// isInvalid refuses every client's write, until an admin replaces the value that could not be decoded.
	isInvalid bool
	// prefix is a buffer for buildPrefix.
	prefix []byte
}

// setRules takes the value of ledger.RulesKey, which is empty if the key has none.
func (r *ruleState) setRules(value []byte) {
	if r.rules, r.isInvalid = nil, false; len(value) > 0 {
		var err error
		r.rules, err = ledger.DecodeRules(value)
		r.isInvalid = err != nil
	}
}

// buildPrefix returns the prefix that a rule requires to be absent for a write of key. It is valid until the next call.
func (r *ruleState) buildPrefix(ruleIndex int, key []byte) (_ []byte, matches bool) {
	r.prefix, matches = r.rules[ruleIndex].AppendRequiredPrefix(r.prefix[:0], key)
	return r.prefix, matches
}

// findRefusedWrite returns the condition index of the first write that may only create its key and
// would replace a value, or else of the first that a rule forbids, or -1. All conditions of request hold.
func (s *speculation) findRefusedWrite(request *preparedRequest) int {
	for index := range request.Writes {
		if !request.CreateOnly.HasIndex(index) {
			continue
		}
		exists := request.recordWrites[index].Replaces
		if latest := s.writes.findEntry(layerKey{request.Writes[index].Key, request.writeHashes[index]}); latest != nil {
			exists = latest.value.entry.HasValue()
		}
		if exists {
			return transaction.AlreadyExists.GetConditionIndex(index)
		}
	}
	for index := range request.Writes {
		if s.rules.isInvalid && !transaction.IsSystemKey(request.Writes[index].Key) {
			return transaction.RuleViolated.GetConditionIndex(index)
		}
	}
	return request.failedPrefixIndex
}
