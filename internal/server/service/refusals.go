package service

import (
	"bytes"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The leader records only the first failed check of a refused request, and a version at which the keys of the request
// were as it saw them. That version has committed once the refusal has. The entry node reads the keys at that version,
// so it shows no speculative value, every retry gets the same list, and the leader does no further work.

const (
	// A failure shows a value of up to maxShownValueBytes, until the values of its refusal reach maxShownValuesBytes.
	maxShownValueBytes  = 4 << 10
	maxShownValuesBytes = 128 << 10
	// These bound the failures of a request, or of one group of a stream, and the reads for them.
	maxFailuresBytes        = 1 << 20
	maxExplanationReadBytes = 32 << 20
	maxExplanationTime      = 2 * time.Second
	failureOverheadBytes    = 100
	// maxReadAtTime bounds the linearizable read for the refusals without a version.
	maxReadAtTime = 500 * time.Millisecond
)

// FailedCheck is a condition that did not hold, or a write that was forbidden.
type FailedCheck struct {
	// Index is that of the condition for CodeConditionFailed, and otherwise that of the write.
	Index int
	// Rule is set for CodeRuleViolated.
	Rule string
	// Prefix is set for a rule and for a condition on a prefix. Key is then the first under it, if the caller may read it.
	Prefix []byte
	// Item has a zero ID if the key had no value, or if the caller may not read it.
	transaction.Item
	IsValueOmitted bool
}

// explanationBudget is what the refusals of one request, or of one group of a stream, have used.
type explanationBudget struct {
	// deadline is zero until the first refusal.
	deadline               time.Time
	listedBytes, readBytes int
	isExhausted            bool
	// readAt is the result of fetchReadAt once hasFetchedReadAt is set.
	readAt           *ledger.TransactionID
	hasFetchedReadAt bool
}

// explanation lists the failures of one refusal.
type explanation struct {
	service    *Service
	call       *Call
	version    ledger.Version
	failures   []FailedCheck
	valueBytes int
	// firstItems has the first item under each prefix that was loaded, or the zero item.
	firstItems map[string]transaction.Item
}

// explainRefusal adds the failures to refusal, which is the error of result. It never changes the outcome:
// if a read fails or a limit is reached, the list is incomplete.
func (s *Service) explainRefusal(call *Call, request *transaction.Request, result transaction.Result, refusal *Error) {
	writeFailure, firstIndex := transaction.SplitConditionIndex(result.ConditionIndex)
	budget := &call.explanations
	deadline, _ := call.Deadline()
	if budget.deadline.IsZero() {
		budget.deadline = time.Now().Add(min(time.Until(deadline)/2, maxExplanationTime))
	}
	call.resetContext(call.client, budget.deadline)
	defer call.resetContext(call.client, deadline)

	e := explanation{service: s, call: call, version: result.RefusedAt}
	switch writeFailure {
	case transaction.AlreadyExists:
		e.listExistingKeys(request, int(firstIndex))
	case transaction.RuleViolated:
		e.listViolations(request, int(firstIndex))
	default:
		e.listFailedConditions(request, int(firstIndex))
	}
	// The leader does not check the principal of a retry, and this node has now applied every change through the version.
	if s.GetAuthentication(call).IsSuperseded() || !call.isStream && !call.tryReserveMemory(pageMemoryFactor*budget.listedBytes) {
		e.failures, budget.isExhausted = nil, true
	}
	refusal.Failures, refusal.AreFailuresComplete = e.failures, !budget.isExhausted
	refusal.ReadAt = e.getReadAt()
	if len(e.failures) > 0 && e.failures[0].Rule != "" {
		refusal.Message = NewError(refusal.Code, "writes[%d]: rule %q requires that no key exists under %.80q", e.failures[0].Index, e.failures[0].Rule, e.failures[0].Prefix).Message
	}
}

// getReadAt returns a committed ID at or after the version of the failures, or nil. A session read that includes it
// shows no older state than the refusal, also of a deleted key, whose failure has no ID.
func (e *explanation) getReadAt() *ledger.TransactionID {
	if len(e.failures) == 0 {
		return nil
	}
	page, err := e.service.backend.GetItems(e.call, nil, 0, Consistency{Session: true, MinID: ledger.GenesisID})
	if err != nil || page.ReadAt.Version < e.version {
		return nil
	}
	return &page.ReadAt
}

// fetchReadAt is getReadAt for a refusal without a version: that of an addition, or any below cluster version 3.
// The state that refused it has committed, so a linearizable read includes that state. One read follows all results of a stream's group.
func (s *Service) fetchReadAt(call *Call) *ledger.TransactionID {
	budget := &call.explanations
	if !budget.hasFetchedReadAt {
		budget.hasFetchedReadAt = true
		deadline, _ := call.Deadline()
		call.resetContext(call.client, time.Now().Add(min(time.Until(deadline)/2, maxReadAtTime)))
		defer call.resetContext(call.client, deadline)
		if page, err := s.backend.GetItems(call, nil, 0, Consistency{}); err == nil {
			budget.readAt = &page.ReadAt
		}
	}
	return budget.readAt
}

func (e *explanation) listFailedConditions(request *transaction.Request, firstIndex int) {
	var prefixes [][]byte
	for index := firstIndex; index < len(request.Conditions); index++ {
		if condition := &request.Conditions[index]; condition.IsOnPrefix() {
			prefixes = append(prefixes, condition.Key)
		}
	}
	e.loadPrefixes(prefixes)
	for index := firstIndex; index < len(request.Conditions); index++ {
		condition, check := &request.Conditions[index], FailedCheck{Index: index}
		if condition.IsOnPrefix() {
			check.Prefix = condition.Key
		} else {
			check.Key = condition.Key
		}
		if !e.readItem(&check) {
			return
		} else if !condition.IsSatisfiedBy(transaction.Entry{ID: check.ID, Value: check.Value}) {
			e.addFailure(check)
		}
	}
}

func (e *explanation) listExistingKeys(request *transaction.Request, firstIndex int) {
	for index := firstIndex; index < len(request.Writes); index++ {
		// The rights may have grown since the refusal.
		if index > firstIndex && !request.CreateOnly.HasIndex(index) {
			continue
		}
		if check := (FailedCheck{Index: index, Item: transaction.Item{Key: request.Writes[index].Key}}); !e.readItem(&check) {
			return
		} else if !check.ID.IsZero() {
			e.addFailure(check)
		}
	}
}

func (e *explanation) listViolations(request *transaction.Request, firstIndex int) {
	stored := FailedCheck{Item: transaction.Item{Key: []byte(ledger.RulesKey)}}
	if !e.readItem(&stored) {
		return
	}
	rules, _ := ledger.DecodeRules(stored.Value) // The leader refuses every write under an invalid value, and no rule names the reason.
	var checks []FailedCheck
	var prefixes [][]byte
	for index := firstIndex; index < len(request.Writes) && e.hasBudget(); index++ {
		for _, rule := range rules {
			if prefix, matches := rule.AppendRequiredPrefix(nil, request.Writes[index].Key); matches {
				checks, prefixes = append(checks, FailedCheck{Index: index, Rule: rule.Name, Prefix: prefix}), append(prefixes, prefix)
				// Many rules can match each write, so their prefixes count as reads.
				e.call.explanations.readBytes += failureOverheadBytes + len(prefix)
			}
		}
	}
	e.loadPrefixes(prefixes)
	for _, check := range checks {
		if !e.readItem(&check) {
			return
		} else if !check.ID.IsZero() {
			e.addFailure(check)
		}
	}
}

func (e *explanation) hasBudget() bool {
	budget := &e.call.explanations
	budget.isExhausted = budget.isExhausted || budget.listedBytes > maxFailuresBytes || budget.readBytes > maxExplanationReadBytes
	return !budget.isExhausted
}

// recordRead reports whether the read succeeded. After a failure no further one is tried.
func (e *explanation) recordRead(items []transaction.Item, err error) bool {
	budget := &e.call.explanations
	budget.readBytes += measurePage(transaction.Page{Items: items})
	budget.isExhausted = err != nil
	return err == nil
}

// readItem sets check.Item to that of check.Key, or to the first under check.Prefix. It reports false if the list ends here.
func (e *explanation) readItem(check *FailedCheck) (isKnown bool) {
	if hasBudget := e.hasBudget(); check.Prefix != nil {
		check.Item, isKnown = e.firstItems[string(check.Prefix)]
		return isKnown && e.call.explanations.listedBytes <= maxFailuresBytes
	} else if !hasBudget {
		return false
	}
	items, err := e.service.ledger.GetItemAtVersion(e.call, check.Key, e.version)
	if len(items) > 0 {
		check.Item = items[0]
	}
	return e.recordRead(items, err)
}

// addFailure removes from check what the caller may not read, and a value beyond the limits.
func (e *explanation) addFailure(check FailedCheck) {
	switch principal := e.call.principal; {
	case check.Prefix != nil && !principal.Allows(access.Read, check.Prefix):
		check.Item = transaction.Item{}
	case check.Prefix == nil && !principal.Allows(access.Read, check.Key):
		check.Item = transaction.Item{Key: check.Key}
	case len(check.Value) > maxShownValueBytes || e.valueBytes+len(check.Value) > maxShownValuesBytes:
		check.Value, check.IsValueOmitted = nil, true
	}
	// The value may share a large buffer of the store.
	check.Value = bytes.Clone(check.Value)
	e.valueBytes += len(check.Value)
	e.call.explanations.listedBytes += failureOverheadBytes + len(check.Prefix) + len(check.Key) + len(check.Value)
	e.failures = append(e.failures, check)
}
