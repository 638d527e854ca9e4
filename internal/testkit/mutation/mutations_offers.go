package main

// These mutations let a follower commit on an offer that proves too little, or let a read miss what it has committed.
func init() {
	const offerPath, readTest = "replication/consensus/commit_offer.go", "TestReadSeesAWriteThatOnlyItsEntryNodeKnowsToBeCommitted"
	const syncTest, syncFailure = "TestOfferWaitsForTheSyncOfEachCountedVoter", "a write was answered that two nodes have synced"
	registerMutations(
		newSimulationMutation("offers/follower-skips-its-sync", syncTest, syncFailure,
			replaceText(offerPath, "synced := n.disk.writer.syncedPosition", "synced := n.disk.lastPosition")),
		newSimulationMutation("offers/leader-offers-unsynced-entries", syncTest, syncFailure,
			replaceText(offerPath, "min(index, cluster.LogIndex(progress.Match))", "index")),
		newSimulationMutation("offers/site-is-too-small", "TestLeaderAloneInItsSiteMakesNoOffer", syncFailure,
			replaceText(offerPath, "nearCount+1 < cluster.GetMajority(voterCount)", "nearCount+2 < cluster.GetMajority(voterCount)")),
		newSimulationMutation("offers/incarnations-are-ignored", "TestOfferCountsNoForgottenAcknowledgement", "a forgotten acknowledgement completed a majority",
			replaceText(offerPath, "!isCurrent || !bytes.Equal(offer.incarnations, n.disk.getIncarnationEncoding())", "!isCurrent")),
		newSimulationMutation("offers/term-is-ignored", "TestOfferOfAnEarlierTermCommitsNothing", "the reply of a lost entry was released",
			replaceText(offerPath, " && n.state.Term == offer.Position.Term && n.state.LeaderID == leaderID", ""),
			replaceText(offerPath, "synced.Term != offer.Position.Term || ", "")),
		newSimulationMutation("offers/read-query-misses-offers", readTest, "P4",
			replaceText("replication/consensus/read_quorum.go", "max(n.state.CommitIndex, n.offeredIndex)", "n.state.CommitIndex")),
		newSimulationMutation("offers/follower-read-index-misses-offers", readTest, "P4",
			replaceText(offerPath, "max(message.GetIndex(), uint64(n.offeredIndex))", "message.GetIndex()")),
		newSimulationMutation("offers/leader-read-index-misses-offers", readTest, "P4",
			replaceText(offerPath, "max(ready.ReadStates[index].Index, uint64(n.offeredIndex))", "ready.ReadStates[index].Index + 0")),
		newSimulationMutation("offers/read-waits-for-a-lost-entry", "TestReadOutlastsTheLossOfAnOfferedEntry", "the read that waited for a lost entry",
			replaceText("replication/replica/loop.go", "r.reads.discardConfirmations()", "")),
		newSimulationMutation("offers/handover-is-offered", "TestHandoverIsNotOffered", "the follower's commit index",
			replaceText(offerPath, "max(l.firstIndex, l.changeIndex)", "l.firstIndex")),
		newSimulationMutation("offers/sent-below-version-3", "TestRemoteWriteTakesOneRoundTripFromClusterVersion3On", "at cluster version 2",
			replaceText("replication/replica/commit_offers.go", "r.applied.ClusterVersion < ledger.ClusterVersion3", "r.applied.ClusterVersion < ledger.ClusterVersion2")),
	)
}
