package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations misjudge what a backup, an archive, a peer or a survivor can supply.
func init() {
	register := func(name, file, oldText, newText, packagePath, test, expectedFailure string) {
		registerMutations(mutation{
			name: "stored-ledger/" + name, edits: []overlay.Replacement{replaceText(file, oldText, newText)},
			packagePath: packagePath, test: test, expectedFailure: expectedFailure,
		})
	}
	const (
		restorePackage, recoveryPackage, catchupPackage = "./internal/admin/restore", "./internal/admin/recovery", "./internal/replication/catchup"
		restoredLedgerTest                              = "TestLedgerWithoutHistoryIsBackedUpFromItsStartAndBetweenSnapshotPoints"
	)
	register("prefer-drops-continuation", "admin/recovery/recover_conflicts.go", "!s.hasEntry(r.preferred.log.End) && ", "",
		recoveryPackage, "TestPreferringAStaleSurvivorDropsNoLogThatContinuesIt", "Not equal")
	register("expired-snapshot-is-loss", "storage/ledgercopy/stored_ledger.go", "return s.CompletedVersion != 0 &&", "return false &&",
		restorePackage, "TestGapBeforeAnExpiredSnapshotNeedsNoConsent", "no run was a full one")
	register("listed-chunk-counts-as-skipped", "storage/ledgercopy/stored_ledger.go", "listed.Name.LastVersion == first-1", "false",
		restorePackage, "TestLaterRunsWithoutHistoryHideNoLostChunk", "a damaged chunk")
	register("full-run-is-forgotten", "storage/ledgercopy/stored_ledger.go", "first <= s.FullHistoryVersion", "false",
		restorePackage, "TestLaterRunsWithoutHistoryHideNoLostChunk", "a deleted chunk")
	register("recover-ignores-source-end", "admin/recovery/recover.go", "reached > version", "false",
		recoveryPackage, "TestRecoverNeedsConsentToEndBeforeItsHistory", "An error is expected")
	register("unsigned-snapshot-reported", "admin/backup/backup.go", "stored.OpenStatement(c.verifier); err == nil", "stored.OpenStatement(c.verifier); true || err == nil",
		"./tests", restoredLedgerTest, "reported as restorable")
	register("flush-point-for-any-caller", "server/service/backup.go", "if selection != archive.SelectNewest", `if selection != "" && selection != archive.SelectNewest`,
		"./tests", restoredLedgerTest, "cannot use this plan")
	register("extract-across-gap", "cli/auditcmd/extract.go", "CheckChunksAreConsecutive(names, versions); err != nil", "CheckChunksAreConsecutive(names, versions); false",
		"./tests", "TestExtractRefusesAGap", "Not equal")
	register("lost-chunk-not-deferred", "replication/catchup/run.go", "r.mustDefer = true", "",
		catchupPackage, "TestReceiverWithAnArchiveDefersAChunkThatNoPeerHas", "no peer can supply")
	register("lost-chunk-not-skipped", "replication/catchup/run.go", "r.unservedVersion != 0", "false",
		catchupPackage, "TestNewReplicaWithoutAnArchiveSkipsTheChunksThatNoPeerHas", "no peer can supply")
	register("chunk-of-silent-peer-skipped", "replication/catchup/lost_chunks.go", "err := checkPeersAnswer(ctx, r.Peers); err != nil {\n\t\treturn err", "checkPeersAnswer(ctx, r.Peers) != nil {\nr.Peers = r.Peers[:1]",
		catchupPackage, "TestChunkIsNotSkippedWhileASilentPeerIsAwaited", "the silent peer may have the chunk")
	register("damaged-chunk-skipped", "replication/catchup/file_holders.go", "damaged = append(damaged, peer)", "addAbsence(version, holding.ChunkEndVersion); hasMissingFile = true",
		catchupPackage, "TestNewReplicaSkipsNoDamagedChunk", "the damaged file has intact records")
	const replacedTest = "TestCopyGivesUpNothingOfTheReplacedMember"
	register("closed-replaced-member-counts-as-empty", "replication/catchup/file_holders.go", "errPeerUnavailable) && !s.isReplaced(peer)", "errPeerUnavailable)",
		catchupPackage, replacedTest, "closed replaced member")
	register("lagging-replaced-member-counts-as-empty", "replication/catchup/file_holders.go", "< version && !s.isReplaced(peer)", "< version",
		catchupPackage, replacedTest, "lagging replaced member")
	register("any-damaged-file-is-copied", "replication/catchup/file_holders.go", "damaged = replaced", "_ = replaced",
		catchupPackage, replacedTest, "two damaged files")
	register("closed-holder-blocks-undamaged-file", "replication/catchup/file_holders.go", "case len(verified) > 0:", "case closedHolderErr != nil: return fileHolders{}, closedHolderErr; case len(verified) > 0:",
		catchupPackage, "TestTwoCopiesThatEndBeforeALostChunkDoNotWaitForEachOther", "the copies wait for each other")
	register("closed-holder-counts-as-empty", "replication/catchup/file_holders.go", "client.queryAbsence(ctx, version); err == nil {", "client.queryAbsence(ctx, version); true {",
		catchupPackage, "TestOnlyAnUndamagedFileIsCopiedBesideAClosedHolder", "may have a better file")
	register("gap-discards-own-records", "replication/catchup/lost_chunks.go", "!r.chunks.IsOpenChunkEmpty() &&", "false &&",
		catchupPackage, "TestCopyOfAVoterDoesNotSkipItsOwnLastRecords", "is quarantined")
	register("quarantined-chunk-needs-no-root", "storage/chunkstore/gap.go", " && builder.GetNextHeader().Tree.GetRootHash() == expected.Root", "",
		"./internal/storage/chunkstore", "TestOpenChunkAfterALostOneIsResumedOnlyWithTheFlushedRoot", "another root")
	register("unprovable-copy-is-not-compared", "storage/chunkstore/repair.go", "return name, s.compareProvablePrefix(builder)", "return name, nil",
		"./internal/storage/chunkstore", "TestCopyBeforeALostChunkMustHaveTheProvableRecords", "replaces readable records")
	register("chunk-skipped-without-every-statement", "replication/catchup/file_holders.go", "absenceCount+len(damaged) < len(s.Peers)", "absenceCount == 0",
		catchupPackage, "TestOnlyVersionsThatEveryPeerReportsAbsentAreSkipped", "a copy may exist")
	register("well-formed-file-discarded", "replication/catchup/copy_check.go", "(m.Verified, m.WellFormed, m.Unreadable)", "(m.Verified, m.Unreadable)",
		catchupPackage, "TestRemovalKeepsAFileThatALostChunkAuthenticates", "only the leaving member has an undamaged file")
	register("last-file-unreadable-counts-as-absent", "storage/chunkstore/holding.go", "!isInvalid(err)", "false",
		catchupPackage, "TestErrorIsNoProofThatAMemberLacksAChunk", "may be intact")
	register("last-file-holder-unavailable", "replication/catchup/copy_check.go", "m.err != nil && version >= m.FirstVersion || ", "",
		catchupPackage, "TestErrorIsNoProofThatAMemberLacksAChunk", "counts as an empty disk")
	register("last-file-ignored-by-rebuild", "replication/catchup/copy_check.go", "(m.Verified, m.WellFormed, m.Unreadable)", "(m.Verified, m.Unreadable)",
		catchupPackage, "TestRebuildCountsTheFilesThatALostChunkAuthenticates", "only one member has")
	register("repair-source-unchecked-history", "storage/chunkstore/repair.go", "case openSuccessor != nil:", "case false:",
		catchupPackage, "TestRepairInstallsOnlyAuthenticatedChunksFromTheArchive", "another history is installed")
	register("repair-source-unreadable-inode", "storage/chunkstore/repair.go", "err != nil && !errors.Is(err, fs.ErrNotExist)", "err != nil && false",
		catchupPackage, "TestRepairFromTheArchiveWaitsForAnUnreadableInode", "would close the replica")
	register("flushed-checkpoint-needs-its-chunk", "replication/replica/storage.go", "CheckpointNote, hasDurableRoot)", "CheckpointNote, false)",
		"./internal/replication/replica", "TestReplicaOpensWithADamagedChunkAtItsFlushedCheckpoint", "prevents the start")
	register("flushed-checkpoint-rule-for-new-ones", "replication/replica/apply.go", "isFlushed && isSealedChunkDamage(err)", "isSealedChunkDamage(err)",
		"./internal/replication/replica", "TestReplicaOpensWithADamagedChunkAtItsFlushedCheckpoint", "without a comparison")
	register("flushed-checkpoint-is-not-compared", "replication/replica/apply.go", "isFlushed && isSealedChunkDamage(err)", "isFlushed",
		"./internal/replication/replica", "TestReplicaComparesItsFlushedCheckpointWithAnIntactChunk", "a wrong checkpoint root")
	register("repair-source-refuses-pruned-chunk", "replication/catchup/source.go", "first < s.chunks.GetFirstLocalVersion()", "false",
		catchupPackage, "TestRepairUsesAnySourceThatHasTheChunk", "a peer serves a pruned chunk")
	register("repair-source-order-ignored", "replication/catchup/chunk_sources.go", "holding.FirstVersion > first", "false",
		catchupPackage, "TestRepairUsesAnySourceThatHasTheChunk", "although a peer has the file")
	register("repair-source-omits-archive", "replication/catchup/chunk_sources.go", "[]ChunkSource{s.Archive}", "[]ChunkSource{}",
		catchupPackage, "TestRepairUsesAnySourceThatHasTheChunk", "the only voter reads its archive")
	register("repair-source-digest-ignored", "storage/archiver/repair_source.go", "s.actual.GetDigest(), s.expected", "s.expected, s.expected",
		"./internal/storage/archiver", "TestArchiverSuppliesOnlyAttestedChunksForARepair", "differs from the attestation")
	register("deferred-gap-not-skipped", "storage/chunkstore/holding.go", "getMissingVersion(err) == name.FirstVersion", "false",
		catchupPackage, "TestDeferredCopySkipsTheChunksThatNoPeerHas", "no peer can supply")
	register("deferred-gap-for-damaged-file", "storage/chunkstore/holding.go", "getMissingVersion(err) == name.FirstVersion", "true",
		catchupPackage, "TestDeferredCopyTakesADamagedFileAsItIs", "a damaged file became a gap")
	register("deferred-gap-despite-silent-peer", "replication/catchup/file_holders.go", "case queryErr != nil:", "case queryErr != nil: absenceCount++; case false:",
		catchupPackage, "TestDeferredCopySkipsNoChunkThatAPeerMayHave", "the silent peer may have the chunk")
	register("loss-not-accepted", "replication/catchup/copy_check.go", " || last > s.AcceptedLossVersion", "",
		catchupPackage, "TestAcceptedLossRequiresTheArchivedCopyOfEveryHeldChunk", "too few copies")
	register("peers-not-asked", "server/copies/chunk_reader.go", "{r.archiveReader, r.peers}", "{r.archiveReader}",
		"./internal/server/copies", "TestDeferredChunkIsReadFromAnySourceThatHasIt", "the archive fails to")
}
