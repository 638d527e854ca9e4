package main

func init() {
	const responder, confirmation = "replication/consensus/responder.go", "replication/consensus/confirmation.go"
	registerMutations(
		newSimulationMutation("rejoin/closed-replica-stores-no-registration", "TestRebuildingNodeAnswersAndStoresTheRegistration", "the stored incarnation",
			replaceText(responder, "len(raised) > 0", "len(raised) > 1")),
		newSimulationMutation("rejoin/closed-replica-is-always-current", "TestSupersededRebuildingNodeReportsAsRecovering", "Recovering in each report",
			replaceText(responder, ", !r.isDiskCurrent", ", false")),
		newSimulationMutation("rejoin/confirmation-outlives-a-start", "TestConfirmationOfAnEarlierStartIsIgnored", "expected no leader",
			replaceText(confirmation, "startID == r.disk.startID", "startID != 0")),
		newSimulationMutation("rejoin/lost-disk-is-confirmed", "TestConfirmationNeedsIntactMajority", "expected no leader",
			replaceText(confirmation, "r.GetRejoinState() == cluster.RejoinWaiting", "r.recoveryQuery != nil")),
		newSimulationMutation("rejoin/aborted-incarnation-is-used", "TestDiskOfAQueryAbortedOnAnotherHostIsUnverified", "state on the first host",
			replaceText("replication/consensus/disk.go", "&& isCertified", "&& (isCertified || true)")),
	)
}
