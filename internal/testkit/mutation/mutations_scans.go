package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	register := func(name, packageName, test, expectedFailure string, edits ...overlay.Replacement) {
		registerMutations(mutation{name: "empty-ranges/" + name, edits: edits, packagePath: "./internal/storage/" + packageName, test: test, expectedFailure: expectedFailure})
	}
	register("later-put-is-ignored", "store", "TestEmptyRangesChangeNoScan", "Not equal",
		replaceText("storage/liverows/empty_ranges.go", "c.ranges.removePuts(c.position, state)", ""))
	register("concurrent-put-is-ignored", "liverows", "TestPutDuringAScanLimitsTheRangeThatItRecords", "a recorded range hides the put",
		replaceText("storage/liverows/empty_ranges.go", "found.removePuts(position, state)", ""))
	register("flushed-put-is-ignored", "liverows", "TestPutDuringAScanLimitsTheRangeThatItRecords", "a recorded range hides the put",
		replaceText("storage/liverows/empty_ranges.go", "s.byEnd.Clear()", ""))
}
