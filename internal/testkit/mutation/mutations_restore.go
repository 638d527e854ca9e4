package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a restored ledger forget what its parent decided.
func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edit overlay.Replacement) mutation {
		return mutation{name: "restore/" + name, edits: []overlay.Replacement{edit}, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("client-tag-not-required", "./internal/replication/sequencer", "TestRestoredLedgerExecutesOnlyTaggedRequests", "Not equal",
			replaceText("replication/sequencer/prefetch.go", "return transaction.RequestRetired", "return state")),
		newMutation("history-not-authenticated", "./internal/admin/restore", "TestHistoryReaderAcceptsOnlyAuthenticChunks", "Not equal",
			replaceText("admin/restore/history.go", "root != r.end.Root {", "root != r.end.Root && false {")),
	)
}
