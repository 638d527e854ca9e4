package main

func init() {
	const election, exclusions = "replication/consensus/election.go", "replication/consensus/exclusions.go"
	registerMutations(
		newSimulationMutation("exclusions/placement-ignores-them", "TestSlowPreferredLeaderReturnsOnlyAfterItsExclusion", "leads during its exclusion",
			replaceText("replication/consensus/placement.go", "voter.MayLead && !n.IsExcluded(voter.ID)", "voter.MayLead")),
		newSimulationMutation("exclusions/excluded-voter-never-campaigns", "TestExcludedVoterIsElectedIfNoOtherCanBe", "the only voter with the committed writes",
			replaceText(election, "&& !e.node.isResigning", "&& !e.node.isResigning && !e.node.IsExcluded(e.node.options.NodeID)")),
		newSimulationMutation("exclusions/deposing-target-counts-as-success", "TestFailedPlacementsBackOffAcrossLeaders", "the transfers",
			replaceText(exclusions, "n.ExcludeVoter(targetID, sites.FailedTransfer)", "")),
		newSimulationMutation("exclusions/target-needs-no-majority", "TestPlacementOmitsAPreferredVoterWithoutAMajority", "the transfers",
			replaceText("replication/sites/map.go", "reachedCount < min(majority, len(voters))", "reachedCount < 0")),
		newElectionUnitMutation("exclusions/request-queues-are-ignored", "./internal/replication/detector", "TestOnlySlowRequestLinksOfEveryMajorityReplaceTheLeader", "the requests for an election",
			replaceText("replication/detector/saturation.go", "areRequestsLimited && !isLimited", "areRequestsLimited && false")),
		newElectionUnitMutation("exclusions/delays-sustain-them", "./internal/replication/sites", "TestExclusionReachesEveryNodeAndExpiresDespiteDelays", "has not expired",
			replaceText("replication/sites/exclusions.go", "(isLeader || entry.isOwn)", "true")),
	)
}
