// Package sessionmodel searches every interleaving of a small model of the request identity.
//
// One outbox has three entries in one ordered session, and sends them in batches of two. Its copies
// send as either of two principals, lose responses and lose lines. The first entry may be refused. The
// table drops old outcomes at any time, and the ledger is restored to any prefix, which forgets the
// refusals after any snapshot. A program that is told that an entry has no effect appends it again.
package sessionmodel

import (
	"fmt"
	"slices"
)

const (
	entryCount   = 3
	batchEntries = 2
	maxLogLength = 12
)

// Rules selects the design, or a variant without one of its rules.
type Rules struct {
	// ScopesByPrincipal and ScopesByLedger add to the key of the request table.
	ScopesByPrincipal, ScopesByLedger bool
	IgnoresFirstLedger, IgnoresAfter  bool
	// ExecutesBelowHighest lets a request execute although a higher number is decided.
	ExecutesBelowHighest bool
	// OmitsVoidRecords keeps a void outcome in the table only, like a refusal.
	OmitsVoidRecords bool
	// ForgetsExpiredNumbers takes a number whose outcome was dropped for a new one.
	ForgetsExpiredNumbers bool
	// RetainsOneOutcome lowers the outcomes of an inactive session from a batch to one.
	RetainsOneOutcome bool
}

// Scenario bounds the search.
type Scenario struct {
	CopyCount, RestoreCount int
	// ReplacesRefusals makes the program append a refused entry again.
	ReplacesRefusals bool
}

// Violation names a broken promise.
type Violation string

// The violations.
const (
	// Duplicate is a ledger with two effects of one entry.
	Duplicate Violation = "duplicate"
	// Reordering is a ledger in which an entry commits after a later one.
	Reordering Violation = "reordering"
	// Omission is an entry that never executes although the ledger was not restored.
	Omission Violation = "omission"
	// Stall is an outbox without a copy that cannot learn an outcome.
	Stall Violation = "stall"
	// Reexecution is a commit by a sender that may have got another answer before a restore.
	Reexecution Violation = "reexecution"
)

// eventKind is that of an event, or the answer to an attempt.
type eventKind uint8

const (
	undecided eventKind = iota
	committed
	refused
	void
	// replaced is the commit of an entry that the program appended again.
	replaced
	// expired, as an event, drops the outcomes of its scope through its number.
	expired
)

type event struct {
	kind          eventKind
	scope, number uint8
}

type outboxCopy struct {
	// The entries from nextNumber through batchEnd are in the open batch, whose ledger is firstLedger.
	nextNumber, batchEnd, firstLedger uint8
}

// state is comparable. The request table is a function of the log.
type state struct {
	log         [maxLogLength]event
	logLength   uint8
	ledgerIndex uint8
	copies      [2]outboxCopy
	isReplaced  [entryCount + 1]bool
}

func (s *state) getEvents() []event {
	return s.log[:s.logLength]
}

func (s *state) appendEvent(added event) {
	s.log[s.logLength] = added
	s.logLength++
}

// getOutcomes returns the outcome of each number of scope, and the highest decided one.
func (s *state) getOutcomes(rules Rules, scope uint8) (outcomes [entryCount + 1]eventKind, highest uint8) {
	for _, logged := range s.getEvents() {
		switch {
		case logged.scope != scope || logged.kind == replaced:
		case logged.kind != expired:
			outcomes[logged.number], highest = logged.kind, max(highest, logged.number)
		default:
			for number := range logged.number + 1 {
				if outcomes[number] = expired; rules.ForgetsExpiredNumbers {
					outcomes[number] = undecided
				}
			}
		}
	}
	return outcomes, highest
}

type attempt struct {
	scope, number, after, firstLedger uint8
	isConditionFalse                  bool
}

// decideRequest is the leader's rule. isNew reports that it has appended the result to the log.
func (s *state) decideRequest(rules Rules, sent attempt) (result eventKind, isNew bool) {
	outcomes, highest := s.getOutcomes(rules, sent.scope)
	switch {
	case outcomes[sent.number] != undecided:
		return outcomes[sent.number], false
	case sent.after > highest && !rules.IgnoresAfter:
		return undecided, false
	case sent.firstLedger != s.ledgerIndex && !rules.IgnoresFirstLedger, sent.number < highest && !rules.ExecutesBelowHighest:
		result = void
	case sent.isConditionFalse:
		result = refused
	default:
		result = committed
	}
	s.appendEvent(event{result, sent.scope, sent.number})
	return result, true
}

type step struct {
	previous state
	action   string
	argument [3]uint8
}

type search struct {
	Rules
	Scenario
	steps      map[state]step
	queue      []state
	violations map[Violation][]string
}

// FindViolations returns a shortest trace of each violation, and the number of states. With stopsEarly it ends at the first.
func FindViolations(rules Rules, scenario Scenario, stopsEarly bool) (violations map[Violation][]string, stateCount int) {
	start := state{copies: [2]outboxCopy{{nextNumber: 1}, {nextNumber: 1}}}
	s := &search{Rules: rules, Scenario: scenario, steps: map[state]step{start: {}}, queue: []state{start}, violations: map[Violation][]string{}}
	for ; len(s.queue) > 0 && (!stopsEarly || len(s.violations) == 0); s.queue = s.queue[1:] {
		current := s.queue[0]
		s.checkLedger(current)
		s.addRestores(current)
		s.addExpiry(current)
		for index := range scenario.CopyCount {
			s.addAttempts(current, uint8(index))
		}
	}
	return s.violations, len(s.steps)
}

