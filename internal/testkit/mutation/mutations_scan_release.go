package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	newMutation := func(name, test, file, oldText, newText string) mutation {
		return mutation{
			name: "scan-release/" + name, edits: []overlay.Replacement{replaceText("server/history/"+file, oldText, newText)},
			packagePath: "./internal/server/history", test: test, expectedFailure: "Not equal",
		}
	}
	const modelTest = "TestPagesAtAnyStartAreRightWhileSnapshotsAreReleased"
	registerMutations(
		newMutation("narrowed-snapshot-serves-earlier-keys", modelTest, "snapshot_release.go", "current.isNarrowed = true", ""),
		newMutation("snapshot-memory-is-unbounded", "TestSnapshotsRetainOnlyTheirRangeAndABoundedMemory", "snapshot_release.go", "return freeBytes >= 0", "return true"),
		newMutation("early-page-end-skips-replaced-keys", "TestScansAndMultiGetsMatchTheEarlierState", "page_builder.go", "scan.CompareKeys(key, page.NextStartAfter) <= 0", "scan.CompareKeys(key, page.NextStartAfter) < 0"),
		newMutation("index-is-discarded", "TestLowDiskFirstNarrowsASnapshotAndNeverRepeatsTheIndex", "snapshot_release.go",
			"current.closeSnapshot(); s.budget.options.IsDiskLow() {", "current.closeSnapshot(); true {"),
	)
}
