package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const supervisor, repair, table = "./internal/server/supervisor", "./internal/replication/repair", "TestRepairDecisionsMatchTheTable"
	register := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) {
		registerMutations(mutation{name: "repair/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure})
	}
	register("digest-mismatch-is-rebuilt-locally", supervisor, table, "the decisions differ",
		replaceText("replication/repair/state.go", "!s.HasDamage(KindDigestMismatch) && now", "now"))
	register("suspect-state-is-an-open-failure", supervisor, table, "the decisions differ",
		replaceText("replication/repair/state.go", " && !s.HasDamage(KindSuspectState)", ""))
	register("any-open-failure-is-rebuilt-locally", supervisor, table, "the decisions differ",
		replaceText("replication/repair/state.go", " && s.isRepeatedBy(fault)", ""))
	register("joined-error-is-a-rejected-block", supervisor, table, "the decisions differ",
		replaceText("storage/engine/errors.go", "IsRejectedBlock(causes[len(causes)-1])", "(IsRejectedBlock(causes[0]) || IsRejectedBlock(causes[len(causes)-1]))"))
	register("confirmation-hides-damage", repair, "TestEachFaultHasItsAction", "the action of scenario",
		replaceText("replication/repair/action.go", "fault.IsStoreConfirmed && !fault.IsStoreDamaged", "fault.IsStoreConfirmed"))
	register("old-release-misses-digest-mismatch", repair, "FuzzMarkerKeepsItsKind", "the reading of release 0.2.0",
		replaceText("replication/repair/marker.go", "stored.OldReleaseText = migrate.DigestMismatchText", ""))
}
