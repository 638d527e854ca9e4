package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let the queue of a congested stream grow.
func init() {
	newMutation := func(name, test string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: "./internal/testkit/simulation", test: test, expectedFailure: "the queue from"}
	}
	registerMutations(
		newMutation("congestion/forwarder-keeps-sending", "TestForwardedRequestsDoNotAccumulateOnCongestedLinks",
			replaceText("replication/replica/forwarding.go", "r.forwarder.GetHeldCount() > 0 &&", "false &&")),
		newMutation("congestion/relay-keeps-sending", "TestForwardedRequestsDoNotAccumulateOnCongestedLinks",
			replaceText("replication/replica/routing.go", "r.options.IsCongested(relay.DestinationID)", "false")),
		newMutation("congestion/leader-keeps-proposing", "TestProposalsDoNotAccumulateOnCongestedLinks",
			replaceText("replication/replica/sequencing.go", " && !r.checkMajorityCongestion()", "")),
	)
}
