package simulation

import (
	"testing"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/simulation/checker"
)

// An addition that a rollback discards affects neither a later sum nor a refusal.
func TestAdditionsAcrossARollback(t *testing.T) {
	t.Parallel()
	const key = checker.CounterPrefix + "yard"
	increment := Add(key, transaction.Addition{Delta: 1, Max: 2})
	s := startLeaderScript(t, Config{})
	isolation := s.IsolateNodes(s.leader)
	s.acceptRequest(s.leader, NewRequest("a", 1, Add(key, transaction.Addition{Delta: 2, Max: 2})))
	first, second := s.leader.SubmitRequests(NewRequest("b", 1, increment)), s.leader.SubmitRequests(NewRequest("c", 1, increment))
	s.requireUnanswered("while the addition that reached the bound is uncommitted", first)

	s.replaceIsolatedLeader()
	isolation.Remove()
	s.requireResult(transaction.Committed, first)
	s.requireResult(transaction.Committed, second)
	s.requireResult(transaction.Committed, s.successor.SubmitRequests(NewRequest("b", 1, increment)))
	s.requireResult(transaction.ConditionFailed, s.successor.SubmitRequests(NewRequest("b", 2, increment)))
	s.requireValue(key, "2")
	s.CheckInvariants()
}
