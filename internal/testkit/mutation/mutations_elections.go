package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const (
		walPackage = "./internal/storage/wal"
		stall      = "replication/detector/stall.go"
		stalls     = "TestLeaderIsReplacedWhileRequestsWaitInVain/"
	)
	registerMutations(
		newSimulationMutation("elections/idle-node-is-starved", "TestNodeWithoutLoadIsNotStarved", "an idle node with late rounds",
			replaceText("replication/detector/starvation.go", "minLoadedShare  = 0.4", "minLoadedShare  = 0")),
		newElectionUnitMutation("elections/starvation-outlasts-the-load", "./internal/replication/detector", "TestStarvationEndsWithTheLoad", "starved without load",
			replaceText("replication/detector/starvation.go", "m.starvedUntil = time.Time{}", "")),
		newElectionUnitMutation("elections/summary-is-not-synced", walPackage, "TestDamageInASummarizedSegmentIsHarmlessAfterAPowerLoss", "write-ahead log is corrupt",
			replaceText("storage/wal/summary.go", "_ = writeAndSync(file, summary.encodeFile(), 0)", "_, _ = file.WriteAt(summary.encodeFile(), 0)")),
		newElectionUnitMutation("elections/scrub-keeps-damaged-segment", walPackage, "TestScrubDropsOnlyDamagedSummarizedSegments", "write-ahead log is corrupt",
			replaceText("storage/wal/scrub.go", "durableIndex+1)", "0)")),
		newElectionUnitMutation("elections/dropped-tail-is-forgotten", walPackage, "TestDamagedHeaderIsReportedWithoutAnEndMarker", "a damaged header",
			replaceText("storage/wal/replay.go", "if !ok && offset == segment.usedBytes", "if !ok && offset < 0")),
		newSimulationMutation("elections/dropped-tail-is-confirmed", "TestNodeThatDroppedItsLastWriteIsNotConfirmed", "An error is expected",
			replaceText("replication/consensus/disk.go", "d.metadata.WriterID = rejoin.DroppedTailWriterID", "d.metadata.WriterID = 0")),
		newElectionUnitMutation("elections/rotated-admin-is-unknown", "./internal/server/service", "TestRejoinAcceptsTheCredentialOfALoggedRotation", "the admin of the new credential",
			replaceText("server/service/rejoin.go", "&& call.hasCredentialOf(record) {", "&& false {")),
		newSimulationMutation("elections/limits-do-not-grow", "TestRandomLatencies", "every node has committed a write",
			replaceText("replication/detector/detector.go", "d.startTerm()", "")),
		newSimulationMutation("elections/quorum-check-ignores-latency", "TestRandomLatencies", "every node has committed a write",
			replaceText("replication/consensus/leadership.go", "checkQuorumLatencies = 3", "checkQuorumLatencies = 0")),
		newSimulationMutation("elections/stalled-leader-only-transfers", stalls+"entries_are_lost", "no write commits",
			replaceText(stall, "now.Add(LeaderlessTimeout + getElectionCost(d.commitLatency))", "now")),
		newSimulationMutation("elections/stalled-leader-never-transfers", stalls+"reads_stall_and_a_follower_is_down", "no write commits",
			replaceText("replication/consensus/succession.go", "s.startTransfer(s.successorID, string(stall))", "")),
		newElectionUnitMutation("elections/successor-latency-is-ignored", "./internal/replication/consensus", "TestTransferToDistantVoterTakesOneTerm", "Not equal",
			replaceText("replication/consensus/succession.go", "n.detector.RaiseCommitLatency(latency)", "")),
		newSimulationMutation("elections/held-writes-are-ignored", stalls+"requests_are_lost", "no write commits",
			replaceText(stall, "if d.isAnyWriteHeld() {", "if false {")),
		newSimulationMutation("elections/hung-read-is-ignored", "TestLeaderIsReplacedIfOneReadHangsWhileOtherWritesCommit", "still waits for its read",
			replaceText(stall, "isSamePrefetch && !hasRead", "false")),
		newElectionUnitMutation("elections/replies-are-no-progress", "./internal/replication/detector", "TestStallMonitor/replies", "the stall",
			replaceText(stall, "requests.ReplyCount != m.requests.ReplyCount || ", "")),
		newSimulationMutation("elections/higher-term-prevents-relay", "TestFollowerWithAHigherTermRelays", "no write is relayed",
			replaceText("replication/detector/route.go", "minTerm = d.leader.term", "")),
		newSimulationMutation("elections/log-is-not-copied", "TestPeersCopyTheLongestLogFromAClosedReplica", "no leader is elected",
			replaceText("replication/consensus/election.go", "e.failedRoundCount >= minLogCopyRoundCount", "false")),
		newSimulationMutation("elections/learner-keeps-its-log", "TestPeersCopyTheLongestLogFromALearner", "no leader is elected",
			replaceText("replication/consensus/log_copy.go", "n.DrainReady(); n.state.LeaderID != 0 {", "n.DrainReady(); true {")),
		newSimulationMutation("elections/partly-connected-node-keeps-its-log", "TestPeersCopyTheLongestLogFromAPartlyConnectedNode", "no leader is elected",
			replaceText("replication/consensus/log_copy.go", "n.DrainReady(); n.state.LeaderID != 0 {", "n.DrainReady(); true {")),
		newSimulationMutation("elections/copy-keeps-the-term", "TestCopyThatReplacesEntriesEndsTheTerm", "the term after the copy",
			replaceText("replication/consensus/log_copy.go", "term++", "")),
		newSimulationMutation("elections/copy-omits-the-commit-index", "TestNodeAppliesTheMembershipChangesOfACopiedLog", "campaigns with outdated voters",
			replaceText("replication/consensus/log_copy.go", ", Commit: part.Commit}", "}")),
		newElectionUnitMutation("elections/copy-omits-the-salvaged-commit-index", "./internal/replication/consensus", "TestCopyStoresTheCommitIndexAndTermOfItsSource", "the commit index after a restart",
			replaceText("replication/consensus/responder.go", "min(salvage.CommitIndex, disk.lastPosition.Index)", "0")),
		newElectionUnitMutation("elections/copy-omits-the-source-term", "./internal/replication/consensus", "TestCopyStoresTheCommitIndexAndTermOfItsSource", "the term after a restart",
			replaceText("replication/consensus/log_copy.go", ", ledger.Term(part.GetTerm()))", ")")),
		newSimulationMutation("elections/read-only-node-forgets-registration", "TestReadOnlyNodeKeepsARegistrationInItsSyncMarker", "the incarnation of node E",
			replaceText("replication/consensus/responder.go", "RecordRegistration(peerID, probe.Incarnation)", "RecordRegistration(peerID, 0)")),
		newElectionUnitMutation("elections/salvage-forgets-registration", "./internal/replication/consensus", "TestResponderWithoutAWritableWALUpdatesTheSyncMarker", "the registration after a restart",
			replaceText("replication/consensus/responder.go", "newLostDiskResponder(disk, run, true)", "newLostDiskResponder(disk, run, false)")),
		newElectionUnitMutation("elections/outdated-read-only-node-stays-current", "./internal/replication/consensus", "TestResponderWithoutAWritableWALUpdatesTheSyncMarker", "an outdated disk needs a recovery query",
			replaceText("replication/consensus/responder.go", "(r.isDiskCurrent || r.hasValidMarker)", "r.isDiskCurrent")),
		newSimulationMutation("elections/read-only-node-counts-as-intact", "TestNodeThatStoresNoRegistrationCountsAsLostAndQueriesItsPeers", "recovering",
			replaceText("replication/consensus/responder.go", "disk.metadata.Disk = rejoin.DiskLost", "")),
		newSimulationMutation("elections/saturated-leader-stays", "TestOnlyALeaderWithSaturatedLinksIsReplaced", "the number of elections",
			replaceText("replication/detector/saturation.go", "minQueueDelay    = time.Second", "minQueueDelay = time.Hour")),
		newSimulationMutation("elections/shared-saturation-repeats-elections", "TestOnlyALeaderWithSaturatedLinksIsReplaced", "the number of elections",
			replaceText("replication/detector/saturation.go", "timeout = sharedSaturationTimeout", "")),
		newSimulationMutation("elections/slow-follower-disk-counts-as-saturation", "TestSlowFollowerDisksDoNotCountAsSaturatedLinks", "the number of requests for an election",
			replaceText("replication/detector/detector.go", "if d.logLatency.isFast(d.round.now) {", "if true {")),
		newElectionUnitMutation("elections/paused-follower-counts-as-saturation", "./internal/replication/detector", "TestSaturationNeedsAMajorityOfHealthyFollowers", "the requests for an election",
			replaceText("replication/detector/follower_health.go", "minQueueDelay * 3 / 4", "time.Hour")),
		newElectionUnitMutation("elections/saturated-leader-repeats-its-request", "./internal/replication/detector", "TestSaturatedLeaderLeavesTimeForSyncsAndDelaysItsSecondRequest", "the requests for an election",
			replaceText("replication/detector/saturation.go", "m.mayShareCause = time.Time{}, true", "m.mayShareCause = time.Time{}, false")),
		newElectionUnitMutation("elections/saturation-shortens-election-limits", "./internal/replication/detector", "TestSaturatedLeaderLeavesTimeForSyncsAndDelaysItsSecondRequest", "the commit latency for the election",
			replaceText("replication/detector/saturation.go", "max(m.minLatency, maxFastLogLatency)", "m.minLatency")),
		newSimulationMutation("elections/probes-repeat-the-backlog", "TestProbesDoNotRepeatTheBacklogOnASlowLink", "the most copies of an entry",
			replaceText("replication/consensus/message_pacing.go", "n.omitRepeatedEntries(follower, message)", "")),
		newSimulationMutation("elections/uncertain-refusal-is-final", "TestLaterFinalizationIsNotRefusedWhileAFormerLeaderIsDown", "should not be in err chain",
			replaceText("replication/replica/upgrade.go", "r.consensus.HasUnheardVoter()", "false")),
		newElectionUnitMutation("elections/handshake-is-not-measured", "./internal/network/transport", "TestPeersConnectIfTheHandshakeExceedsItsTimeout", "both nodes are connected",
			replaceText("network/transport/handshake.go", "t.measureHandshake(peer, path)", "")),
	)
}

func newElectionUnitMutation(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
	return mutation{name: name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
}
