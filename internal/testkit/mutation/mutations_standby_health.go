package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	const standby, store, export = "./internal/replication/standby", "./internal/storage/store", "TestResumedExportEqualsAFullScanAndReadsEachRowOnce"
	registerMutations(
		newMutation("standby-health/lag-trusts-the-wall-clock", standby, "TestLagBoundsTheOldestMissingWriteUnderAnyWallClock", "the lag is no upper bound",
			replaceText("replication/standby/lag.go", "max(elapsed-advance, recordAge, 0)", "max(0*advance, recordAge, 0)")),
		newMutation("standby-health/page-has-no-timeout", standby, "TestSilentMemberFailsAtThePageTimeout", "no page of records has arrived",
			replaceText("replication/standby/member_selection.go", "func() { cancel(errPageTimeout) }", "func() {}")),
		newMutation("standby-health/switch-ignores-damage", "./internal/server/node", "TestPlannedSwitchIsRefusedUntilTheFilesAreIntact", "the switch has preceded the verification",
			replaceText("server/node/standby_maintainer.go", "!request.IsPlanned || step == standby.StepResume", "!request.IsPlanned || step != standby.StepResume")),
		newMutation("standby-health/index-misses-changes", store, export, "the index is outdated",
			replaceText("storage/store/apply.go", "if s.refusalIndex != nil {", "if s.refusalIndex != nil && !s.refusalIndex.isComplete {")),
		newMutation("standby-health/every-export-scans", store, export, "has read the stored rows again",
			replaceText("storage/store/refusal_index.go", "index.cursor, index.isComplete = cursor, stopErr == nil", "if index.cursor = cursor; stopErr == nil {\nindex.cursor = nil\n}")),
	)
}
