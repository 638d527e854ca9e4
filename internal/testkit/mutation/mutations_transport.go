package main

// These mutations break a peer session, or ignore what is measured of a link.
func init() {
	const (
		sessionPackage   = "./internal/network/session"
		transportPackage = "./internal/network/transport"
		links            = "replication/detector/links.go"
		quorumCheck      = "replication/consensus/quorum_check.go"
		slowLinks        = "TestLeaderKeepsItsTermWhenAllLinksBecomeSlowAtOnce"
	)
	registerMutations(
		newElectionUnitMutation("transport/received-bytes-are-repeated", sessionPackage, "TestMessagesSurviveConnectionsThatEndAtAnyByte", "corrupt frame",
			replaceText("network/session/sender.go", "s.batch[0].sizeBytes - int(s.batch[0].endOffset-receivedBytes)", "0")),
		newElectionUnitMutation("transport/repeated-records-are-long", sessionPackage, "TestRepeatedBytesAreWrittenInSmallRecords", "the largest record",
			replaceText("network/session/sender.go", "= minFragmentBytes, false", "= math.MaxInt, false")),
		newElectionUnitMutation("transport/session-ends-with-its-connection", transportPackage, "TestSilentlyDeadStreamIsReplacedWithoutDisconnect", "Not equal",
			replaceText("network/transport/link.go", "&& !current.IsClosed() {", "&& false {")),
		newElectionUnitMutation("transport/unknown-session-is-resumed", transportPackage, "TestCorruptFrameClosesStream", "Error",
			replaceText("network/transport/inbound.go", "r.session = nil\n", "")),
		newSimulationMutation("transport/slow-majority-ends-the-term", slowLinks, "the term",
			replaceText(quorumCheck, "lossDuration >= maxQuorumWait", "lossDuration >= 0*maxQuorumWait")),
		newSimulationMutation("transport/periodic-messages-ignore-the-link", slowLinks, "periodic messages",
			replaceText(links, "messagesPerRoundTrip, idleInterval)", "messagesPerRoundTrip, 0)")),
		newSimulationMutation("transport/leader-keeps-a-needed-vote", "TestLeaderWithoutAMajorityStepsDownForACandidateThatNeedsItsVote", "the only node",
			replaceText(quorumCheck, " || q.hasCandidate {", " {")),
		newSimulationMutation("transport/catch-up-counts-as-stall", "TestLeaderIsKeptWhileAFollowerThatItNeedsCatchesUp", "requests for an election",
			replaceText("replication/detector/stall.go", " || progress.ReplicatedAt.After(m.progress.ReplicatedAt)", "")),
		newSimulationMutation("transport/stall-between-sites-counts-as-cut", "TestStallsBetweenSitesCauseNoRefusalAndNoElection", "the result of a write",
			replaceText(links, "return maxPathStall", "return 0")),
	)
}
