package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	register := func(name, test, expectedFailure, oldText, newText string) {
		registerMutations(mutation{
			name: "prune-after-restart/" + name, edits: []overlay.Replacement{replaceText("storage/archiver/pruner.go", oldText, newText)},
			packagePath: "./internal/storage/archiver", test: test, expectedFailure: expectedFailure,
		})
	}
	register("header-not-compared", "TestChunkIsNotPrunedBesideAnAttestedObjectWithAnotherHeader", "beside another header",
		"!bytes.Equal(actual.prefix, expected)", "!bytes.Equal(expected, expected)")
	register("records-not-authenticated", "TestChunkIsNotPrunedOnAnOwnAttestationOfOtherContent", "beside other attested content",
		"durableContext, own, &actual); err != nil {", "durableContext, own, &actual); err != nil && false {")
	register("unsynced-name", "TestChunkIsPrunedOnlyAfterADurableRead", "may not be synced",
		"throttle: p.throttle}, objectstore.WithDurableReads(ctx)", "throttle: p.throttle}, ctx")
}
