package main

func init() {
	registerMutations(
		newSimulationMutation("clock/leader-clock-trusted", "TestMinorityOfClocksDoesNotMoveRecordTime", "record time",
			replaceText("replication/ledgerclock/clock.go", "c.wallTime.Subtract(times[index]).Abs() <= Tolerance", "true")),
	)
}
