package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "stale-settings/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	const formerKeyTest, replacedEntryTest = "TestStandbyStopsItsClusterWithEachKeySinceItsRegistration", "TestEntryThatNeverCommittedUndoesNoLaterSetting"
	registerMutations(
		newMutation("former-key-ignored", "./internal/server/successor", formerKeyTest, "stops the node",
			replaceText("server/successor/tracker.go", "slices.Clone(view.FormerKeys)", "slices.Clone(view.FormerKeys[:0])")),
		newMutation("replaced-entry-merged", "./internal/admin/recovery", replacedEntryTest, "a replaced entry changes a setting",
			replaceText("admin/recovery/recover_conflicts.go", "r.parent.ObserveReplaced(", "r.parent.ObserveDiscarded(")),
		newMutation("replaced-principal-merged", "./internal/admin/recovery", replacedEntryTest, "a replaced entry changes a principal",
			replaceText("admin/restore/discarded.go", "kept.ID.Term <= id.Term", "kept.ID.Term <= id.Term+1")),
		newMutation("rule-limit-unchecked", "./internal/replication/continuation", "TestOnlyTheOperatorEndsARuleBeyondTheLimit", "a rule ends by default",
			replaceText("replication/continuation/settings.go", "if remainingCount <= ledger.MaxRuleCount {", "if remainingCount > 0 {")),
		newMutation("repair-wait-restarts", "./internal/storage/deletionindex", "TestRestartsDoNotPreventTheRepairOfARun", "each restart begins the wait again",
			replaceText("storage/deletionindex/repair_wait.go", "state.completeAt = startedAt", "_ = startedAt")),
		newMutation("oldest-evidence-used", "./audit", "TestTimeBetweenOppositeClockJumpsIsUncertain", "the audit trusts a misdated record",
			replaceText("../audit/time_search.go", "key: []byte(ledger.TimeEvidenceKey)}", "key: []byte(ledger.TimeEvidenceKey), to: first}")),
		newMutation("old-disk-ignored", "./internal/server/copies", "TestReplacedVoterMayHoldTheChunksBeforeItsDeclaration", "last undeclared version",
			replaceText("server/copies/old_disks.go", "	return declared - 1", "	return 0")),
	)
}
