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
			replaceText("replication/standby/commit.go", "mark != rejoin.MarkUnclaimed {", "mark == rejoin.MarkClaimed {")),
		newMutation("restart-counts-as-a-reboot", "./internal/replication/standby", "TestOnlyAnUnclaimedMarkerSparesThePromotedNodeItsRejoin", "the verdict on the promoted disk",
			replaceText("replication/standby/commit.go", "mark != rejoin.MarkUnclaimed {", "mark != rejoin.MarkUnclaimed || stopped == nil && syncMarker.Revoke() == nil {")),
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
