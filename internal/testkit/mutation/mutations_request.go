package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations change how a request is evaluated, remembered and answered.
func init() {
	const (
		testH14 = "TestH14RetryOfUncommittedRequest"
		testH15 = "TestH15RequestTableAfterCatchUpAndExpiry"
	)
	var (
		answerRefusalAtOnce = replaceText("replication/sequencer/evaluate.go", "case decision.batch.committed:", "case decision.batch.committed || decision.outcome.ID.IsZero():")
		evictDuringPrefetch = replaceText("replication/sequencer/speculation.go", "needed := len(s.started) > 0 &&", "needed := false &&")
	)
	registerMutations(
		newSimulationMutation("refusal/before-commit-of-its-cause", "TestH08RefusalFromSpeculativeState", "result is condition_failed while the write that caused it is uncommitted",
			answerRefusalAtOnce),
		newSimulationMutation("refusal/from-deposed-leader", "TestH09AnswerFromStaleCommittedState", "result is condition_failed on a deposed leader",
			answerRefusalAtOnce),
		newSimulationMutation("refusal/not-in-request-table", testH15, "P1: final answer to",
			replaceText("storage/requesttable/table.go", "decision := &batch.Decisions[index]", "decision := &batch.Decisions[index]\nif decision.Outcome.ID.IsZero() {\ncontinue\n}")),
		newSimulationMutation("refusal/undoes-earlier-write", "TestH10FailedTransactionSharesKeysWithItsBatch", "result is condition_failed, expected committed",
			replaceText("replication/sequencer/batch.go", "outcome.ConditionIndex = uint32(index)",
				"outcome.ConditionIndex = uint32(index)\nfor _, write := range request.Writes {\nif entry := b.state.writes.findEntry(newLayerKey(write.Key)); entry != nil {\nb.state.writes.removeEntry(entry)\n}\n}")),
		newSimulationMutation("refusal/after-lost-quorum", "TestH11DeposedLeaderReportsNoFailure", "every attempt was answered as not submitted",
			replaceText("replication/forward/forwarder.go", "submission.Reject(codeIfSent)", "submission.Reject(transaction.Unavailable)")),

		newSimulationMutation("transaction-id/disclosed-before-propose", "TestH05TransactionIDReuseWithinOneTerm", "was disclosed for a dropped proposal",
			replaceText("replication/sequencer/evaluate.go", "case decision.batch == builder.pending:", "case false:")),
		newSimulationMutation("transaction-id/term-ignored", "TestH07VersionABA", "P1: condition 0 of",
			replaceText("model/transaction/request.go", "entry.ID == c.ID", "entry.ID.Version == c.ID.Version")),

		newSimulationMutation("eviction/at-commit", "TestEvictionKeepsUnappliedWrite", "P3: write of key",
			replaceText("replication/sequencer/sequencer.go", "evictAppliedBatches(appliedIndex)", "evictAppliedBatches(state.appliedIndex + cluster.LogIndex(len(state.unapplied)))")),
		newSimulationMutation("eviction/rewritten-key", "TestEvictionKeepsUnappliedWrite", "result is condition_failed, expected committed",
			replaceText("replication/sequencer/pinning.go", "if !s.writes.removeEntry(evicted)", "if evicted = s.writes.findEntry(evicted.key); evicted == nil || !s.writes.removeEntry(evicted)")),
		newSimulationMutation("eviction/during-prefetch", "TestEvictionKeepsWriteThatPrefetchMissed", "P1: condition 0 of",
			evictDuringPrefetch),
		mutation{
			name: "eviction/pinned-request", edits: []overlay.Replacement{replaceText("replication/sequencer/pinning.go", "s.requestPinCounts[string(evicted.key.bytes)] == 0", "true")},
			packagePath: "./internal/replication/sequencer", test: "TestSequencerMatchesSerialExecution", expectedFailure: "twice",
		},
		mutation{
			name: "eviction/pinned-key", edits: []overlay.Replacement{replaceText("replication/sequencer/pinning.go", "s.keyPinCounts[string(evicted.key.bytes)] == 0", "true")},
			packagePath: "./internal/replication/sequencer", test: "TestSlowPrefetchSeesEvictedWritesWithoutReadingAgain", expectedFailure: "expected: transaction.Outcome{",
		},

		newSimulationMutation("request-table/survives-rollback", "TestH13RequestOutcomeAfterRollback", "the retry received the ID of the rolled-back write",
			replaceText("replication/sequencer/sequencer.go", "type Sequencer struct {", "type Sequencer struct {\nprevious *speculation"),
			replaceText("replication/sequencer/sequencer.go", "s.speculation = newSpeculation(base)",
				"s.speculation = newSpeculation(base)\nif s.previous != nil {\ns.speculation.decisions = s.previous.decisions\n}\ns.previous = s.speculation")),
		newSimulationMutation("request-table/no-speculative-lookup", testH14+"/pending", "but committed as",
			replaceText("replication/sequencer/evaluate.go", "if !isDuplicate {", "if !isDuplicate || true {")),
		newSimulationMutation("request-table/no-committed-lookup", testH14+"/inherited", "but committed as",
			replaceText("storage/requesttable/window.go", "w.findEntry(number); found {", "w.findEntry(number); found && false {")),
		newSimulationMutation("request-table/duplicate-before-commit", testH14+"/pending", "result is committed before the original has committed",
			replaceText("replication/sequencer/evaluate.go", "case decision.batch.committed:", "case decision.batch.committed || isDuplicate:")),
		newSimulationMutation("request-table/content-ignored", testH14+"/pending", "was disclosed for",
			replaceText("replication/sequencer/evaluate.go", "case outcome.Fingerprint != fingerprint:", "case false:")),
		newSimulationMutation("request-table/expired-is-new", testH15, "P1: final answer to",
			replaceText("storage/requesttable/window.go", "if number <= w.expiredThrough {", "if false {")),

		newSimulationMutation("read-index/not-confirmed", "TestH09AnswerFromStaleCommittedState", "is stale, expected version",
			replaceText("replication/replica/reads.go", "r.consensus.RequestReadIndex(context)", "queue.confirmRound(context, r.observed.CommitIndex)")),
		newSimulationMutation("read-index/not-applied", "TestReadWaitsUntilReadIndexIsApplied", "is stale, expected version",
			replaceText("replication/replica/reads.go", " && q.rounds[0].index <= appliedIndex", "")),
	)
}
