package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	registerMutations(
		newSimulationMutation("upgrade/cut-off-member-counts-as-up", "TestRefusedFinalizationLetsEveryNodeGoBack", "membership change refused",
			replaceText("replication/replica/upgrade.go", "if !slices.Contains(caughtUpIDs, id) {", "if false && !slices.Contains(caughtUpIDs, id) {")),
		newSimulationMutation("upgrade/record-precedes-minimum", "TestRepeatedFinalizationCommitsOneSignedRecord", "the minimum cluster version is 2",
			replaceText("replication/replica/upgrade.go", "target := r.options.MinVersion.GetMinClusterVersion()", "target := r.options.Build.MaxClusterVersion")),
		newSimulationMutation("upgrade/later-leader-refuses", "TestFinalizationThatOnlyAStoppedLeaderKnowsIsNotReportedAsRefused", "a voter has not answered",
			replaceText("replication/replica/member_requests.go", "refusal.Term != refused.firstTerm", "false")),
		newSimulationMutation("upgrade/uncertain-refusal-is-final", "TestLaterFinalizationIsNotRefusedWhileAFormerLeaderIsDown", "membership change refused",
			replaceText("replication/replica/upgrade.go", "if refusal.IsUncertain {", "if false {")),
		mutation{
			name: "upgrade/prerelease-is-a-peer", packagePath: "./internal/network/transport",
			test: "TestPeersThatCannotUpgradeInPlaceAreRefusedInBothDirections", expectedFailure: "logs its refusal",
			edits: []overlay.Replacement{replaceText("network/transport/version.go", " || peer.Release == version2Prerelease", "")},
		},
		mutation{
			name: "upgrade/version-1-is-served", packagePath: "./internal/network/transport",
			test: "TestPeersThatCannotUpgradeInPlaceAreRefusedInBothDirections", expectedFailure: "logs its refusal",
			edits: []overlay.Replacement{replaceText("network/transport/version.go", "max(ownMin, peerMin) < ledger.MinServedClusterVersion", "false")},
		},
		mutation{
			name: "upgrade/stream-outlives-minimum", packagePath: "./internal/network/transport",
			test: "TestMinimumVersionReachesAPeerBeforeTheNextDataMessage", expectedFailure: "a stream from before the raise",
			edits: []overlay.Replacement{replaceText("network/transport/version.go", "stream.peerMinVersion < ownMin", "false")},
		},
	)
}
