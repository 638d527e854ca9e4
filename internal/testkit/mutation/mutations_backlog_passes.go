package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	registerMutations(mutation{
		name: "backlog/last-kept-key-is-never-scanned", packagePath: "./internal/server/prefixdelete",
		edits: []overlay.Replacement{replaceText("server/prefixdelete/backlog.go", "item.Key...), 0)", "item.Key...), nil...)")},
		test:  "TestPassDeletesTheKeysThatBecomeDueAndTheNextScansOnlyWhatItLeft", expectedFailure: "Not equal",
	})
}
