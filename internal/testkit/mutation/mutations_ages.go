package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a wall clock decide the age of a key or a read by time, or remove an audit of a removal.
func init() {
	const worker, workerPackage = "server/prefixdelete/", "./internal/server/prefixdelete"
	const schedules, periods, audits = "TestKeysExpireByTheirRealAgeInRandomSchedules", "TestUncertainPeriodsCoverEveryWrongReadByTime", "TestReplayChecksEachRemovalFromEveryBase"
	const upgrades = "TestWrongClocksAroundAnUpgradeRemoveNoKeyEarly"
	const jumps, noError = "replication/ledgerclock/jumps.go", "An error is expected but got nil"
	for _, defect := range []struct{ name, packagePath, test, expectedFailure, file, oldText, newText string }{
		{"leader-cuts-by-record-times", "./internal/testkit/simulation", "TestJumpOfAllClocksRemovesNoKeyEarly", "of true time", "replication/sequencer/retention.go", " && state.IsCutSafe(recordTime, s.ages, s.now)", ""},
		{"doubtful-bucket-is-cut", workerPackage, schedules, "was removed early", "model/retention/ages.go", "if through != 0 && through >", "if false && through >"},
		{"restart-forgets-ages", workerPackage, schedules, "is overdue", worker + "evidence.go", "w.Ages.AddSample(now, stated.Version, stated.Age)", "_ = stated"},
		{"term-starts-without-evidence", workerPackage, "TestAgesGrowUnderAnyFrequencyOfRestarts", "is overdue", worker + "evidence.go", "interval, isNeeded = 0, true", "isNeeded = true"},
		{"future-time-is-adopted", workerPackage, upgrades, "was removed early", worker + "adoption.go", "min(w.inherited.ledgerTime, clockTime)", "max(w.inherited.ledgerTime, clockTime-clockTime)"},
		{"overdue-time-is-adopted", workerPackage, "TestRecordTimeWithAnOverdueCutIsNotAdopted", "was removed early", "model/retention/ages.go", "maxCutLag) < ledgerTime {", "maxCutLag) < ledgerTime && false {"},
		{"earlier-leader-is-ignored", workerPackage, "TestAgesContinueFromALeaderOfTheEarlierRelease", "is overdue", worker + "backlog.go", "w.observeLeader(position)", ""},
		{"short-terms-store-no-ages", workerPackage, "TestAgesGrowUnderAnyFrequencyOfRestarts", "is overdue", worker + "evidence.go", "writesPerDuration, termLength)", "writesPerDuration, termLength+time.Hour)"},
		{"only-cuts-remove-buckets", workerPackage, schedules, "is overdue", worker + "backlog.go", "if !found || through <= policy.Since {", "if !found || through <= policy.Since || true {"},
		{"future-time-is-trusted", workerPackage, "TestFutureTimeFromBeforeARestartIsUncertain", "uncertain periods", jumps, "case openIndex < 0 && isAhead:", "case openIndex < 0 && isAhead && false:"},
		{"times-between-jumps-are-trusted", workerPackage, periods, "includes", jumps, "periods = addJump(periods, d.pending)", "periods = append(periods, d.pending)"},
		{"replay-ignores-deletes", "./audit", audits, noError, "../audit/cuts.go", "deletes != nil {", "deletes != nil && false {"},
		{"replay-trusts-times-before-base", "./audit", audits, noError, "../audit/due_removals.go", "recordTime = record.Time", "_ = record"},
	} {
		registerMutations(mutation{
			name: "ages/" + defect.name, edits: []overlay.Replacement{replaceText(defect.file, defect.oldText, defect.newText)},
			packagePath: defect.packagePath, test: defect.test, expectedFailure: defect.expectedFailure,
		})
	}
}
