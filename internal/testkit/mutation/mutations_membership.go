package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const elected = "expected no leader"
	newQuorumMutation := func(name string, edit overlay.Replacement) mutation {
		return mutation{name: name, edits: []overlay.Replacement{edit}, packagePath: "./internal/replication/rejoin", test: "TestRecoveryQueryQuorumFollowsKnownMembership", expectedFailure: "completion of the recovery query"}
	}
	registerMutations(
		newSimulationMutation("membership/query-ignores-known-membership", "TestOutdatedMemberListElectsNoLeader", elected,
			replaceText("replication/rejoin/recovery_query.go", "if p.metadata.KnownMembership.Current == nil {\n\t\treturn []voterSet", "if p.metadata.KnownMembership.Current == nil || len(p.peerIDs) == 2 {\n\t\treturn []voterSet")),
		newSimulationMutation("membership/known-membership-follows-apply-only", "TestUnappliedHandoverIsReportedToARecoveryQuery", elected,
			replaceText("replication/consensus/outbound.go", "n.rejoiner.addKnownMembershipToWrite(write)", "")),
		newSimulationMutation("membership/handover-is-a-normal-entry", "TestNodeWithUnappliedHandoversDoesNotCampaign", elected,
			replaceText("replication/replica/replica.go", "r.proposeHandover,", "r.consensus.Propose,"),
			replaceText("replication/replica/membership.go", "if isHandover != (", "if false && isHandover != (")),
		newSimulationMutation("membership/known-membership-never-settles", "TestLastVoterRebootsWithoutTheRemovedNode", "the last voter leads",
			replaceText("replication/replica/membership.go", "case r.isMembershipSettled():", "case false:")),
		newSimulationMutation("membership/commit-index-not-announced", "TestVoterLearnsTheCommitIndexFromTheRemovedNode", "the voter leads",
			replaceText("replication/consensus/known_membership.go", "committed.Index <= n.state.CommitIndex", "committed.Index > 0")),
		newSimulationMutation("membership/rejoined-learner-becomes-voter", "TestLearnerWithANewIncarnationStaysALearner", "two of three voters did not commit",
			replaceText("replication/consensus/incarnations.go", "getAddChangeType(peer)", "getAddChangeType(ledger.Node{Member: peer.Member})")),
		newSimulationMutation("membership/sole-voter-read-index", "TestLearnerReadsNothingStaleFromARestartedSoleVoter", "P4",
			replaceText("replication/consensus/inbound.go", "n.state.CommitIndex < n.leadership.firstIndex", "false")),
		newSimulationMutation("membership/majority-unchecked", "TestRemovalThatLosesTheMajorityIsRefused", "the removal was not refused",
			replaceText("replication/membership/change.go", "len(voters)-len(unavailable) < majority", "false")),
		newSimulationMutation("membership/refusal-forgotten", "TestRemovalThatLosesTheMajorityIsRefused", "a refused request was executed",
			replaceText("replication/replica/member_changes.go", "}); index >= 0 {", "}); index >= maxRememberedRefusals {")),
		newSimulationMutation("membership/refusal-unconfirmed", "TestDeposedLeaderRefusesNothing", "a deposed leader answered",
			replaceText("replication/replica/member_requests.go", "r.Read(&Read{", "r.Read(&Read{Session: true, ")),

		newQuorumMutation("membership/previous-voters-need-no-quorum",
			replaceText("replication/rejoin/known_membership.go", "if membership != nil {\n\t\t\tsets", "if membership == r.Current && membership != nil {\n\t\t\tsets")),
		newQuorumMutation("membership/learner-quorum-is-no-majority", replaceText("replication/rejoin/voter_set.go", "if !s.hasSelf {", "if false {")),
		newQuorumMutation("membership/new-member-starts-a-ledger", replaceText("replication/rejoin/recovery_query.go", " && p.metadata.KnownMembership.Current == nil {", " {")),

		mutation{
			name:            "membership/checkpoint-skips-handover",
			edits:           []overlay.Replacement{{Path: "ledger/verifier.go", Old: "v.pending != nil && checkpoint.Version > v.pending.membership.Version", New: "false"}},
			packagePath:     "./audit",
			test:            "TestVerifyRejectsForgedMembership",
			expectedFailure: "An error is expected but got nil",
		},
	)
}
