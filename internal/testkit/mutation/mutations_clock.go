package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	const clockFile, intervalFile, scheduleTest = "replication/ledgerclock/clock.go", "replication/ledgerclock/interval.go", "TestIntervalHoldsTheTrueTimeInRandomSchedules"
	newClockMutation := func(name, test, expectedFailure, path, oldText, newText string) mutation {
		return newMutation("clock/"+name, "./internal/replication/ledgerclock", test, expectedFailure, replaceText(path, oldText, newText))
	}
	registerMutations(
		newClockMutation("round-trip-ignored", scheduleTest, "wrong time", intervalFile, "wallTime + maxClockError, sentAt}", "wallTime + maxClockError, receivedAt}"),
		newClockMutation("drift-ignored", scheduleTest, "wrong time", intervalFile, "driftDivisor = 2000", "driftDivisor = 1 << 40"),
		newClockMutation("fastest-clock-trusted", scheduleTest, "wrong time", intervalFile, "starts[len(starts)-rank]", "starts[len(starts)-1]"),
		newClockMutation("slowest-clock-trusted", scheduleTest, "wrong time", intervalFile, "ends[rank-1]", "ends[0]"),
		newClockMutation("leader-tolerance-accumulates", scheduleTest, "wrong time", clockFile, "leaderTime-maxLead", "leaderTime"),
		newClockMutation("wide-bound-excuses-early-time", scheduleTest, "backdates a record", clockFile, "return min(known.earliest+maxClockError, known.latest), known.latest", "return min(c.wallTime, known.earliest), known.latest"),
		newClockMutation("suspension-ignored", "TestSuspensionDoesNotBackdateTheTime", "wrong time", clockFile, "known.latest+max(jump, 0)", "known.latest"),
		newClockMutation("rounds-combined", "TestAnswersToDifferentRoundsAreNoMajority", "wrong time", clockFile, "candidate.number == number", "true"),
		newClockMutation("one-round-replaces-interval", "TestOneRoundDoesNotReplaceTheInterval", "wrong time", clockFile, "min(known.earliest, measured.earliest)", "measured.earliest"),
		newClockMutation("wide-interval-never-waits", "TestUndecidableClocksGiveAWideBound", "is_ready before", clockFile, "settlingRoundCount = 4", "settlingRoundCount = 0"),
		newClockMutation("wrong-clock-not-excluded", "TestNewestRecordExcludesASlowClock", "is_ready", clockFile, "		c.excludeWrongClocks(recordTime)\n", ""),
		newClockMutation("interval-outlasts-membership", scheduleTest, "wrong time", clockFile, "		c.measuredAt = time.Time{}\n		c.resetInterval(0, unbounded)\n", ""),
		newClockMutation("interval-outlasts-skipped-membership", "TestAnotherMembershipDiscardsTheInterval", "is_ready", clockFile, "previous.Version != membership.Version || ", ""),
		newSimulationMutation("clock/lagging-node-asks-former-voters", "TestNodeThatIsBehindIgnoresTheClocksOfFormerVoters", "clock_offset",
			replaceText("replication/replica/clock.go", "		return known\n", "		return applied\n")),
		newMutation("clock/past-time-called-future", "./internal/server/ledgerread", "TestOnlyATimeAfterTheIntervalIsInTheFuture", "is_future",
			replaceText("server/ledgerread/time_search.go", "clock.MajorityTime.Add(clock.TimeBound + maxStatusAge)", "clock.MajorityTime")),
		newMutation("clock/restore-drops-bound", "./internal/admin/restore", "TestRestoreKeepsTheTimeBoundOfTheLastRecord", "within time_bound",
			replaceText("replication/continuation/starter.go", "record.TimeBound = s.TimeBound", "record.TimeBound = 0")),
		newMutation("clock/restore-drops-bound-at-genesis", "./internal/admin/restore", "TestRestoreToAGenesisRecordKeepsTheTimeBoundWithoutThePrecedingChunk", "within time_bound",
			replaceText("replication/continuation/starter.go", "return writer.ReplayedTimeBound, nil", "return 0, nil")),
		newSimulationMutation("clock/leader-clock-trusted", "TestMinorityOfClocksDoesNotMoveRecordTime", "ahead of the true time",
			replaceText(clockFile, "return min(known.earliest+maxClockError, known.latest), known.latest", "return c.wallTime, known.latest")),
		newSimulationMutation("clock/bound-not-widened", "TestRecordStatesTheBoundOfUndecidableClocks", "expected at most time_bound",
			replaceText("replication/replica/sequencing.go", "SetLatestTime(latestTime)", "SetLatestTime(min(latestTime, recordTime))")),
		newMutation("clock/read-ignores-bound", "./internal/server/history", "TestFindLastIDRefusesATimeWithinAWideBound", "within the error bound",
			replaceText("server/history/time_search.go", "found.CheckWrittenBy(limit)", "nil")),
		newSimulationMutation("clock/every-late-timer-extends", "TestLateTimersElectALeader", "while waiting until the nodes are ready",
			replaceText("replication/detector/timeout.go", "t.maxExtension = 0", "")),
	)
}
