package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const (
		simulation = "./internal/testkit/simulation"
		elected    = "expected no leader"
		twoLeaders = "has two leaders"
		committed  = "a forgotten acknowledgement completed a majority"
	)
	registerMutations(
		mutation{
			name:            "rejoin/sync-marker-ignores-sequence",
			edits:           []overlay.Replacement{{Path: "internal/replication/rejoin/sync_marker.go", Old: "sequence < recordedSequence", New: "recordedSequence == 0"}},
			packagePath:     simulation,
			test:            "TestH30NodeWithLostDiskElectsNoLeader/old_disk",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/sync-marker-ignores-writer",
			edits:           []overlay.Replacement{{Path: "internal/replication/rejoin/sync_marker.go", Old: "writerID != recordedID && writerID != claimantID", New: "recordedID+claimantID == 0"}},
			packagePath:     simulation,
			test:            "TestSyncMarkerExposesReplacedDisk",
			expectedFailure: "role on the replaced disk",
		},
		mutation{
			name: "rejoin/start-does-not-claim-disk",
			edits: []overlay.Replacement{{
				Path: "internal/replication/consensus/disk.go",
				Old:  "persistWriterID() error {",
				New:  "persistWriterID() error { if d.writer.writerID = d.metadata.WriterID; true { return nil }",
			}},
			packagePath:     simulation,
			test:            "TestSyncMarkerExposesDiskOfAbandonedHistory",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/sync-marker-refuses-claimant",
			edits:           []overlay.Replacement{{Path: "internal/replication/rejoin/sync_marker.go", Old: "&& writerID != claimantID", New: "&& claimantID != 0"}},
			packagePath:     simulation,
			test:            "TestCrashDuringStartKeepsDiskCurrent",
			expectedFailure: "role after the interrupted starts",
		},
		mutation{
			name:            "rejoin/disk-trusted-without-sync-marker",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/disk.go", Old: "if result == rejoin.DiskIsCurrent &&", New: "if result = rejoin.DiskIsCurrent;"}},
			packagePath:     simulation,
			test:            "TestH30NodeWithLostDiskElectsNoLeader/old_disk_after_reboot",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/quorum-one-report-smaller",
			edits:           []overlay.Replacement{{Path: "internal/replication/rejoin/voter_set.go", Old: "return s.getToleratedCount() + 1", New: "return s.getToleratedCount()"}},
			packagePath:     simulation,
			test:            "TestH30NodeWithLostDiskElectsNoLeader/empty_disk",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/quorum-counts-recovering-peers",
			edits:           []overlay.Replacement{{Path: "internal/replication/rejoin/recovery_query.go", Old: "return p.countCurrentVoters(voters) >=", New: "return len(p.reports) >="}},
			packagePath:     simulation,
			test:            "TestTwoOldDisksAtOnceElectNoLeader",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/reports-need-not-be-simultaneous",
			edits:           []overlay.Replacement{{Path: "internal/replication/rejoin/recovery_query.go", Old: "!p.areReportsSimultaneous()", New: "false"}},
			packagePath:     "./internal/replication/rejoin",
			test:            "TestRecoveryQueryRepeatsRoundIfRecoveringPeerRestarted",
			expectedFailure: "round=1",
		},
		mutation{
			name:            "rejoin/majority-of-empty-disks-accepted",
			edits:           []overlay.Replacement{{Path: "internal/replication/rejoin/recovery_query.go", Old: "newCount+lostCount <= voters.getToleratedCount()", New: "newCount >= 0"}},
			packagePath:     simulation,
			test:            "TestMajorityOfEmptyDisksElectsNoLeader/empty_count=3",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/vote-in-adopted-term",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/rejoin.go", Old: "Vote: new(uint64(n.options.NodeID)), Commit", New: "Commit"}},
			packagePath:     simulation,
			test:            "TestNodeCastsNoVoteInAdoptedTerm",
			expectedFailure: twoLeaders,
		},
		mutation{
			name:            "rejoin/vote-below-min-vote-position",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/election.go", Old: "candidateLog.Compare(n.disk.metadata.MinVoteLogPosition) < 0", New: "candidateLog.Term == 0"}},
			packagePath:     simulation,
			test:            "TestNodeBelowMinVotePositionNeitherVotesNorCampaigns/vote",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/campaign-below-min-vote-position",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/election.go", Old: "n.rejoiner.queryLogPositions()", New: "_ = n.raft.Campaign()"}},
			packagePath:     simulation,
			test:            "TestNodeBelowMinVotePositionNeitherVotesNorCampaigns/campaign",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/min-vote-position-not-reported",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/disk.go", Old: "if !d.isBelowMinVotePosition() {", New: "if true {"}},
			packagePath:     simulation,
			test:            "TestTwoOldDisksInTurnElectNoLeader",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/review-lowers-reachable-min-vote-position",
			edits:           []overlay.Replacement{{Path: "internal/replication/rejoin/log_position_query.go", Old: "minVotePosition = report.LogEnd", New: "minVotePosition = own.LogEnd"}},
			packagePath:     simulation,
			test:            "TestNodeBelowMinVotePositionNeitherVotesNorCampaigns/campaign",
			expectedFailure: elected,
		},
		mutation{
			name:            "rejoin/message-from-earlier-incarnation",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/incarnations.go", Old: "incarnations[peerID] == known[peerID] && ", New: ""}},
			packagePath:     simulation,
			test:            "TestForgottenAcknowledgementCommitsNothing/in_flight",
			expectedFailure: committed,
		},
		mutation{
			name:            "rejoin/message-to-earlier-incarnation",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/incarnations.go", Old: " && incarnations[n.options.NodeID] == known[n.options.NodeID]", New: ""}},
			packagePath:     simulation,
			test:            "TestVoteForEarlierIncarnationElectsNobody",
			expectedFailure: "a vote for an earlier incarnation completed a majority",
		},
		mutation{
			name:            "rejoin/no-relay-to-leader",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/incarnations.go", Old: "r.learnIncarnations(incarnations)", New: "r.learnIncarnations(nil)"}},
			packagePath:     simulation,
			test:            "TestForgottenAcknowledgementCommitsNothing/counted",
			expectedFailure: committed,
		},
		mutation{
			name:            "rejoin/no-relay-to-candidate",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/incarnations.go", Old: "r.learnIncarnations(incarnations)", New: "r.learnIncarnations(nil)"}},
			packagePath:     simulation,
			test:            "TestForgottenVoteElectsNoSecondLeader/in_flight",
			expectedFailure: twoLeaders,
		},
		mutation{
			name:            "rejoin/leader-does-not-discount",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/incarnations.go", Old: "case cluster.RoleLeader:", New: "case cluster.RoleLeader: return"}},
			packagePath:     simulation,
			test:            "TestForgottenAcknowledgementCommitsNothing/counted",
			expectedFailure: committed,
		},
		mutation{
			name:            "rejoin/candidate-does-not-discount",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/incarnations.go", Old: "_ = n.raft.Campaign()", New: ""}},
			packagePath:     simulation,
			test:            "TestForgottenVoteElectsNoSecondLeader/counted",
			expectedFailure: twoLeaders,
		},
		mutation{
			name:            "rejoin/joined-marker-ignored",
			edits:           []overlay.Replacement{{Path: "internal/replication/consensus/disk.go", Old: "d.options.HasJoined", New: "false"}},
			packagePath:     simulation,
			test:            "TestMajorityOfEmptyDisksElectsNoLeader/empty_count=5",
			expectedFailure: twoLeaders,
		},
		mutation{
			name:            "rejoin/first-start-with-a-majority",
			edits:           []overlay.Replacement{{Path: "internal/replication/rejoin/recovery_query.go", Old: "len(p.getSilentPeerIDs(voters)) > 0", New: "len(p.reports) < voters.getToleratedCount()"}},
			packagePath:     simulation,
			test:            "TestFirstStartNeedsEveryMember",
			expectedFailure: elected,
		},
	)
}
