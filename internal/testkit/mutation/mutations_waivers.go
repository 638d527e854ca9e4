package main

func init() {
	const metadata, testName = "replication/rejoin/metadata.go", "TestConfirmationKeepsAPositionThatMayCoverALoss"
	registerMutations(
		newSimulationMutation("rejoin/position-after-a-loss-is-waived", testName, "expected no leader",
			replaceText("replication/consensus/confirmation.go", "r.disk.isBelowMinVotePosition() && r.disk.isMinVoteWaivable()", "r.disk.isBelowMinVotePosition()")),
		newSimulationMutation("rejoin/position-after-a-dropped-tail-is-waived", testName, "expected no leader",
			replaceText(metadata, " || m.WriterID == DroppedTailWriterID", "")),
		newSimulationMutation("rejoin/restart-makes-a-position-waivable", testName, "expected no leader",
			replaceText("replication/consensus/disk.go", "d.isBelowMinVotePosition() && d.isMinVoteWaivable()", "d.isBelowMinVotePosition()")),
	)
}
