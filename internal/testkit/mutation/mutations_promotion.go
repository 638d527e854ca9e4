package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "promotion/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	const restores, successors, checkPath = "./internal/admin/restore", "TestRestoreNeverPassesOverAPromotedSuccessor", "admin/restore/successor_check.go"
	registerMutations(
		newMutation("pending-delta-of-the-successor", "./internal/replication/standby", "TestPromotionSurvivesACrashAtEachWrite", "a crash prevents the promotion",
			replaceText("replication/standby/open.go", "options.NextGenesis = ledgers[index-1]", "options.NextGenesis = nil")),
		newMutation("old-disk-skips-its-rejoin", "./internal/replication/standby", "TestOnlyAnUnclaimedMarkerSparesThePromotedNodeItsRejoin", "the verdict on the promoted disk",
			replaceText("replication/standby/commit.go", "mark == rejoin.MarkAbsent || mark == rejoin.MarkClaimed {", "mark == rejoin.MarkClaimed {")),
		newMutation("restart-counts-as-a-reboot", "./internal/replication/standby", "TestOnlyAnUnclaimedMarkerSparesThePromotedNodeItsRejoin", "the verdict on the promoted disk",
			replaceText("replication/standby/commit.go", "if slices.Contains(promotion.MarkIDs, markID) ||", "if slices.Contains(promotion.MarkIDs, ^markID) ||")),
		newMutation("any-host-skips-the-rejoin", "./internal/replication/standby", "TestPromotionSparesANodeItsRejoinOnOneHostAtMost", "the disk is current on host",
			replaceText("replication/standby/commit.go", "return nil, marker.Revoke()", "return nil, nil")),
		newMutation("restarted-node-excludes-a-membership", "./internal/replication/standby", "TestPromotionSparesANodeItsRejoinOnOneHostAtMost", "a restarted node excludes a membership",
			replaceText("replication/rejoin/standby_marker.go", "return MarkInherited, nil", "return MarkUnclaimed, nil")),
		newMutation("completion-stops-at-damage", "./internal/replication/standby", "TestPromotionRepairsDamageThatFollowsThePreparation", "damage prevents the promotion",
			replaceText("replication/standby/commit.go", "if !isDamage(err) {", "if true {")),
		newMutation("preparation-skips-the-open-chunk", "./internal/replication/standby", "TestPreparationRefusesADamagedOpenChunk", "a node with a damaged open chunk was prepared",
			replaceText("replication/standby/promotion.go", "{ return ctx.Err() }); err != nil {", "{ return ctx.Err() }); false {")),
		newMutation("verification-skips-the-header", "./internal/replication/standby", "TestPreparationRefusesADamagedOpenChunk", "a node with a damaged open chunk was prepared",
			replaceText("storage/chunkstore/verify_resume.go", "s.verifyStoredHeader(&header); err != nil", "s.verifyStoredHeader(&header); false")),
		newMutation("verification-skips-a-missing-table", "./internal/storage/store", "TestScrubReportsAMissingTable", "a missing table passed the verification",
			replaceText("storage/store/verify_live_tables.go", " || slices.Contains(s.listTablePaths(), path)", "")),
		newMutation("failover-ignores-a-truncation", "./tests", "TestFailoverAfterATruncationWaitsForTheNodeWithTheRecords", "the promotion discarded records that a silent node has",
			replaceText("admin/promotion/promote.go", "p.result.IsPlanned || !participant.Value.Truncation", "true || !participant.Value.Truncation")),
		newMutation("forgotten-promotion-decided-again", "./tests", "TestReinstalledNodeStartsNoSecondHistory", "a second promotion was not refused",
			replaceText("admin/promotion/decision.go", "p.HasNeverServed || silentCount == 0", "true || silentCount == 0")),
		newMutation("restore-ignores-the-final-fence", restores, successors, "a restore passed over a successor",
			replaceText(checkPath, "promotedID = fence.FencedFor", "")),
		newMutation("restore-ignores-a-later-ledger", restores, successors, "a restore passed over a successor",
			replaceText(checkPath, "descendants[ledgerID] = described", "")),
		newMutation("removal-takes-any-address", "./tests", "TestRemovalUndoesNeitherAnotherRegistrationNorAPromotion", "a removal unregistered another standby",
			replaceText("admin/promotion/create.go", "base.SelectStandbyAddresses(s.settings.Successor.LedgerID, s.listAddresses())", "s.listAddresses()")),
		newMutation("removed-node-supplies-client-authorities", "./internal/admin/provision", "TestRemovedNodeSuppliesNoSetting", "a removed node supplied a setting",
			replaceText("admin/provision/inherit.go", "if !IsNodeRemoved(directory, id) {", "if true {")),
	)
}
