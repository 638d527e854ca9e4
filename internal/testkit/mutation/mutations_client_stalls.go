package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations make a client stop although a majority serves.
func init() {
	register := func(name, packagePath, test, expectedFailure, path, oldText, newText string) {
		registerMutations(mutation{
			name: "client-stalls/" + name, packagePath: packagePath, test: test, expectedFailure: expectedFailure,
			edits: []overlay.Replacement{{Path: path, Old: oldText, New: newText}},
		})
	}
	register("pages-ignore-the-link", "./client", "TestPagesGrowOnlyAsFarAsTheLinkAllows", "the limit after a page",
		"client/page_limit.go", "float64(max(duration, 1))", "1")
	register("succession-drops-the-proxy", "./tests", "TestConformanceOfASwitchBehindAProxy", "the endpoints before the successor has answered",
		"client/succession.go", "next.CandidateAddresses = statement.Addresses", "next.Addresses = statement.Addresses")
}
