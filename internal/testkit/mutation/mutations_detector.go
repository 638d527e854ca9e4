package main

// None of these mechanisms affects safety. Each is kept because a test fails without it.
func init() {
	const (
		faults     = "TestFaultsAreInvisibleToTerminals/"
		silence    = "replication/detector/silence.go"
		route      = "replication/detector/route.go"
		slowLeader = "replication/detector/slow_leader.go"
		election   = "replication/consensus/election.go"
		elections  = "the number of elections"
		suspicions = "the number of suspicions"
		refusals   = "whether a node refused writes"
	)
	inConsensus := func(m mutation) mutation {
		m.packagePath = "./internal/replication/consensus"
		return m
	}
	registerMutations(
		newSimulationMutation("detector/jitter-ignored", "TestGrowingStallsCauseNoElection", elections,
			replaceText(silence, "interval+jitterFactor*jitter", "0")),
		newSimulationMutation("detector/faults-count-as-jitter", "TestLongPauseDoesNotSlowTheNextFailover", elections,
			replaceText(silence, "maxJitter = 50 * time.Millisecond", "maxJitter = time.Second")),
		newSimulationMutation("detector/false-alarm-forgotten", "TestRecurringStallCausesOneElection", elections,
			replaceText(silence, "10 * time.Minute", "time.Second")),
		newSimulationMutation("detector/election-cost-ignored", "TestLeaderIsKeptWhileAnElectionWouldTakeLonger/slow_syncs", suspicions,
			replaceText(silence, "getElectionCost(m.report.CommitLatency)", "0")),
		newSimulationMutation("detector/own-pause-counts-as-silence", "TestPauseOfTheWholeHostCausesNoSuspicion", suspicions,
			replaceText("replication/detector/timeout.go", ", maxExtension: duration}", "}")),
		newSimulationMutation("detector/leader-without-quorum-kept", faults+"leader_inbound_cut", "the number of slow writes",
			replaceText("replication/detector/detector.go", "report.Flags |= FlagLacksQuorum", "")),
		newSimulationMutation("detector/suspicion-not-shared", "TestJitterOfSingleLinksDoesNotDelayTheElection", "the commit gap",
			replaceText("replication/detector/message.go", "d.leader.shareSuspicion(d.round.now)", "")),
		newSimulationMutation("detector/starved-leader-only-transfers", "TestStarvedLeaderIsReplacedEvenIfItsTransferFails", elections,
			replaceText("replication/detector/detector.go", "report.Flags |= FlagResigned", "")),
		newSimulationMutation("detector/busy-link-counts-as-cut", "TestLargeRequestsInTransitAreNotRelayed", "relayed messages",
			replaceText("replication/replica/routing.go", "r.detector.RecordRequests(len(message))", "")),
		newSimulationMutation("detector/no-relay", faults+"link_cut_to_leader", refusals,
			replaceText(route, "answer.LeaderID = d.leaderID", "")),
		newSimulationMutation("detector/reads-restart-timer-of-writes", "TestConfirmedReadsDoNotDelayTheRelayingOfWrites", "whether the write is answered",
			replaceText(route, "d.router.readsWaitingSince = time.Time{}", "d.RecordWriteReply()")),
		newSimulationMutation("detector/isolated-node-holds-requests", "TestIdleNodeThatIsCutOffAnswersWithinTheAttemptTimeout", "holds the request",
			replaceText(route, "!d.isMajority(true, isReachable), ", "")),
		newSimulationMutation("detector/slow-data-stream-refuses-reads", "TestRelayingNodeRefusesConfirmedReadsOnlyAfterALongStall", "whether a read is refused",
			replaceText(route, " || r.isDataStreamSlow()", "")),
		newSimulationMutation("detector/round-trip-is-not-measured", "TestDistantFollowerRefusesRequestsOnlyIfItIsCutOff", "the result of the write",
			replaceText("replication/detector/links.go", "member.estimate = d.GetLinkEstimate(member.id);", "")),
		newSimulationMutation("detector/one-stall-raises-round-trip", "TestOneLateAcknowledgementDoesNotDelayRefusals", "holds the request",
			replaceText("model/linkmeter/round_trip.go", "return min(f.samples[0], f.samples[1])", "return f.samples[0]")),
		newSimulationMutation("detector/slow-disk-keeps-leading", faults+"leader_slow_disk", elections,
			replaceText(slowLeader, "return SlowDisk", "")),
		newSimulationMutation("detector/starved-leader-keeps-leading", faults+"leader_throttled", elections,
			replaceText(slowLeader, "case d.IsStarved():", "case false:")),
		newSimulationMutation("detector/transfers-without-end", "TestSlownessThatFollowsTheLeadershipMovesItOnce", elections,
			replaceText(slowLeader, "case now.Before(m.transferAllowedAt):", "")),
		newSimulationMutation("detector/starved-node-keeps-clients", faults+"follower_throttled", refusals,
			replaceText("replication/replica/forwarding.go", " || r.detector.IsStarved()", "")),
		inConsensus(newSimulationMutation("detector/early-vote-request-dropped", "TestEarlyVoteRequestIsAnsweredOnceTheLeaderIsSuspected", "the leader after the first round",
			replaceText(election, "e.handleVoteRequest(request.message)", ""))),
		inConsensus(newSimulationMutation("detector/named-successor-ignored", "TestNextCurrentFollowerSucceeds/two_lagging_followers", "the ID of the successor",
			replaceText(election, "slices.Index(members, e.successorID)", "-1"))),
		inConsensus(newSimulationMutation("detector/acknowledgements-repeated", "TestFollowerDoesNotAcknowledgeCommitNotices", "acknowledgements of node 2",
			replaceText("replication/consensus/outbound.go", "< repeatInterval", "< 0*repeatInterval"))),
	)
}
