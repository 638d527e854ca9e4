package checker

import (
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// findRefusedWrite returns the condition index with which the right create or a rule refuses request at version, or -1.
func (s state) findRefusedWrite(request *Request, version ledger.Version) int {
	for index, write := range request.Writes {
		if request.CreateOnly.HasIndex(index) && hasValue(s.getEntry(write.Key, version)) {
			return transaction.AlreadyExists.GetConditionIndex(index)
		}
	}
	entry := s.getEntry([]byte(ledger.RulesKey), version)
	if !hasValue(entry) {
		return -1
	}
	rules, _ := ledger.DecodeRules(entry.Value) // The workload writes only valid rules.
	for index, write := range request.Writes {
		for _, rule := range rules {
			rest, matches := strings.CutPrefix(string(write.Key), strings.TrimSuffix(rule.Write, "{id}"))
			if matches && s.hasPrefix(strings.Replace(rule.RequiresAbsent, "{id}", strings.Split(rest, "/")[0], 1), version) {
				return transaction.RuleViolated.GetConditionIndex(index)
			}
		}
	}
	return -1
}

// isUnconditional reports whether no state so far can have refused request.
func (s state) isUnconditional(request *Request) bool {
	return len(request.Conditions) == 0 && !request.HasAddition() && len(request.CreateOnly) == 0 && len(s[ledger.RulesKey]) == 0
}

// hasSameConditionKeys reports whether the failures that an entry node lists for the refusal of request are those of version.
func (s state) hasSameConditionKeys(request *Request, version ledger.Version) bool {
	refusedAt := request.answer.RefusedAt
	return refusedAt == 0 || refusedAt <= version && !slices.ContainsFunc(request.Conditions, func(condition transaction.Condition) bool {
		return s.getEntry(condition.Key, version).ID != s.getEntry(condition.Key, refusedAt).ID
	})
}
