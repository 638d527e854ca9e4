package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const scrub, pacing = "./internal/server/scrub", "./internal/base/pacing"
	register := func(name string, edit overlay.Replacement, packagePath, test, expectedFailure string) {
		registerMutations(mutation{name: "rebuild-pace/" + name, edits: []overlay.Replacement{edit}, packagePath: packagePath, test: test, expectedFailure: expectedFailure})
	}
	register("load-starves-the-scrub", replaceText("server/scrub/rate.go", "p.isBusy && !isOverdue", "p.isBusy"),
		scrub, "TestStorePassEndsWithinADayAndNoLoadStarvesIt", "the pause of")
	register("paused-scrub-keeps-its-tables", replaceText("server/scrub/scrubber.go", "s.cancellationCount.Add(1)", ""),
		scrub, "TestPausedPassReleasesItsTablesWhenCanceled", "Max difference")
	register("rebuild-has-no-deadline", replaceText("base/pacing/limiters.go", "deadlineRate > minRate", "deadlineRate < 0"),
		pacing, "TestRebuildMeetsItsDeadlineWhileCommitsAreLate", "simulated seconds")
}
