package main

// These mutations keep a route that is slow, bar a relay that is healthy, or confuse the fragments that peers share.
func init() {
	const checkPath, routeTest = "replication/fanout/route_check.go", "TestRandomFaultsOfARoute"
	registerMutations(
		newSimulationMutation("routes/link-to-the-relay-is-not-judged", routeTest, "the longest time without a commit",
			replaceText(checkPath, " || isLinkSlower(relayLink, ownLink)", "")),
		newSimulationMutation("routes/link-from-the-relay-is-not-judged", routeTest, "the lag of the follower",
			replaceText(checkPath, "s.measureRelayDelay(follower) > maxHopDelay+ownLink.ResponseDelay || ", "")),
		newSimulationMutation("routes/roles-do-not-swap", routeTest, "the copies of the log",
			replaceText("replication/fanout/route.go", "s.barredUntil.Compare(other.barredUntil)", "0")),
		newElectionUnitMutation("routes/append-is-dropped-during-an-election", "./internal/replication/consensus", "TestAppendThatAsksForAnElectionLeavesNoGapInTheLog", "has_leader_rebooted=false",
			replaceText("replication/consensus/inbound.go", "n.deferAppend(envelope)", "")),
		newElectionUnitMutation("routes/deferred-append-skips-incarnations", "./internal/replication/consensus", "TestAppendThatAsksForAnElectionLeavesNoGapInTheLog", "has_leader_rebooted=true",
			replaceText("replication/consensus/deferred_appends.go", "bytes.Equal(envelope.incarnations, n.disk.getIncarnationEncoding())", "bytes.Equal(nil, nil)")),
		newElectionUnitMutation("routes/cached-fragment-has-other-content", "./internal/network/session", "TestCachedFragmentsExpandToTheirOwnContent", "another fragment",
			replaceText("network/session/fragment_cache.go", "bytes.Equal(slot.content, content)", "bytes.HasPrefix(slot.content, content[:1])")),
	)
}
