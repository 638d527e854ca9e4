package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a node trust what it reads from its own memory, files or clock.
func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) mutation {
		return mutation{name: "local-fault/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	registerMutations(
		newMutation("flush-publishes-active-writes", "./internal/storage/store", "TestFlushDoesNotPublishTheBatchThatIsBeingApplied", "Not equal",
			replaceText("storage/store/visible_state.go", "s.visible.Store(&state)", "s.publishStateLocked()")),
		newMutation("json-checksum-ignored", "./internal/server/config", "TestNoInvertedBitChangesTheKnownMembership", "Not equal",
			replaceText("base/checkedjson/checkedjson.go", "return true, ErrChecksum", "return true, nil")),
		newMutation("changed-trust-file-accepted", "./internal/storage/datadir", "TestChangedTrustFileIsRefused", "An error is expected",
			replaceText("storage/datadir/identity.go", "actual.GenesisHash != f.genesisHash:", "false:")),
		newMutation("peer-with-other-genesis-accepted", "./internal/network/transport", "TestIdentityMismatchIsRefusedAndLoggedOnBothSides", "Routes served a refused request",
			replaceText("network/transport/identity.go", "case header.Get(genesisHeader) != \"\" &&", "case false &&")),
		newMutation("block-tag-ignored", "./internal/storage/engine", "TestTagBindsABlockToItsOffsetAndTable", "Expected error with",
			replaceText("storage/engine/block_tag.go", "if err == nil && id != 0 &&", "if false &&")),
		newMutation("untagged-block-not-compared-with-index", "./internal/storage/engine", "TestMisplacedBlockOfAnEarlierReleaseIsDamage", "Expected error with",
			replaceText("storage/engine/block_tag.go", "if !bytes.Equal(rows.Key, expected) {", "if false {")),
		newMutation("table-not-bound-to-manifest", "./internal/storage/engine", "TestReplacedTableIsDamage", "Expected error with",
			replaceText("storage/engine/table.go", "!listed.matchesTablesHash()", "false")),
		newMutation("swap-hides-forged-table", "./internal/storage/engine", "TestSwappedTablesAreAManifestMismatchOnlyBesideAForgery", "forged_number=1",
			replaceText("storage/engine/swapped_tables.go", "hashTableFiles(tables, files) == l.tablesHash", "true")),
		newMutation("swap-counts-as-forgery", "./internal/storage/engine", "TestSwappedTablesAreAManifestMismatchOnlyBesideAForgery", "forged_number=0",
			replaceText("storage/engine/swapped_tables.go", "first != nil {", "false {")),
		newMutation("live-tables-not-scrubbed", "./internal/storage/store", "TestScrubVerifiesTablesThatAreInNoSnapshot", "Expected error with",
			replaceText("storage/store/verify_snapshots.go", "return s.verifyLiveTables(names, cursor, throttle, recordCursor)", "return nil")),
		newMutation("copy-ignores-contradicting-manifest", "./internal/storage/store", "TestVerificationOfCopiedFilesNeedsNoManifest", "a manifest that contradicts the state",
			replaceText("storage/store/verify_snapshots.go", "return compareManifest(manifest, point, s.options.Genesis)", "_ = manifest")),
		newMutation("copy-needs-unaltered-manifest", "./internal/storage/store", "TestVerificationOfCopiedFilesNeedsNoManifest", "one altered byte",
			replaceText("storage/snapshot/manifest.go", "alteredCount == 1", "alteredCount < 0")),
		newMutation("copy-needs-manifest", "./internal/storage/store", "TestVerificationOfCopiedFilesNeedsNoManifest", "a truncated manifest",
			replaceText("storage/store/verify_snapshots.go", "{}, s.compareReadableManifest)", "{}, s.verifyManifest)")),
		newMutation("any-digest-offset-accepted", "./internal/storage/store", "TestAcceptedDigestOffsetCoversLaterRecordsAndNoOtherMismatch", "Expected error with",
			replaceText("storage/store/digest_mismatch.go", "slices.Contains(r.options.readDigestOffsets(), mismatch.computeOffset())", "len(r.options.readDigestOffsets()) > 0")),
		newMutation("mismatched-copy-needs-no-majority", "./internal/replication/cosign", "TestCopyThatDiffersFromItsDigestNeedsAMajorityOfOwnHashes", "Expected error with",
			replaceText("replication/cosign/confirm.go", "error { return mismatch }", "error { return nil }")),
		newMutation("failed-writeback-trusted", "./internal/storage/chunkstore", "TestOpenRewritesThePagesOfAFailedWriteback", "bytes on disk",
			replaceText("storage/chunkstore/sync.go", "if count > 0 {", "if false {")),
		newMutation("sync-through-new-descriptor", "./internal/storage/chunkstore", "TestSyncReportsAWritebackErrorThatAnotherProcessHasReceived", "Expected error with",
			replaceText("storage/chunkstore/sync.go", "\t\tif err := written.chunk.flushFile(vfs.File.SyncData)", "\t\twritten.chunk.syncFile, _ = s.fs.Open(s.getChunkPath(written.chunk.getOpenName()))\n\t\tif err := written.chunk.flushFile(vfs.File.SyncData)")),
		newMutation("pause-expires-readings", "./internal/replication/ledgerclock", "TestReadingsFromBeforeAPauseDoNotBackdateTheTime", "backdated",
			replaceText("replication/ledgerclock/peer_clock.go", "min(added.receivedAt.Sub(p.newest.receivedAt), maxReadingGap)", "added.receivedAt.Sub(p.newest.receivedAt)")),
		newMutation("first-reading-trusted", "./internal/replication/ledgerclock", "TestDelayedVoteDoesNotBackdateAnAgreedTime", "backdated",
			replaceText("replication/ledgerclock/clock.go", "if peer.observedTime < peer.settledAt", "if peer == nil")),
		newMutation("peer-without-readings-agrees", "./internal/replication/ledgerclock", "TestPeerWithoutReadingsBoundsTheLocalClock", "Not equal",
			replaceText("replication/ledgerclock/clock.go", "min(max(c.wallTime, earliest), earliest+ledger.Timestamp(bounds.Width.Microseconds()))", "max(c.wallTime, earliest)")),
		newMutation("slowest-clock-of-a-majority-used", "./internal/replication/ledgerclock", "TestOneWrongClockBesideASilentVoterDoesNotMoveTheTime", "Not equal",
			replaceText("replication/ledgerclock/clock.go", "return latest, false", "return earliest, false")),
		newMutation("record-refutes-delayed-reading", "./internal/replication/ledgerclock", "TestRecordsOfTheTermDoNotRefuteADelayedClock", "Should be true",
			replaceText("replication/ledgerclock/clock.go", "min(candidates[max(index, 0)], latest)", "candidates[max(index, 0)]")),
		newMutation("corrected-clock-still-counts", "./internal/replication/ledgerclock", "TestClockErrorsThatDoNotOverlapAreNoMajority", "Not equal",
			replaceText("replication/ledgerclock/clock.go", "peerTime = min(peerTime, c.agreed.extrapolateTo(c.now))", "")),
		newMutation("irregular-snapshot-point-diverges", "./internal/storage/store", "TestCommittedRecordThatContradictsTheSnapshotIntervalIsApplied", "Received unexpected error",
			replaceText("storage/store/apply.go", "b.irregularVersion = record.ID.Version", "return ErrDiverged")),
		newMutation("comparison-timer-restarts", "./internal/server/node", "TestDailyComparisonKeepsItsTimerAcrossRestarts", "Should be true",
			replaceText("server/node/scrub_position.go", "cmp.Or(stored.ComparedAt, now)", "now")),
		newMutation("restore-omits-digest-offset", "./tests", "TestBackupAndRecoveryKeepALedgerWithAWrongRecord", "digest-offsets.json",
			replaceText("admin/backup/data_directory.go", "s.store.ExportDigestOffset(directory)", "error(nil)")),
	)
}
