package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	register := func(name, test, expectedFailure, file, oldText, newText string) {
		registerMutations(mutation{
			name: "pruned-reads/" + name, edits: []overlay.Replacement{replaceText("storage/chunkstore/"+file, oldText, newText)},
			packagePath: "./internal/storage/chunkstore", test: test, expectedFailure: expectedFailure,
		})
	}
	register("unconfirmed-subtree-is-cached", "TestSubtreeOfUnconfirmedRecordsIsNotCached", "Should be false",
		"proof.go", " || ledger.Version(end) > store.GetConfirmedID().Version {", " || end == 0 {")
	register("failed-subtree-is-cached", "TestCachesOfPrunedChunksSurviveAnAlteredArchive", "Not equal",
		"proof.go", "if err == nil {\n\t\tstore.subtreeHashes.Put(", "if true {\n\t\tstore.subtreeHashes.Put(")
}
