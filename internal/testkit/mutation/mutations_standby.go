package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	const processes, planned = "./tests", "TestPlannedSwitchLosesNothing"
	const racing = "TestCancellationThatRacesWithASwitchLosesNothing"
	const overtaking = "TestNoStandbyOvertakesTheOldestWithoutConfirmation"
	registerMutations(
		newMutation("standby/statement-not-verified", "./internal/model/succession", "TestOnlyTheSignedStatementOpens", "a statement of another key",
			replaceText("model/succession/succession.go", "case !key.verifyText(text, signature):", "case !key.verifyText(text, signature) && false:")),
		newMutation("standby/sequencer-ignores-fence", "./internal/replication/sequencer", "TestNoRequestIsDecidedAfterAFence", "a request passed the fence",
			replaceText("replication/sequencer/evaluate.go", "s.isFenced = len(write.Value) > 0", "s.isFenced = false")),
		newMutation("standby/expired-numbers-not-merged", "./internal/storage/store", "TestMergedRefusalsLetNoDecidedRequestExecute", "request",
			replaceText("storage/requesttable/refusals.go", "w.expiredThrough = max(w.expiredThrough, number)", "_ = number")),
		newMutation("standby/refusals-not-copied", processes, planned, "a refused request executed in the successor",
			replaceText("replication/standby/commit.go", "prepared.RefusalsHash != (Hash{}) {", "prepared.RefusalsHash != prepared.RefusalsHash {")),
		newMutation("standby/failover-beside-a-serving-cluster", processes, planned, "--accept-loss",
			replaceText("admin/promotion/promote.go", "case report.HasCluster:", "case false:")),
		newMutation("standby/any-standby-replaces-a-lost-cluster", processes, "TestOnlyTheOldestStandbyReplacesALostCluster", "a second standby was promoted",
			replaceText("model/succession/succession.go", "slices.Contains(addresses, s.StandbyAddresses[0])", "true")),
		newMutation("standby/switch-overtakes-the-oldest", processes, overtaking, "a planned switch overtook the oldest standby",
			replaceText("admin/promotion/promote.go", "p.AreOtherStandbysStopped || settings.", "p.AreOtherStandbysStopped || p.result.IsPlanned || settings.")),
		newMutation("standby/removal-needs-no-confirmation", processes, overtaking, "removed without confirmation",
			replaceText("cli/operatorcmd/standby.go", "if !isStoppedForGood {", "if false {")),
		newMutation("standby/address-registered-twice", processes, overtaking, "two standbys share the oldest address",
			replaceText("admin/promotion/create.go", "&& !options.AreOtherStandbysStopped {", "&& false {")),
		newMutation("standby/lifted-fence-becomes-final", processes, racing, "a switch was completed without a final fence",
			replaceText("model/succession/fence.go", " && f.FenceVersion == change.FinalVersion:", ":")),
		newMutation("standby/final-fence-lifted", processes, racing, "a cancellation lifted a final fence",
			replaceText("model/succession/fence.go", "&& !change.IsStandbyStopped:", "&& false:")),
		newMutation("standby/failover-beside-a-planned-switch", processes, "TestFenceForAnotherStandbyRefusesAFailover", "a standby was promoted beside",
			replaceText("admin/promotion/promote.go", "fencedFor == p.result.LedgerID", "true")),
		newMutation("standby/client-waits-for-a-silent-cluster", processes, "TestConformanceOfSuccessionOfASilentCluster/go", "the client did not leave a silent cluster",
			replaceText("../client/call.go", "h.checkSuccession(time.Now())", "")),
		newMutation("standby/error-lacks-the-statement", processes, "TestClientFollowsTheStatementInAnError", "the client needed a request for the statement",
			replaceText("server/httpapi/encode.go", `case failure.Statement != "":`, "case false:")),
		newMutation("audit/removal-excuses-any-gap", "./internal/storage/archiver", "TestComparisonMatchesAModelOfTheRange", "wrong verdict",
			replaceText("storage/archiveaudit/audit_voters.go", "case !c.verifier.GetMembership().IsVoter(gap.NodeID):", "case true:")),
		newMutation("standby/step-needs-no-proof", processes, "TestSuccessionNeedsTheKey", "403",
			replaceText("server/service/succession.go", "!s.promotion.VerifyProof(proof)", "false")),
		newMutation("standby/successor-forgotten", processes, "TestSuccessionNeedsTheKey", "a restart forgot the successor",
			replaceText("server/successor/tracker.go", "if statement.PredecessorID == genesis.LedgerID {", "if false {")),
		newMutation("standby/outdated-principals-serve", processes, "TestStandbyServesReadsAndKeepsIdenticalChunks", "--min-transaction-id",
			replaceText("server/service/authenticate.go", "syncedAt = new(s.getSyncTime())", "syncedAt = &now")),
	)
}
