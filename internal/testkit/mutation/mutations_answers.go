package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations give an answer before the state that it shows is known to the client or is durable.
func init() {
	newMutation := func(name, test, expectedFailure string, edit overlay.Replacement) mutation {
		return mutation{name: "answers/" + name, edits: []overlay.Replacement{edit}, packagePath: "./internal/server/service", test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("refused-addition-has-no-read-at", "TestRefusalsWithoutAVersionShareOneLinearizableRead", "read_at of the refusal",
			replaceText("server/service/addition.go", "refusal.ReadAt = s.fetchReadAt(call)", "")),
		newMutation("refusal-precedes-saved-principals", "TestCredentialIsRefusedOnlyAfterThePrincipalsAreSaved", "the writes before the refusal",
			replaceText("server/service/authenticate.go", "\t\ts.waitForSavedPrincipals(call)\n", "")),
	)
}
