package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations take an incomplete listing, an old read or a short source for proof.
func init() {
	register := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) {
		registerMutations(mutation{name: "archive-proof/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure})
	}
	const (
		objectstore, archiver = "./internal/storage/objectstore", "./internal/storage/archiver"
		comparisonTest        = "TestComparisonMatchesAModelOfTheRange"
	)
	register("delete-markers-end-a-listing", objectstore, "TestS3ListingsMatchAModelAfterDeletions/locked", "is incomplete",
		replaceText("storage/objectstore/s3_listing.go", "return l.appendHiddenObjects(ctx)", "return nil"))
	register("directory-is-read-once", objectstore, "TestCompleteListingHasAnObjectOrItsReplacement", "omits both",
		replaceText("storage/objectstore/directory_listing.go", "isComplete && entryCount", "false && isComplete && entryCount"))
	register("refused-bucket-is-relied-on", archiver, "TestBucketWithNonconformingListingsNeverHoldsTheOnlyCopy", "the node prunes",
		replaceText("storage/archiver/pruner.go", "return !p.hasRefusedBucket(), nil", "return true, nil"))
	register("restart-begins-a-wait-again", archiver, "TestWaitsForATakeoverContinueAfterARestart", "begins the waits again",
		replaceText("storage/archiver/progress.go", "wait.StartedAt != 0 &&", "false &&"))
	register("comparison-passes-a-gap", archiver, comparisonTest, "wrong verdict",
		replaceText("storage/archiveaudit/audit_attestations.go", "CheckChunksAreConsecutive(names, versions); err != nil", "CheckChunksAreConsecutive(names, versions); err != nil && false"))
	register("unattested-chunk-is-implied", archiver, comparisonTest, "wrong verdict",
		replaceText("storage/archiveaudit/audit_voters.go", "case hasUnattestedChunk:", "case hasUnattestedChunk && false:"))
	register("later-root-is-not-compared", archiver, "TestAlteredChunkOfOneVoterIsNotImplied", "An error is expected but got nil",
		replaceText("storage/archiveaudit/audit_voters.go", "From: gap.FirstVersion, To: laterVersion}", "From: laterVersion, To: laterVersion}"))
	register("export-passes-a-short-copy", archiver, "TestReadsOfARangeBeyondTheEndFail", "wrong verdict",
		replaceText("../audit/signatures.go", "if selector.needsWholeRange {", "if false {"))
	register("expired-snapshot-is-damage", archiver, "TestSnapshotThatExpiresDuringAnAuditIsNoDamage", "reported as damage",
		replaceText("storage/archiveaudit/snapshots.go", "s.checkSnapshotIsKept(stored); err != nil", "s.checkSnapshotIsKept(stored); err != nil && false"))
	register("read-of-any-age-counts", "./internal/replication/catchup", "TestOnlyAResumedCheckUsesEarlierReads", "relies on earlier reads",
		replaceText("storage/chunkstore/holding.go", "time.Since(stamp.startedAt) < maxReadAge", "true"))
	register("undeclared-learner-holds-nothing", "./internal/server/copies", "TestUndeclaredLearnerMayHoldEveryChunkBeforeClusterVersion3", "at cluster version 2",
		replaceText("server/copies/removal.go", "&& !members.IsRetired(id)", "&& false"))
	register("old-disk-is-ignored", "./internal/server/copies", "TestOldDiskMayHoldEveryChunkAfterAnAcceptedLoss", "declared 5000",
		replaceText("server/copies/removal.go", "if declared == membership.NoHeldVersion {", "if true {"))
	const sharingTest = "TestRestoreChecksOldSharedChunksOnlyIfAnotherSourceHasThem"
	register("old-shared-chunks-are-not-listed", "./tests", sharingTest, "Error Trace",
		replaceText("admin/restore/history_copy.go", "return next >= end, err", "return true, err"))
	register("shared-chunks-are-not-read", "./tests", sharingTest, "the backup has the lost chunk",
		replaceText("admin/restore/history_copy.go", "verifier, first, first, last)", "verifier, first, firstLocal, last)"))
	register("torn-write-is-linked", "./internal/storage/chunkstore", "TestQuarantinedFileIsLinkedOnlyUntilItsChunkWasRead", "without a record is linked",
		replaceText("storage/chunkstore/detached_damaged.go", "err == nil && len(versions) == 0", "err == nil && len(versions) < 0"))
}
