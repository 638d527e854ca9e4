package main

func init() {
	registerMutations(
		newSimulationMutation("clock/leader-clock-trusted", "TestMinorityOfClocksDoesNotMoveRecordTime", "record time",
			replaceText("replication/ledgerclock/clock.go", "c.wallTime.Subtract(median).Abs() <= Tolerance", "true")),
		newSimulationMutation("clock/every-late-timer-extends", "TestLateTimersElectALeader", "while waiting until the nodes are ready",
			replaceText("replication/detector/timeout.go", "t.maxExtension = 0", "")),
	)
}
