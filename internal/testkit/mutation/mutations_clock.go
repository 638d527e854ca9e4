package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	newScheduleMutation := func(name string, edits ...overlay.Replacement) mutation {
		return mutation{name: "clock/" + name, edits: edits, packagePath: "./internal/replication/ledgerclock", test: "TestRandomSchedulesKeepTheTimeRight", expectedFailure: "wrong time"}
	}
	registerMutations(
		newSimulationMutation("clock/leader-clock-trusted", "TestMinorityOfClocksDoesNotMoveRecordTime", "record time",
			replaceText("replication/ledgerclock/clock.go", "c.wallTime.Subtract(median).Abs() <= Tolerance", "true")),
		newScheduleMutation("highest-reading-after-restart",
			replaceText("replication/ledgerclock/clock.go", "return peer.newest.extrapolateTo(c.now), peer.isCurrent(c.now)", "return peer.getHighestTime(c.now), true")),
		newScheduleMutation("unconfirmed-reading-leads",
			replaceText("replication/ledgerclock/clock.go", "countMatchingTimes(times, median) < majority", "countMatchingTimes(times, median) < 0")),
		newScheduleMutation("delayed-heartbeat-lowers-time",
			replaceText("replication/ledgerclock/clock.go", "|| peer.observedTime >= peer.settledAt", "|| peer != nil")),
		newSimulationMutation("clock/every-late-timer-extends", "TestLateTimersElectALeader", "while waiting until the nodes are ready",
			replaceText("replication/detector/timeout.go", "t.maxExtension = 0", "")),
	)
}
