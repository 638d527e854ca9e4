package main

// These mutations break a peer session, or ignore what is measured of a link.
func init() {
	const (
		sessionPackage   = "./internal/network/session"
		consensusPackage = "./internal/replication/consensus"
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
			replaceText(quorumCheck, " || slices.ContainsFunc(q.candidateIDs, isUndelayed)", " || false && isUndelayed(0)")),
		newElectionUnitMutation("transport/delayed-candidate-ends-the-term", consensusPackage, "TestLeaderKeepsItsTermForACandidateWhoseLinkBecomesDelayed", "stepped down",
			replaceText(quorumCheck, "return link.ControlDelay <", "return 0*link.ControlDelay <")),
		newElectionUnitMutation("transport/raft-ends-the-term-before-the-detector", consensusPackage, "TestRaftDoesNotEndATermBeforeTheDetectorReportsTheLoss", "the role",
			replaceText(quorumCheck, "return !n.detector.HasResponsiveMajority() ||", "return true ||")),
		newElectionUnitMutation("transport/campaign-timeout-outlasts-the-queue", consensusPackage, "TestCampaignTimeoutEndsWithTheQueueThatLengthenedIt", "has drained",
			replaceText("replication/consensus/election.go", "\te.shortenOutdatedTimeout()\n", "")),
		newElectionUnitMutation("transport/commit-latency-outlasts-the-queue", consensusPackage, "TestCampaignTimeoutEndsWithTheQueueThatLengthenedIt", "has drained",
			replaceText(links, "d.subtractDrainedQueue(d.links.majorityRoundTrip)", "")),
		newElectionUnitMutation("transport/shared-queue-enlarges-the-window", "./internal/model/linkmeter", "TestQueueOfOtherNodesDoesNotEnlargeTheWindow", "the window",
			replaceText("model/linkmeter/meter.go", "&& !wasAmbiguous {", "&& !wasAmbiguous && false {")),
		newElectionUnitMutation("transport/forwarding-ignores-overdue-replies", "./internal/replication/forward", "TestOverdueRepliesOnASlowLinkLimitTheForwardingToTheReplies", "the first probe",
			replaceText("replication/forward/backoff.go", "= true, 0", "= false, 0")),
		newSimulationMutation("transport/catch-up-counts-as-stall", "TestLeaderIsKeptWhileAFollowerThatItNeedsCatchesUp", "requests for an election",
			replaceText("replication/detector/stall.go", " || progress.ReplicatedAt.After(m.progress.ReplicatedAt)", "")),
		newSimulationMutation("transport/stall-between-sites-counts-as-cut", "TestStallsBetweenSitesCauseNoRefusalAndNoElection", "the result of a write",
			replaceText(links, "return maxPathStall", "return 0")),
	)
}
