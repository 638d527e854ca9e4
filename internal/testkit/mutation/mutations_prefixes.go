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
