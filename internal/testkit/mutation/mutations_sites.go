package main

// These mutations let a relay alter an append, or remove a part of what keeps commits fast across sites.
func init() {
	const relayPath, routePath, senderPath = "replication/consensus/relay.go", "replication/fanout/route.go", "replication/fanout/sender.go"
	registerMutations(
		newElectionUnitMutation("sites/relay-skips-the-checksum", "./internal/replication/consensus", "TestRelayPassesOnOnlyTheLeadersEntries", "the relay passed on its own entry",
			replaceText(relayPath, "computeEntriesChecksum(entries) == order.checksum", "true")),
		newSimulationMutation("sites/relayed-append-skips-incarnations", "TestRelayedAppendDoesNotReachALaterIncarnation", "the responses to appends for the earlier incarnation",
			replaceText("replication/consensus/inbound.go", "err != nil || !isCurrent {", "err != nil || !isCurrent && message.GetType() != raftpb.MsgApp {")),
		newElectionUnitMutation("sites/append-has-the-wrong-predecessor", "./internal/replication/fanout", "TestReleasedAppendsAreRunsOfTheLog", "seed=",
			replaceText("replication/fanout/stream.go", "LogTerm: new(uint64(previous.Term))", "LogTerm: last.LogTerm")),
		newElectionUnitMutation("sites/followers-rely-on-each-other", "./internal/replication/fanout", "TestFollowersDoNotRelyOnEachOtherForLostEntries", "the relay of the second restart",
			replaceText(routePath, " && !peer.hasRelayedParts()", "")),
		newSimulationMutation("sites/no-relay", "TestEachEntryCrossesALinkOnce", "the copies of the log",
			replaceText(routePath, "len(follower.sitePeers) == 0 ||", "true ||")),
		newSimulationMutation("sites/failed-relay-is-kept", "TestLeaderFallsBackWhenARelayFails", "the longest time without a commit",
			replaceText("replication/fanout/route_check.go", "check.suspectingCount >= minSuspectingCount &&", "false &&")),
		newSimulationMutation("sites/backlog-is-not-paced", "TestReturningSiteTakesTheSpareBandwidth", "the p99 wait during the catch-up",
			replaceText(senderPath, "case windowBytes < freeBytes:", "case windowBytes < freeBytes || true:")),
		newSimulationMutation("sites/bulk-writes-do-not-yield", "TestBulkWritesYieldWhileTheSpareVoterFallsBehind", "the bulk writes in 2 s",
			replaceText("replication/fanout/lag.go", "return m.sheddingCount > 0", "return false")),
		newSimulationMutation("sites/hold-is-ignored", "TestHoldKeepsTheLogUntilItEnds", "the start of the held log",
			replaceText("storage/wal/maintenance.go", "} else if l.heldIndex != 0 {", "} else if false {")),
		newSimulationMutation("sites/held-log-fills-the-disk", "TestRecentLogOutlastsItsRetentionWhileTheDiskHasSpace", "whether the node copied files",
			replaceText("replication/replica/flush.go", "!r.options.HasSpaceForWAL(sizeBytes)", "false")),
		newElectionUnitMutation("sites/release-drops-unflushed-entries", "./internal/storage/wal", "TestReleaseFreesOnlyTheHeldSegmentsThatTheStoreHas", "the first index of the closed log",
			replaceText("storage/wal/held.go", " && l.segments[index].isSummarized", "")),
		newSimulationMutation("sites/local-minimum-never-ends", "TestNodesWithoutLabelsNoticeThatTheirLinksHaveBecomeDistant", "is remote",
			replaceText("model/linkmeter/round_trip.go", "f.minimum = expiringMinimum{}", "_ = f")),
		newSimulationMutation("sites/placement-flaps", "TestIdleLeadershipReturnsToThePreferredNodeAndBacksOff", "the wait after the second loss",
			replaceText("replication/sites/planner.go", "history.count > 1 &&", "false &&")),
	)
}
