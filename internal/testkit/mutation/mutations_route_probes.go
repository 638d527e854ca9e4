package main

// These mutations keep a relay behind a narrow link with fair queueing, return to it, or lose entries at the change of a route.
func init() {
	const packagePath, checkPath, routePath = "./internal/replication/fanout", "replication/fanout/route_check.go", "replication/fanout/route.go"
	const probeTest = "TestDirectRouteIsProbedWhileTheRelayFallsBehindOnASaturatedLink"
	registerMutations(
		newElectionUnitMutation("route-probes/direct-route-is-not-probed", packagePath, probeTest, "the probes",
			replaceText(checkPath, "case s.checkDeficit(follower):", "case s.checkDeficit(follower) && false:")),
		newElectionUnitMutation("route-probes/probe-ends-with-the-backoff", packagePath, "TestProbeContinuesWhileItIsAheadOnAnUnsaturatedLink", "own_max_pending_bytes=0",
			replaceText(routePath, " && !s.isProbeAhead(peer, follower)", "")),
		newElectionUnitMutation("route-probes/narrow-link-relays-again", packagePath, "TestBriefFailureDoesNotReturnTheRouteToANarrowerLink", "own_bytes_per_second=100000",
			replaceText(routePath, " && (!s.hasNarrowLink(peer) || s.hasNarrowLink(follower))", "")),
		newElectionUnitMutation("route-probes/repeated-append-is-ignored", "./internal/replication/consensus", "TestAppendThatRepeatsCommittedEntriesLeavesNoGapInTheLog", "the end of the log",
			replaceText("replication/consensus/inbound.go", "n.trimCommittedEntries(message)", "")),
	)
}
