package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a slow node keep its writers, take them from a healthy one, or read a key on two nodes.
func init() {
	const (
		monitor  = "replication/detector/slow_writes.go"
		shedder  = "server/admission/gradual_shedding.go"
		preparer = "replication/lookup/preparer.go"
		healthy  = "TestOverloadDistanceAndBriefStallsMakeNoNodeSlow"
		ownDelay = "TestOnlyItsOwnDelayMakesANodeSlow"
	)
	newMutation := func(name, packagePath, test, expectedFailure string, edit overlay.Replacement) mutation {
		return mutation{name: "slow-writes/" + name, edits: []overlay.Replacement{edit}, packagePath: "./internal/" + packagePath, test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("distance-counts", "replication/detector", ownDelay, "counts as slow", replaceText(monitor, "distance += member.writes.distance", "")),
		newMutation("one-stall-counts", "replication/detector", healthy, "counts as slow", replaceText(monitor, "minSlowScore = 5", "minSlowScore = 1")),
		newMutation("whole-latency-counts", "replication/detector", ownDelay, "counts as slow", replaceText(monitor, "stallWait+m.reads.getMean()", "time.Hour")),
		newMutation("own-load-counts", "replication/detector", ownDelay, "counts as slow",
			replaceText("replication/detector/sample_stalls.go", "maxStalledUsageShare = 0.6", "maxStalledUsageShare = 1.0")),
		newMutation("leader-sheds-at-once", "replication/detector", "TestStalledLeaderShedsOnlyAfterItCouldTransfer", "the time from the verdict",
			replaceText(monitor, "now.Add(leaderSheddingDelay)", "now")),
		newMutation("leader-never-sheds", "replication/detector", "TestStalledLeaderShedsOnlyAfterItCouldTransfer", "the time until the condition holds",
			replaceText(monitor, "now.Add(leaderSheddingDelay)", "now.Add(1000 * time.Hour)")),
		newMutation("majority-sheds", "replication/detector", "TestAtMostAMinorityStaysSlow", "the highest number of slow nodes",
			replaceText(monitor, "latency = slowPeerLatency\n\t} else", "latency = 0\n\t} else")),
		newMutation("hold-does-not-grow", "replication/detector", "TestSlowNodeShedsItsWritersAndRecovers", "the hold time",
			replaceText(monitor, "holdGrowthFactor*m.holdDuration", "m.holdDuration")),
		newMutation("slow-node-may-lead", "replication/detector", "TestSlowLeaderTransfersUnlessItWasSlowFromItsStart", "the flag that bars a successor",
			replaceText("replication/detector/detector.go", " || d.HasSlowWrites()", "")),
		newMutation("socket-wait-ignored", "replication/detector", "TestStallsOfAFollowerCountTowardsItsWrites", "whether the stalled follower sheds",
			replaceText(monitor, "stallWait = m.stalls.getArrivalWait(elapsed)", "stallWait = 0")),
		newMutation("stalls-count-as-distance", "replication/detector", "TestStallsOfAFollowerCountTowardsItsWrites", "whether the stalled follower sheds",
			replaceText(monitor, "!m.stalls.isStalled(elapsed)", "true")),
		newMutation("overload-moves-leadership", "replication/detector", "TestStalledLeaderIsComparedWithItsEarlierSamples", "overload: whether the leader",
			replaceText("replication/detector/sample_stalls.go", "maxLeaderUsageFactor = 1.1", "maxLeaderUsageFactor = 100")),
		newMutation("busy-host-moves-leadership", "replication/detector", "TestLeaderOnABusyHostIsNotSlow", "counts as slow",
			replaceText("replication/detector/sample_stalls.go", " && !member.writes.hasLateLoop", "")),
		newMutation("only-node-refuses", "server/admission", "TestClientWithoutAnotherNodeIsServedDuringShedding", "two refusals in a row",
			replaceText(shedder, "c.wasLastWriteShed || ", "")),
		newMutation("writers-do-not-return", "server/httpapi", "TestRebalancerReturnsTheWritersOfASlowMember", "the connections that return",
			replaceText("server/httpapi/rebalance.go", "!slices.Contains(status.SlowMemberIDs, member.ID)", "!slices.Contains(status.SlowMemberIDs, 0)")),
		newMutation("delayed-append-hides-lag", "replication/consensus", "TestDelayedAppendDoesNotHideTheLagOfAFollower", "the lag after one delayed append",
			replaceText("replication/consensus/apply_tracker.go", "appliedIndex > a.leaderAppliedIndex", "true")),
		newMutation("key-is-read-twice", "replication/lookup", "TestEachKeyIsReadOnceWhileAllDisksAreSlow", "the reads of both disks",
			replaceText(preparer, "timeoutRoundTrips*unpreparedRoundTrip", "0")),
	)
}
