package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let the queue of a congested stream grow, or mislead the failure detector.
func init() {
	newMutation := func(name, test string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: "./internal/testkit/simulation", test: test, expectedFailure: "the queue from"}
	}
	registerMutations(
		newSimulationMutation("congestion/forwarder-keeps-sending", "TestForwarderHoldsRequestsWhileItsStreamIsCongested", "the number of request messages",
			replaceText("replication/replica/forwarding.go", "if leaderID != r.nodeID && r.forwarder.GetHeldCount() > 0 {", "if false {")),
		newMutation("congestion/relay-keeps-sending", "TestForwardedRequestsDoNotAccumulateOnCongestedLinks",
			replaceText("replication/replica/routing.go", "r.getLinkBudget(relay.DestinationID) == 0", "false")),
		newMutation("congestion/leader-keeps-proposing", "TestProposalsDoNotAccumulateOnCongestedLinks",
			replaceText("replication/replica/sequencing.go", "r.consensus.GetProposalBudget()", "1 << 30")),
		newMutation("congestion/former-leader-keeps-queue", "TestFormerLeaderDoesNotForwardBehindItsOldEntries",
			replaceText("replication/replica/forwarding.go", "r.options.ResetDataStream(member.ID)", "")),
		newSimulationMutation("congestion/query-waits-behind-requests", "TestBusyLinkDoesNotCountAsLostMajority", "the number of refusals",
			replaceText("replication/detector/route.go", "d.sendMessage(d.leaderID, cluster.ControlStream,", "d.sendMessage(d.leaderID, cluster.RequestStream,")),
		newSimulationMutation("congestion/resignation-overtakes-transfer", "TestResignationDoesNotOvertakeTheOnlyPossibleTransfer", "no write commits",
			replaceText("replication/detector/stall.go", "resignationDelay = 250", "resignationDelay = 0")),
	)
}
