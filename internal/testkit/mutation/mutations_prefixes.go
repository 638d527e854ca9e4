package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func newPrefixMutation(name string, edits ...overlay.Replacement) mutation {
	return mutation{name: name, edits: edits, packagePath: "./internal/replication/sequencer", test: "TestPrefixConditionsMatchSerialExecution", expectedFailure: "Not equal"}
}

// These mutations change how the leader decides a condition on a prefix.
func init() {
	const path = "replication/sequencer/prefixes.go"
	registerMutations(
		newSimulationMutation("prefix/ignores-speculative-writes", "TestRandomHolds", "P1: condition",
			replaceText(path, "if p.index.ApplyWrite(key, isDelete) {", "if isDelete && p.index.ApplyWrite(key, isDelete) {")),
		newPrefixMutation("prefix/load-misses-uncommitted-writes",
			replaceText(path, "slices.Concat(state.unapplied, state.uncommitted)", "state.unapplied")),
		newPrefixMutation("prefix/load-misses-unapplied-writes",
			replaceText(path, "slices.Concat(state.unapplied, state.uncommitted)", "state.uncommitted")),
		newPrefixMutation("prefix/load-misses-later-writes",
			replaceText(path, "\t\tload.recordWrite(key, isDelete)\n", "\t\t_ = load\n")),
		newPrefixMutation("prefix/load-ignores-the-fence",
			replaceText(path, "load.fence != s.fence {", "s.speculation == nil {")),
	)
}

// These mutations change how the leader enforces the rules and the right create.
func init() {
	const path = "replication/sequencer/rules.go"
	registerMutations(
		newSimulationMutation("rules/ignores-deletes", "TestRandomHolds", "P1: condition",
			replaceText(path, "|| s.rules.findPrefix(", "|| !request.Writes[index].Delete && s.rules.findPrefix(")),
		newSimulationMutation("rules/new-leader-has-none", "TestRandomHolds", "P1: condition",
			replaceText("replication/sequencer/sequencer.go", "setRules(base.Rules)", "setRules(nil)")),
		newSimulationMutation("rules/reopened-store-has-none", "TestRandomHolds", "P1: condition",
			replaceText("storage/store/system.go", "if len(rules.Items) > 0 {", "if len(rules.Items) > 1 {")),
		newSimulationMutation("rules/ignores-a-speculative-change", "TestRandomHolds", "P1: condition",
			replaceText("replication/sequencer/evaluate.go", "s.rules.setRules(write.Value)", "_ = s.rules")),
		newSimulationMutation("rules/takes-an-unknown-prefix-for-absent", "TestRandomHolds", "P1: condition",
			replaceText("replication/sequencer/prefixes.go", "prefix = s.rules.findPrefix(", "_ = s.rules.findPrefix(")),
		newSimulationMutation("rules/create-ignores-speculative-writes", "TestRandomHolds", "P1: condition",
			replaceText(path, "exists = latest.value.entry.HasValue()", "exists = exists && latest.value.entry.HasValue()")),
	)
}

// These mutations change what a refusal shows.
func init() {
	const path = "server/service/refusals.go"
	newServiceMutation := func(name string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: "./internal/server/service", test: "TestRefusalShowsOnlyWhatTheCallerMayRead", expectedFailure: "secret"}
	}
	registerMutations(
		newSimulationMutation("refusal/version-precedes-a-speculative-write", "TestRandomHolds", "P2: ",
			replaceText("replication/sequencer/evaluate.go", "version = max(version, write.value.entry.ID.Version)", "_ = write")),
		newSimulationMutation("refusal/version-precedes-an-evicted-write", "TestRandomHolds", "P2: ",
			replaceText("replication/sequencer/speculation.go", "s.evictedVersion = batch.lastVersion", "_ = batch")),
		newSimulationMutation("refusal/retry-lacks-the-version", "TestRandomHolds", "P1: final answer",
			replaceText("storage/requesttable/window.go", "if outcome.RefusedAt != 0 &&", "if outcome.RefusedAt == 1 &&")),
		newServiceMutation("refusal/shows-an-unreadable-prefix", replaceText(path, "case check.Prefix != nil && !", "case false && !")),
		newServiceMutation("refusal/shows-an-unreadable-key", replaceText(path, "case check.Prefix == nil && !", "case false && !")),
		newServiceMutation("refusal/answers-a-revoked-principal", replaceText(path, "s.GetAuthentication(call).IsSuperseded() ||", "")),
	)
}
