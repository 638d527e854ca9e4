package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	const archive, catchup, processes = "./internal/storage/archiver", "./internal/replication/catchup", "./tests"
	register := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) {
		registerMutations(mutation{name: "last-copy/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure})
	}
	register("skip-without-reading-the-archive", processes, "TestSlowRebuildKeepsTheChunkThatTheArchiveHasLost", "has skipped the damaged chunk",
		replaceText("storage/archiver/deferred.go", "next <= versions.Last;", "false;"),
		replaceText("storage/archiver/deferred.go", "if !isTrusted {", "if !isTrusted && false {"))
	register("skip-what-a-peer-holds", processes, "TestRebuildsKeepTheChunkThatTheArchiveHasLost/wipes", "has skipped the damaged chunk",
		replaceText("server/copies/deferred.go", "= survey.GetFirstHeldVersion()", "= survey.GetFirstHeldVersion() + last"))
	register("ready-without-copies", processes, "TestRebuiltNodeIsNotReadyWhileAnOldChunkHasTooFewCopies", "the next wipe would lose a chunk",
		replaceText("server/copies/deferred.go", "!g.hasConfirmedCopies.Load()", "false"))
	register("remove-without-verification", processes, "TestRemovalVerifiesTheRemainingCopies", "the last intact copy was removed",
		replaceText("server/node/member_backend.go", "change.Kind != membership.RemoveMember {", "true {"))
	register("remove-before-the-replacement-has-copied", "./internal/replication/membership", "TestRunningNodeStaysUntilItsReplacementHasTheOldChunks", "a holder is removed",
		replaceText("replication/membership/change.go", "!slices.Contains(lostIDs, node.ReplacedID)", "false"))
	register("remove-a-node-that-is-silent-towards-the-leader", "./internal/testkit/simulation", "TestLeaderKeepsAReplacedNodeUntilItIsLost", "a running holder is removed",
		replaceText("replication/replica/member_changes.go", " && r.options.IsMemberLost(node.ID, r.now)", ""))
	register("remove-a-silent-holder", catchup, "TestSilentMemberRequiresOtherCopiesOfExactlyItsDeclaredRange", "versions that the removal reads from the archive",
		replaceText("replication/catchup/copy_check.go", "FirstVersion: member.GetFirstVersion()}", "FirstVersion: math.MaxUint64}"))
	register("copy-before-declaring", catchup, "TestReceiverDeclaresItsFirstVersionBeforeItCopies", "the copy precedes its declaration",
		replaceText("replication/catchup/ledger.go", "&& !s.hasDeclared", "&& s.hasDeclared"))
	register("copy-old-chunks-before-declaring", processes, "TestNewMemberDeclaresTheOldChunksThatItCopies", "the declaration omits its files",
		replaceText("server/copies/deferred.go", ", !copier.declareNextChunk(ctx):", ":"),
		replaceText("server/copies/service.go", ", g.maintainDeclaration}", "}"))
	register("silent-member-holds-everything", processes, "TestArchiveReadsBesideADeadVoterDoNotGrowWithTheLedger/9000", "bytes read from the archive",
		replaceText("server/copies/removal.go", "first := g.getFirstPossibleVersion(g.current.GetStatus(), id)", "first := ledger.Version(1)"))
	register("remove-a-learner-unchecked", processes, "TestRemovalOfAStoppedLearnerKeepsItsLastCopy", "the holder of the last copy is removed",
		replaceText("server/copies/removal.go", "!isMember || slices.Equal", "!isMember || !members.IsVoter(removedID) || slices.Equal"))
	register("declaration-omits-detached-files", "./internal/server/copies", "TestDeclarationCoversDetachedFiles", "first held version",
		replaceText("server/copies/declarations.go", "first = min(first, detached.First)", "_ = detached"))
	register("forget-an-uncommitted-declaration", "./internal/server/copies", "TestVoterThatCopiesWithoutALeaderKeepsItsDeclarationPending", "pending version",
		replaceText("server/copies/declarations.go", "s.pendingDeclaration.lowerVersion(first)", ""))
	register("clear-an-unconfirmed-declaration", "./internal/server/copies", "TestPendingDeclarationStaysUntilAPeerConfirmsIt", "requested declarations",
		replaceText("server/copies/declarations.go", "&& request(ledger.Version(first)) {", "&& (request(ledger.Version(first)) || true) {"))
	register("reuse-the-read-of-an-exchanged-object", archive, "TestEarlierReadCountsOnlyForAnUnchangedObject", "an exchanged object counts as verified",
		replaceText("storage/archive/chunk_layout.go", ", Revision: object.Revision}", "}"))
	register("declarations-survive-a-restore", "./internal/server/copies", "TestDeclarationsFromBeforeARestoreAreIgnored", "declaration of another disk",
		replaceText("server/copies/declarations.go", "held = nil", "_ = held"))
	register("upgrade-beside-an-undeclared-learner", "./internal/replication/membership", "TestUpgradeWaitsForLearnersThatCouldNotDeclare", "counts as empty",
		replaceText("replication/membership/upgrade.go", "node.IsLearner &&", "false &&"))
	register("disk-lost-applies-to-a-cut-off-member", processes, "TestLostDiskOfAConnectedMemberIsNotBelieved", "the holder of the last copy is removed",
		replaceText("server/peerset/queries.go", "if <-answers {", "if <-answers && false {"))
	register("replace-an-unreachable-holder", processes, "TestUnreachableHolderStaysUntilItReconnectsOrItsDiskIsLost/reconnects", "the holder of the last copy is removed",
		replaceText("server/copies/removal.go", "isLost: g.isLost}); err == nil {", "isLost: g.isLost}); err == nil || true {"))
	register("removal-waits-for-copying-voters", "./internal/testkit/simulation", "TestDownVoterIsRemovedWhileOtherVotersCopyOldChunks", "the removal waits for the copies",
		replaceText("replication/replica/member_changes.go", "hasCheckEnded && request.IsRemoval", "false && request.IsRemoval"))
	register("obsolete-archive-read-continues", catchup, "TestArchiveReadEndsWhenTheSilentMemberIsRemovedOrAnswers/removed", "result of the archive read",
		replaceText("replication/catchup/copy_check.go", "m.GetFirstVersion() != m.FirstVersion || ", ""))
	register("ignore-a-detached-chunk-of-a-peer", catchup, "TestRebuildRequiresOtherCopiesOfAPeersDetachedChunks", "versions read from the archive",
		replaceText("replication/catchup/copy_check.go", "return s.CheckPeerDetachedChunks(ctx, last)", "return nil"))
	register("check-only-the-last-replaced-node", "./internal/replication/membership", "TestReplacedIDsIncludeThoseOfAnUnfinishedReplacement", "removed without a check",
		replaceText("replication/membership/change.go", "!slices.Contains(replacedIDs, node.ReplacedID)", "len(replacedIDs) == 0"))
	register("count-an-unread-chunk", catchup, "TestOnlyAuthenticatedBytesCountAsACopy/altered", "too few copies",
		replaceText("storage/chunkstore/holding.go", "isKnown && time.Since(stamp.startedAt) < maxReadAge && stamp.fileStamp == s.readFileStamp(name)", "isKnown || stamp.sizeBytes < 0"))
	register("prune-by-losing-a-marker", catchup, "TestLossOfTheIncompleteMarkerPrunesNothing", "count as pruned",
		replaceText("storage/chunkstore/deferred.go", "s.writeStart(start, true)", "s.writeStart(start, false)"))
	register("take-a-slow-link-for-a-stall", catchup, "TestSlowResponseIsNoStall", "peer sent nothing",
		replaceText("replication/catchup/http_client.go", "buffer[:min(len(buffer), maxTimedReadBytes)]", "buffer"))
	register("transfer-records-for-their-hashes", catchup, "TestDeferredReadTransfersOnlyTheRecordsOfItsOwnChunk", "frames of other chunks",
		replaceText("storage/chunkstore/leaf_hashes.go", "if hashes == nil {", "if true {"))
	register("ask-a-stalled-peer-again", catchup, "TestFailedRequestForLeafHashesRotatesThePeers", "rotation after",
		replaceText("replication/catchup/deferred.go", "p.firstIndex.CompareAndSwap(index, index+1)", ""))
	register("read-the-archive-in-the-first-pass", catchup, "TestPeersSupplyTheEndOfAMissingRangeWithoutAnArchive", "reads the archive",
		replaceText("replication/catchup/chunk_sources.go", "s.OmitsArchive || ", ""))
	register("repair-a-range-only-from-its-start", catchup, "TestPeersSupplyTheEndOfAMissingRangeWithoutAnArchive", "are not copied",
		replaceText("storage/chunkstore/repair.go", "listedName, err := s.findReplaceableRange(first)", "listedName, err := s.findSealedChunk(first)"))
	register("queue-a-report-behind-the-archive", "./internal/server/onlinerepair", "TestDamageReportCancelsARepairFromTheArchive", "waits for the archive",
		replaceText("server/onlinerepair/chunks.go", "\t\t\t\tcancel()\n", ""))
	register("prune-without-a-read", archive, "TestEachMemberReadsAChunkBeforeItPrunesIt", "the last intact copy is pruned",
		replaceText("storage/archiver/pruner.go", "p.archive.VerifyChunk(objectstore.WithDurableReads(ctx), own, p.throttle)", "nil"))
	register("prune-an-unsynced-name", archive, "TestChunkIsPrunedOnlyAfterADurableRead", "may not be synced",
		replaceText("storage/archiver/pruner.go", "archive.VerifyChunk(objectstore.WithDurableReads(ctx),", "archive.VerifyChunk(ctx,"))
	register("prune-despite-a-report", archive, "TestAlarmForAPrunedChunkStopsEveryPruner", "prunes although node 3 has an alarm",
		replaceText("storage/archiver/pruner.go", "p.checkDamageReports(ctx)", "nil"))
	register("forget-an-alarm", archive, "TestAlarmForAPrunedChunkOutlastsARestart", "the restart has cleared the alarm",
		replaceText("storage/archiver/progress.go", "version >= a.getFirstRequiredVersion()", "false"))
	register("forget-a-snapshot-alarm", archive, "TestAlarmForASnapshotFileOutlastsARestartAsAnotherRank", `does not contain "snapshot"`,
		replaceText("storage/archiver/scrubber.go", " && !s.getProgress().HasDamagedSnapshot", ""))
	register("overlook-a-gap", archive, "TestOutdatedLocationIsFilledAndNotExtended/by_another_node", "after a gap count as restorable",
		replaceText("storage/archiver/location_check.go", "} else if hasLostEnd {", "} else if hasLostEnd && false {"))
	register("extend-across-a-gap", archive, "TestOutdatedLocationIsFilledAndNotExtended/by_this_node", "after a gap count as restorable",
		replaceText("storage/archiver/location_check.go", "} else if hasLostEnd {", "} else if hasLostEnd && false {"),
		replaceText("storage/archiver/location_check.go", "end.sealedVersion < known.ArchivedVersion", "false"),
		replaceText("storage/archiver/uploader.go", "max(u.getSealedVersion(), u.Chunks", "max(u.getSealedVersion(), u.getProgress().ArchivedVersion, u.Chunks"))
	register("pass-over-a-truncated-chunk", archive, "TestTruncatedLastChunkRaisesAnAlarm", "the truncated chunk is passed over",
		replaceText("storage/archive/history.go", "c.DamagedChunks[last.Name] = err", ""))
	register("count-a-deleted-increment", archive, "TestIncrementThatIsStoredDamagedIsNotRestorable/small", "counts as restorable",
		replaceText("storage/archiver/increment_writer.go", "max(stored.FirstVersion-1, w.getSealedVersion())", "stored.LastVersion"))
	register("no-read-back", archive, "TestIncrementThatIsStoredDamagedIsNotRestorable/large", "counts as restorable",
		replaceText("storage/archiver/increment_writer.go", "objectstore.ErrExists) || err == nil {", "objectstore.ErrExists) || err == nil && digest.SizeBytes <= 4<<20 {"))
	register("excuse-a-format-version", archive, "TestSnapshotWithAnAlteredFormatVersionIsReplaced", "unsupported format",
		replaceText("storage/archive/archive.go", " && !a.IsOwn", ""))
	register("honor-an-abandoned-claim", archive, "TestClaimOfADisconnectedUploaderDelaysOnlyOneTurn", "holds back the snapshot",
		replaceText("storage/archiver/snapshotter.go", "isClaimed || isLive,", "true,"))
	register("no-takeover-by-later-members", archive, "TestAnyMemberTakesOverFromUploadersThatAreBehind", "rank 2 waits for a stall",
		replaceText("storage/archiver/backlog.go", "b.lag > b.getDuration(min(", "rank == 1 && b.lag > b.getDuration(min("))
	register("no-attested-tree", archive, "TestChunksBeforeALostOneAreReadOnAMajorityOfAttestations", "an intact chunk is unreadable",
		replaceText("storage/chunkstore/authenticate.go", "s.findAttestedTree(size, mergeSize); found", "s.findAttestedTree(size, mergeSize); found && false"))
	register("deferral-removes-the-pruned-roots", "./internal/storage/chunkstore", "TestPrunedRootsAreRemovedOnlyFromANewLedger", "the deferral removes",
		replaceText("storage/chunkstore/recovery.go", " && s.GetFirstLocalVersion() == s.genesis.GetFirstAvailableVersion()", ""))
	register("list-a-detached-open-chunk-by-its-name", "./internal/storage/chunkstore", "TestDetachedOpenChunkIsListedThroughItsLastRecord", "versions of the detached open chunk",
		replaceText("storage/chunkstore/holding.go", "Last: extent.lastVersion}", "Last: max(name.FirstVersion, name.LastVersion)}"))
	register("omit-records-after-damage-in-a-detached-chunk", "./internal/storage/chunkstore", "TestRecordsAfterDamageInADetachedOpenChunkAreListed", "versions after the damage",
		replaceText("storage/chunkstore/detached.go", "remainingBytes / minFrameBytes", "0 * remainingBytes"))
	register("omit-a-quarantined-open-chunk", "./internal/storage/chunkstore", "TestRecordsOfAQuarantinedOpenChunkAreListedAfterADeferral", "versions of the quarantined file",
		replaceText("storage/chunkstore/deferred.go", "s.detachDamagedFiles(start.GetFirstVersion())", "s.detachDamagedFiles(0)"))
	register("omit-a-file-quarantined-by-an-earlier-release", "./internal/storage/chunkstore", "TestFileQuarantinedByAnEarlierReleaseIsListedIfItPrecedesTheLocalChunks", "versions of the old quarantined file",
		replaceText("storage/chunkstore/detached_damaged.go", "s.genesis.GetFirstAvailableVersion(), s.GetFirstLocalVersion())", "0, 0)"))
	register("release-damaged-file-on-an-attestation", "./internal/storage/archiver", "TestDetachedDamagedFileIsKeptIfItsArchivedChunkHasAnotherHistory", "remain beside another history",
		replaceText("storage/archiver/pruner.go", "_, err := reader.verifyArchivedChunk(ctx, file.FirstVersion, func(ledger.ChunkName) {}); err == nil",
			"attestation, err := reader.archive.NewReader(ctx, p.getVerifier).GetAttestation(file.FirstVersion); err == nil && p.archive.VerifyChunk(ctx, attestation, p.throttle) == nil"))
	register("prune-on-an-own-attestation-alone", "./internal/storage/archiver", "TestChunkIsNotPrunedOnAnOwnAttestationOfOtherContent", "beside other attested content",
		replaceText("storage/archiver/pruner.go", "archive.GetAttestedDigest(local) != archive.GetAttestedDigest(own)", "false"))
	register("prune-an-unreadable-chunk-on-an-attestation", "./internal/storage/archiver", "TestDamagedChunkIsPrunedOnlyIfItsArchivedCopyIsAuthentic", "retention of the damaged chunk",
		replaceText("storage/archiver/pruner.go", "reader.authenticateChunk(objectstore.WithDurableReads(ctx), own)", "reader.archive.VerifyChunk(ctx, own, p.throttle)"))
	register("truncate-possibly-detached-range", catchup, "TestRebuildRequiresOtherCopiesOfPossiblyDetachedVersions", "end of the possibly detached range",
		replaceText("replication/catchup/copy_check.go", "(member.PossiblyDetached, last)", "(member.PossiblyDetached, s.AcceptedLossVersion+1)"))
	register("skip-possibly-detached-chunk", catchup, "TestOnlyVersionsThatEveryPeerReportsAbsentAreSkipped", "a copy may exist: possibly detached",
		replaceText("replication/catchup/file_holders.go", "holding.Detached, holding.PossiblyDetached)", "holding.Detached)"))
	register("ignore-possibly-detached-versions", catchup, "TestRebuildRequiresOtherCopiesOfPossiblyDetachedVersions", "versions read from the archive",
		replaceText("replication/catchup/copy_check.go", "(member.PossiblyDetached, last)", "(nil, last)"))
	register("require-later-chunks-for-a-damaged-file", catchup, "TestDamagedDetachedFileRequiresOnlyItsOwnArchivedChunk", "refusal of check",
		replaceText("replication/catchup/copy_check.go", "index >= len(detached)", "index < 0"))
	ignorePrunedRoots := replaceText("storage/chunkstore/pruned_roots.go", "bytes.Contains(roots, root[:])", "bytes.Contains(roots, nil)")
	register("trust-an-unknown-root", archive, "TestAttestationsOfAnotherHistoryBeforeALostChunkAuthenticateNothing", "another history is returned", ignorePrunedRoots)
	register("trust-a-combined-location", archive, "TestAttestationsOfACombinedLocationAuthenticateNothing", "another history is returned",
		replaceText("storage/chunkstore/attested.go", " || s.hasWellFormedArchivedChunk(mergeSize)", ""), ignorePrunedRoots)
	register("trust-an-exchanged-location", archive, "TestAttestationsOfAnExchangedLocationAuthenticateNothing", "another history is returned",
		replaceText("storage/archiver/archiver.go", " && a.hasLocalRoot(ctx, replica)", ""), ignorePrunedRoots)
	register("trust-one-attestation", archive, "TestChunksBeforeALostOneAreReadOnAMajorityOfAttestations", "one member's word",
		replaceText("storage/archive/attested_chunk.go", "voterCount >= cluster.GetMajority(len(members.GetVoterIDs()))", "voterCount >= cluster.GetMajority(1)"))
	register("stale-manifest-reports-a-loss", "./internal/storage/deletionindex", "TestManifestThatStartsAfterAvailableRecordsReportsNoLoss", "reported as lost",
		replaceText("storage/deletionindex/index.go", "available < current.FirstVersion", "false"))
	register("replay-shares-the-local-reader", "./internal/server/watch", "TestHungArchiveDelaysNoWatcherOfLocalRecords", "waits for the archive",
		replaceText("server/watch/readers.go", "w.position.Version+1 < g.firstLocalVersion:", "false:"))
	register("time-search-ends-at-damage", "./internal/server/history", "TestTimeSearchNeedsOnlyTheRecordsOnBothSidesOfTheTime", "is intact",
		replaceText("server/history/time_search.go", "if errors.Is(err, chunkstore.", "if false && errors.Is(err, chunkstore."))
	register("time-search-guesses-in-a-lost-chunk", "./internal/server/history", "TestTimeSearchNeedsOnlyTheRecordsOnBothSidesOfTheTime", "is a guess",
		replaceText("server/history/time_search.go", "return ledger.TransactionID{}, damageErr", "return found.ID, errors.Unwrap(errors.Join(damageErr))"))
	register("keep-a-withdrawn-loss", "./internal/storage/deletionindex", "TestIndexIsRebuiltOnceAnAcceptedLossIsWithdrawn", "stay unindexed",
		replaceText("storage/deletionindex/maintainer.go", "current.FirstVersion != m.getFirstAvailableVersion()", "current.FirstVersion < m.getFirstAvailableVersion()"))
	register("reuse-before-the-unlink-is-synced", "./internal/base/trash", "TestFileIsReusedOnlyAfterTheRemovalOfEachLinkIsDurable", "can bring back the other link",
		replaceText("base/trash/directories.go", "f.syncTree(filepath.Dir(f.directory), syncs)", "f.syncTree(f.directory, syncs)"))
	register("no-alarm-for-missing-chunks", processes, "TestNodeThatLacksOldChunksSaysSo", "raise no alarm",
		replaceText("server/node/alarms.go", "len(damaged) > 0", "len(damaged) < 0"))
}
