package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	registerMutations(mutation{
		name: "request/packed-block-hides-its-last-outcome", packagePath: "./internal/storage/requesttable",
		edits: []overlay.Replacement{replaceText("storage/requesttable/window.go", "lastNumber >= number", "lastNumber > number")},
		test:  "TestWindowEqualsASortedListInAnyOrderOfNumbers", expectedFailure: "Should be true",
	})
}
