package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a restore or a recovery drop what its source holds.
func init() {
	register := func(name, file, oldText, newText, packagePath, test, expectedFailure string) {
		registerMutations(mutation{
			name: "restore-source/" + name, edits: []overlay.Replacement{replaceText(file, oldText, newText)},
			packagePath: packagePath, test: test, expectedFailure: expectedFailure,
		})
	}
	const restorePackage, recoveryPackage = "./internal/admin/restore", "./internal/admin/recovery"
	register("ends-before-genesis", "admin/restore/restore_records.go", "genesis.GetContinuedGenesis() == nil || signedVersion", "true || signedVersion",
		"./tests", "TestRestoreRefusesASourceThatEndsBeforeItsGenesis", "Not equal")
	register("constant-first-term", "admin/restore/target.go", "ledger.DrawFirstTerm(p.HighestTerm)", "p.HighestTerm + 1<<30",
		recoveryPackage, "TestRestoresOfOneSourceIssueDifferentTerms", "share terms")
	register("foreign-term-unknown", "storage/store/read.go", " || id.Term > s.options.Genesis.GetTermLimit(applied.Log.Term)", "",
		"./internal/testkit/simulation", "TestIDOfAnotherLedgerIsInvalidAtOnce", "Not equal")
	register("head-not-confirmed", "storage/objectstore/s3.go", "if !errors.Is(err, ErrNotFound) {\n\t\treturn sizeBytes, err", "if true {\n\t\treturn sizeBytes, err",
		"./internal/storage/objectstore", "TestS3MissingBucketIsNoMissingObject", "Not equal")
	const unsignedTest = "TestRecoverNeedsConsentForUnsignedRecordsOfALocation"
	register("location-is-trusted", "admin/recovery/recover.go", "IsUntrusted = true", "IsUntrusted = false",
		recoveryPackage, unsignedTest, "An error is expected")
	register("unsigned-tail-is-merged", "admin/recovery/recover.go", "if r.omitsUnconfirmed {", "if false {",
		recoveryPackage, unsignedTest, "Not equal")
	register("previous-voters-ignored", "admin/recovery/recover_conflicts.go", "GetSigningMembership(r.getAuthenticatedVersion())", "GetMembership()",
		recoveryPackage, "TestRecoverCountsThePreviousVotersUntilAChangeIsSettled", "the previous voter is missing")
	register("log-end-not-checked", "admin/recovery/recover_conflicts.go", "survivor.hasUnknownLogEnd ||", "false ||",
		recoveryPackage, "TestRecoverReadsALogBeyondItsDamage", "An error is expected")
	const lostEndTest = "TestLaggingLogDoesNotReplaceALostLogEnd"
	register("lagging-log-replaces-lost-end", "admin/recovery/recover_conflicts.go", "len(missingIDs) < cluster", "len(r.candidates) > 1 || len(missingIDs) < cluster",
		recoveryPackage, lostEndTest, "An error is expected")
	register("dropped-tail-ignored", "admin/recovery/survivor_log.go", "metadata.WriterID == rejoin.DroppedTailWriterID", "false",
		recoveryPackage, lostEndTest, "An error is expected")
	register("zeroed-padding-hides-log-end", "storage/wal/salvage.go", "!s.stored.predatesEndMarkers", "false",
		recoveryPackage, "TestLogThatIsZeroedFromAnySectorNeedsAcceptLoss", "expected a refusal")
	register("empty-log-accepted", "admin/recovery/survivor_log.go", "|| isEmpty ||", "|| isEmpty && false ||",
		recoveryPackage, "TestMissingLogNeedsAcceptLossWithoutALedger", "An error is expected")
	register("overwritten-entry-kept", "storage/wal/salvage.go", "for ; followsGap && count > 0;", "for ; false && count > 0;",
		"./internal/storage/wal", "TestSalvageKeepsTheEntriesAfterDamage", "does not contain")
	register("log-access-error-ignored", "storage/wal/salvage.go", "s.AccessError = err", "_ = err",
		"./internal/storage/wal", "TestSalvageReportsAccessErrorsSeparatelyFromDamage", "AccessError after")
	register("survivor-read-not-repeated", "admin/recovery/survivor_log.go", "ledgercopy.RetryingFileSystem{FS: fileSystem}", "fileSystem",
		recoveryPackage, "TestOnlyAPersistentReadErrorIsDamageOfALog", "damage after EIO")
	register("detached-chunks-not-replayed", "admin/recovery/recover.go", "survivor.detachedChunks...", "survivor.detachedChunks[:0]...",
		recoveryPackage, "TestRecoverReadsDetachedChunks", "the replay lacks")
	register("detached-chunks-not-copied", "admin/recovery/recover.go", ", getDetachedDirectory(survivor))", ")",
		recoveryPackage, "TestRecoverReadsDetachedChunks", "the new ledger lacks")
	register("unmounted-archive-is-new", "admin/recovery/recover.go", "if isUsed {", "if isUsed && false {",
		recoveryPackage, "TestRecoverRequiresTheArchiveThatASurvivorUsed", "refusal of the archive")
	register("outdated-copy-is-the-archive", "admin/recovery/recover.go", "if !r.hasSurvivorUsed(location) {", "if !r.hasSurvivorUsed(location) && false {",
		recoveryPackage, "TestRecoverRequiresTheArchiveThatASurvivorUsed", "refusal of the archive")
	register("quarantine-ignored", "admin/recovery/recover.go", "survivor.quarantinedChunks...", "",
		recoveryPackage, "TestRecoverReadsQuarantinedRecords", "quarantined records are dropped")
	register("foreign-quarantine-counts", "admin/recovery/survivor_quarantine.go", "errors.Is(err, ledger.ErrForeignLedger)", "errors.Is(err, io.EOF)",
		recoveryPackage, "TestUnrelatedQuarantinedFileDoesNotPreventARecovery", "prevents the recovery")
	register("other-endpoint-is-the-archive", "storage/archiver/progress.go", "stored.Endpoint == location.ResolveEndpoint()", "true",
		recoveryPackage, "TestRecoverComparesTheEndpointOfAnArchive", "use of the location")
	register("changed-endpoint-keeps-the-listing", "storage/archiver/progress.go", "= a.options.Endpoint, false, 0", "= a.options.Endpoint, a.progress.IsWhole, 0",
		"./internal/storage/archiver", "TestChangedEndpointRequiresANewListing", "progress after the endpoint changed")
	register("quarantine-precedes-log", "storage/ledgercopy/chunk_copies.go", " || cursor.IsQuarantined", "",
		recoveryPackage, "TestQuarantinedRecordNeverReplacesALoggedOne", "the altered record is used")
	register("moved-archive-is-new", "admin/recovery/recover.go", "isArchive || err != nil {", "isArchive || err == nil {",
		recoveryPackage, "TestRecoverRequiresTheArchiveThatASurvivorUsed", "refusal of the archive")
	register("archive-outage-is-absence", "admin/recovery/recover.go", "r.parent.IsArchiveAbsent", "errors.Is(err, os.ErrNotExist)",
		recoveryPackage, "TestRecoverTakesNoOutageForANewArchive", "outage of the archive")
	register("dangling-link-lists-nothing", "storage/objectstore/directory.go", " && hasReachableAncestor(filepath.Join(b.path, name))", "",
		recoveryPackage, "TestRecoverTakesNoOutageForANewArchive", "outage of the archive")
	register("higher-term-wins", "admin/recovery/recover_conflicts.go", "return r.checkConflictsDecided()", "return nil",
		recoveryPackage, "TestRecoverNeverChoosesBetweenConflictingLogs", "logs conflict")
	register("uncommitted-log-hides-damage", "admin/recovery/recover_locations.go", "min(kept, max(r.getAuthenticatedVersion(), r.result.CommittedID.Version))", "kept",
		recoveryPackage, "TestUncommittedLogNeverHidesDamageOfALocation", "should have 1 item")
	register("location-hides-conflicting-location", "admin/recovery/recover_locations.go", " && !overlap.isConflicting", "",
		recoveryPackage, "TestSecondLocationNeverHidesDamageOfAConflictingLocation", "An error is expected")
	register("checkpoint-record-replaces-log", "admin/recovery/recover_unsigned.go", "case isConflicting:", "case isConflicting && false:",
		recoveryPackage, "TestUnsignedRecordReplacesALogOnlyWithIncludeUnsigned", "neither a signature")
	register("included-records-decide-nothing", "admin/recovery/recover_conflicts.go", "max(r.signedVersion, r.includedVersion)", "r.signedVersion",
		recoveryPackage, "TestUnsignedRecordReplacesALogOnlyWithIncludeUnsigned", "logs conflict")
	register("replaced-log-fills-damage", "admin/recovery/recover.go", "r.maxLoggedVersion = committedVersion", "",
		recoveryPackage, "TestRecoverEndsAtDamageIfACheckpointContradictsTheUncommittedLog", "not authentic")
	register("history-dropped", "admin/restore/target.go", "isLost && !t.AcceptMissingHistory", "isLost && false",
		"./tests", "TestRestoredLedgerReportsTheHistoryThatItLacks", "Not equal")
	register("history-not-extended", "admin/restore/history_copy.go", "err != nil || isExtensible", "err != nil || isExtensible && false",
		"./tests", "TestRestoreAddsHistoryBeforeASharedArchive", "history_unavailable")
	register("kept-checkpoint-ignored", "admin/restore/kept_checkpoint.go", "if content == nil {", "if true {",
		recoveryPackage, "TestSourceMustContainTheKeptCheckpoint", "An error is expected")
	register("outage-skips-snapshot", "storage/ledgercopy/error_classes.go", "return objectstore.IsRequestFailure(err) || iofault.IsEnvironmentError(err)", "return false && iofault.IsEnvironmentError(err)",
		"./tests", "TestRestoreTakesNoOutageForDamage", "Not equal")
	register("local-failure-is-damage", "storage/ledgercopy/error_classes.go", "|| iofault.IsEnvironmentError(err)", "|| false && iofault.IsEnvironmentError(err)",
		"./tests", "TestFailedLocalWriteIsNoDamageOfTheSource", "ignores the failed write")
	register("failed-read-repeated", "storage/ledgercopy/chunk_copies.go", "if IsOutage(cursor.failure) || errors", "if false && errors",
		recoveryPackage, "TestFailedReadIsRepeatedOnlyForAFrameThatNothingElseSupplies", "was repeated")
	register("failed-log-read-ignored", "storage/ledgercopy/chunk_copies.go", "m.logFailure = cmp.Or(m.logFailure, err)", "_ = err",
		recoveryPackage, "TestFailedReadOfAnIntactLogIsNoMissingRecord", "the failed read ends the ledger")
	const archivePackage = "./internal/storage/archiver"
	register("unreadable-is-no-damage", "storage/archive/unreadable.go", "return &confirmingBucket{Bucket: bucket, unreadableBlocks: map[string][]int64{}}", "return bucket",
		recoveryPackage, "TestBackupReplacesAnUnreadableObjectAndKeepsItsFile", "stored bytes are unreadable")
	register("salvage-ends-at-unreadable", "storage/archive/encoding.go", "if isUnreadable || errors", "if errors",
		"./internal/storage/archive", "TestUnreadableBlocksCostOnlyTheirOwnBytes", "readable bytes are lost")
	register("read-outage-moves-object", "storage/archive/backup_repair.go", "probeReads(ctx, d.Bucket, d.ledgerID)", "ctx.Err()",
		recoveryPackage, "TestTransientReadErrorMovesNoObject", "an object was moved")
	register("readable-object-moved", "storage/archive/backup_repair.go", "errors.Is(cause, objectstore.ErrUnreadable)", "false",
		recoveryPackage, "TestTransientReadErrorMovesNoObject", "an object was moved")
	register("node-takes-outage-for-damage", "storage/archive/unreadable.go", `b.probeDirectory != ""`, "false",
		archivePackage, "TestNodeTakesOnlyASingleUnreadableObjectForDamage", "an outage is damage")
	register("detached-copy-unused", "storage/archiver/inspector_detached.go", "!name.IsSealed() ||", "true ||",
		archivePackage, "TestDetachedLastCopyIsArchivedOnlyIfAuthentic", "the last copy is not archived")
	const resumeTest = "TestRunningArchiveResumesAfterAnAcceptedLossAndKeepsItsIncrements"
	register("skipped-increments-deleted", "storage/archiver/increment_writer.go", "stored.FirstVersion <= w.options.AcceptedLossVersion", "false",
		archivePackage, resumeTest, "the last copy is deleted")
	register("root-needs-lost-chunk", "storage/archiver/location_check.go", "s.isAcceptedLoss(stored.Version, err)", "false",
		archivePackage, resumeTest, "needs the lost chunk")
	register("increment-needs-lost-chunk", "storage/archiver/location_check.go", "s.isAcceptedLoss(stored.LastVersion, err)", "false",
		archivePackage, resumeTest, "needs the lost chunk")
	register("shares-unknown-attester", "storage/archive/shared_attestations.go", "case err != nil || !checksChunk:\n\t\t\t\t\treturn err", "case err != nil || !checksChunk:\n\t\t\t\t\treturn nil",
		"./tests", "TestRestoreSharesNoChunkThatALaterMemberAttested", "Not equal")
	register("shares-damaged-chunk", "storage/archive/shared_attestations.go", "key.LastVersion >= firstRead", "false",
		"./tests", "TestRestoreAndRecoverShareNoDamagedChunkThatTheirSourceHasIntact", "Not equal")
	register("tail-not-loaded", "storage/ledgercopy/stored_ledger.go", "return s, s.loadNewestTail()", "return s, nil",
		restorePackage, "TestRestoreOutlastsTheBackupsThatDeleteItsTail", "archive is damaged")
	const stepTest = "TestEveryStepOfABackupWithoutHistoryLeavesTheEarlierOneRestorable"
	register("interrupted-run-is-damage", "admin/restore/restore_records.go", "return r.Version == 0 && !r.hasUnusableSnapshot", "return false && !r.hasUnusableSnapshot",
		"./tests", stepTest, "no restore after")
	register("later-handovers-count", "admin/restore/restore.go", "completed == 0 ||", "true ||", "./tests", stepTest, "no restore after")
	register("unsigned-snapshot-withdrawn", "admin/backup/snapshot_check.go", "stored.OpenStatement(c.verifier); err == nil {", "stored.OpenStatement(c.verifier); err != nil {\n\t\treturn archive.ErrDamaged\n\t} else {",
		"./tests", stepTest, "no restore after")
	const startTest = "TestLedgerWithoutHistoryIsBackedUpFromItsStartAndBetweenSnapshotPoints"
	register("no-flush-point", "server/backupsource/leases.go", "== 0 && acceptsFlushPoint", "== 0 && false", "./tests", startTest, "no signed snapshot")
	register("no-oldest-snapshot", "server/backupsource/leases.go", "selection == archive.SelectOldest", "false", "./tests", startTest, "is not less than")
	register("trust-file-limit", "server/config/config.go", "path, ledger.MaxTrustFileBytes", "path, maxFileBytes",
		"./internal/admin/backup", "TestTrustFileHoldsEveryChainThatFitsARecord", "exceeds the limit")
	register("location-upgraded-silently", "admin/backup/destination.go", "!= 0 && !c.options.UpgradeLocation", "!= 0 && false",
		"./tests", "TestUpgradeKeepsEvidenceValidInBothVerifiers", "Not equal")
	register("outdated-job-continues-location", "server/backupsource/leases.go", "plan.ClusterVersion > maxClusterVersion", "false",
		"./tests", "TestUpgradeKeepsEvidenceValidInBothVerifiers", "a backup job of the previous release")
	register("addition-retry-conflicts", "server/service/addition.go", "case isLost && mayBeReplayed:", "case false:",
		"./tests", "TestRetryOfAnAdditionWithoutItsRecordHasAnUnknownOutcome", "not_submitted")
}