func (s *search) addState(next state, taken step) {
	if _, isKnown := s.steps[next]; !isKnown {
		s.steps[next], s.queue = taken, append(s.queue, next)
	}
}

func (s *search) reportViolation(violation Violation, last step) {
	if s.violations[violation] != nil {
		return
	}
	var trace []string
	for ; last.action != ""; last = s.steps[last.previous] {
		trace = append(trace, fmt.Sprintf(last.action, last.argument[0], last.argument[1], last.argument[2]))
	}
	slices.Reverse(trace)
	s.violations[violation] = trace
}

func (s *search) checkLedger(current state) {
	var hasEffect [entryCount + 1]bool
	var lastCommitted uint8
	for _, logged := range current.getEvents() {
		if logged.kind == committed || logged.kind == replaced {
			if hasEffect[logged.number] {
				s.reportViolation(Duplicate, s.steps[current])
			} else if logged.kind == committed && logged.number < lastCommitted {
				s.reportViolation(Reordering, s.steps[current])
			}
			hasEffect[logged.number] = true
		}
		if logged.kind == committed {
			lastCommitted = logged.number
		} else if logged.kind == void && current.ledgerIndex == 0 {
			s.reportViolation(Omission, s.steps[current])
		}
	}
}

// addRestores keeps the whole table of a snapshot, and only the records after it.
func (s *search) addRestores(current state) {
	if int(current.ledgerIndex) == s.RestoreCount {
		return
	}
	for keptCount := range current.logLength + 1 {
		for snapshotCount := range keptCount + 1 {
			next := state{ledgerIndex: current.ledgerIndex + 1, copies: current.copies, isReplaced: current.isReplaced}
			for index, logged := range current.log[:keptCount] {
				if index < int(snapshotCount) || logged.kind == committed || logged.kind == replaced || logged.kind == void && !s.OmitsVoidRecords {
					next.appendEvent(logged)
				}
			}
			s.addState(next, step{current, "restore %d events, of which %d are in the snapshot, as ledger %d", [3]uint8{keptCount, snapshotCount, next.ledgerIndex}})
		}
	}
}

// addExpiry makes the session inactive.
func (s *search) addExpiry(current state) {
	retainedCount := uint8(batchEntries)
	if s.RetainsOneOutcome {
		retainedCount = 1
	}
	_, highest := current.getOutcomes(s.Rules, 0)
	if expiry := (event{kind: expired, number: highest - retainedCount}); highest > retainedCount && !slices.Contains(current.getEvents(), expiry) {
		next := current
		next.appendEvent(expiry)
		s.addState(next, step{current, "the outcomes through %d expire in scope %d, and %d stay", [3]uint8{expiry.number, 0, retainedCount}})
	}
}

// addAttempts delivers any one line of a copy's batch. Only the result of the first can be handled.
func (s *search) addAttempts(current state, copyIndex uint8) {
	sender := current.copies[copyIndex]
	if sender.nextNumber > sender.batchEnd {
		sender.batchEnd, sender.firstLedger = min(sender.nextNumber+batchEntries-1, entryCount), current.ledgerIndex
	}
	for number := sender.nextNumber; number <= sender.batchEnd; number++ {
		for variant := range uint8(4) {
			principal := variant / 2
			sent := attempt{number: number, firstLedger: sender.firstLedger, isConditionFalse: number == 1 && variant%2 == 1}
			if number > sender.nextNumber {
				sent.after = number - 1
			}
			if s.ScopesByPrincipal {
				sent.scope = principal
			} else if s.ScopesByLedger {
				sent.scope = sender.firstLedger
			}
			next, argument := current, [3]uint8{copyIndex, number, principal}
			next.copies[copyIndex] = sender
			result, isNew := next.decideRequest(s.Rules, sent)
			lost := step{current, "copy %d sends entry %d as principal %d, and the response is lost", argument}
			s.addState(next, lost)
			if isNew && result == committed && sender.firstLedger != current.ledgerIndex {
				s.reportViolation(Reexecution, lost)
			}
			if number == sender.nextNumber {
				s.handleResult(next, result, step{current, "copy %d sends entry %d as principal %d, and handles the result", argument})
			}
		}
	}
}

func (s *search) handleResult(next state, result eventKind, taken step) {
	copyIndex, number := taken.argument[0], taken.argument[1]
	if result == expired {
		if s.CopyCount == 1 {
			s.reportViolation(Stall, taken)
		}
		return
	}
	if (result == void || result == refused && s.ReplacesRefusals) && !next.isReplaced[number] {
		next.isReplaced[number] = true
		next.appendEvent(event{kind: replaced, number: number})
	}
	next.copies[copyIndex].nextNumber++
	s.addState(next, taken)
}
