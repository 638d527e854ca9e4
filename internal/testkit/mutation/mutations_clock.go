package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	newScheduleMutation := func(name string, edits ...overlay.Replacement) mutation {
		return mutation{name: "clock/" + name, edits: edits, packagePath: "./internal/replication/ledgerclock", test: "TestRandomSchedulesKeepTheTimeRight", expectedFailure: "wrong time"}
	}
	newClockMutation := func(name, test, expectedFailure, oldText, newText string) mutation {
		edits := []overlay.Replacement{replaceText("replication/ledgerclock/clock.go", oldText, newText)}
		return mutation{name: "clock/" + name, edits: edits, packagePath: "./internal/replication/ledgerclock", test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newClockMutation("jitter-extends-confirmation", "TestJitterDoesNotLeaveTheTimeUnknown", "is_known", "c.pendingEstimate = reading{estimate, c.now}", ""),
		newClockMutation("higher-estimate-keeps-confirmation", "TestHigherEstimateRestartsTheConfirmation", "before the pause",
			" || estimate.Subtract(c.pendingEstimate.extrapolateTo(c.now)) > Tolerance", ""),
		newClockMutation("lower-estimate-confirmed", "TestPauseDuringTheFirstWaitDoesNotBackdateTheTime", "backdated", "peer.isConfirmed(hasFallen)", "peer.isConfirmed(false)"),
		newClockMutation("pending-estimate-never-expires", "TestLastingFallOfTheEstimateIsConfirmedDespiteJitter", "stays unknown", "isExpired := hasFallen &&", "isExpired := false &&"),
		newClockMutation("old-bounds-count", "TestOldBoundsDoNotMoveTheTimeAhead", "wrong time", "age > currentBoundsLifetime", "false"),
		newClockMutation("matching-jump-unconfirmed", "TestConsecutiveClockErrorsAreNoMajority", "wrong time", "lead > maxUnconfirmedLead", "false"),
		newClockMutation("old-slow-reading-counts", "TestOldReadingOfASlowClockDoesNotBackdateTheTime", "backdated", "case !c.isProvisional:", "case false:"),
		newClockMutation("provisional-time-never-refuted", "TestRecordRefutesAProvisionalTime", "backdated", "c.agreed, c.isProvisional = reading{}, false", ""),
		newClockMutation("agreed-time-never-rises", "TestAgreedTimeRisesWithTheEarliestClock", "backdated", " || lead > 0", ""),
		mutation{
			name: "clock/reopened-node-forgets-time", packagePath: "./internal/replication/consensus", test: "TestReopenedNodeKeepsTheAgreedTime", expectedFailure: "backdated",
			edits: []overlay.Replacement{replaceText("replication/consensus/node.go", "options.Clock == nil", "true")},
		},
		newSimulationMutation("clock/leader-clock-trusted", "TestMinorityOfClocksDoesNotMoveRecordTime", "record time",
			replaceText("replication/ledgerclock/clock.go", "c.wallTime.Subtract(median).Abs() <= Tolerance", "true")),
		newScheduleMutation("highest-reading-after-restart",
			replaceText("replication/ledgerclock/clock.go", "return peer.newest.extrapolateTo(c.now), peer.isCurrent(c.now)", "return peer.getHighestTime(c.now), true")),
		newClockMutation("unconfirmed-reading-leads", "TestUnmatchedReadingsThatWaitedDoNotMoveTheTimeAhead", "wrong time",
			"countMatchingTimes(times, median) < majority", "countMatchingTimes(times, median) < 0"),
		newClockMutation("small-lead-unconfirmed", "TestUnmatchedReadingsThatWaitedDoNotMoveTheTimeAhead", "wrong time", "(!hasAgreedTime || lead > Tolerance)", "!hasAgreedTime"),
		newClockMutation("first-time-of-slow-leader-unconfirmed", "TestPauseOfALeaderWhoseClockIsBehindDoesNotBackdateTheTime", "backdated",
			"c.wallTime.Subtract(median).Abs() > Tolerance", "c.wallTime.Subtract(median) > Tolerance"),
		newScheduleMutation("matching-early-first-time-unconfirmed",
			replaceText("replication/ledgerclock/clock.go", "isEarlyFirstTime := !hasAgreedTime", "isEarlyFirstTime := false")),
		newScheduleMutation("delayed-heartbeat-lowers-time",
			replaceText("replication/ledgerclock/clock.go", "|| peer.observedTime >= peer.settledAt", "|| peer != nil")),
		newSimulationMutation("clock/every-late-timer-extends", "TestLateTimersElectALeader", "while waiting until the nodes are ready",
			replaceText("replication/detector/timeout.go", "t.maxExtension = 0", "")),
	)
}
