package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations mishandle an incomplete listing of the archive, or a chunk that few nodes or none have.
func init() {
	register := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) {
		registerMutations(mutation{name: "archive-gap/" + name, edits: edits, packagePath: "./internal/" + packagePath, test: test, expectedFailure: expectedFailure})
	}
	const lossTest, silenceTest = "TestAcceptedLossOfAnUnarchivedChunkResumesArchivingAndPruning", "TestMemberIsSilentOnlyAfterAFullTimeoutUnderOneLeader"
	register("deleted-tail-is-returned", "storage/archiver", "TestTailsAreListedAgainAfterAMerge", "the merged records are omitted",
		replaceText("storage/archive/increment.go", "return stored.isDeleted", "return false"))
	register("deleted-tail-is-omitted", "storage/archiver", "TestTailsAreListedAgainAfterAMerge", "the merged records are omitted",
		replaceText("storage/archive/increment.go", "objectstore.WithCompleteListings(ctx)", "ctx"))
	register("audit-omits-deleted-increment", "storage/archiver", "TestAuditRepeatsAListingThatAMergeDisturbed", "the merged records are omitted",
		replaceText("storage/archiveaudit/audit_increments.go", "objectstore.WithCompleteListings(s.ctx)", "s.ctx"))
	register("partial-listing-is-trusted", "storage/objectstore", "TestS3PartialListingOfAFailingServerIsAnOutage", "status 500 gives <nil>",
		replaceText("storage/objectstore/s3_listing.go", "if !listing.isFull() {", "if len(listing.objects) == 0 {"))
	register("accepted-loss-blocks-uploads", "storage/archiver", lossTest, "the accepted loss stops the archive",
		replaceText("storage/archiver/accepted_loss.go", "return isSealed &&", "return false && isSealed &&"))
	register("required-chunk-is-skipped", "storage/archiver", lossTest, "a required chunk is skipped",
		replaceText("storage/archiver/accepted_loss.go", "max(last, damaged.LastVersion)", "min(last, damaged.FirstVersion)"))
	register("damaged-chunk-supersedes-increments", "storage/archiver", "TestIncrementsOfASkippedChunkStayUntilAnIntactObjectHoldsThem", "a damaged chunk supersedes the increments",
		replaceText("storage/archiver/increment_writer.go", "attestation.Name, err == nil,", "attestation.Name, true,"))
	const resumeTest = "TestReaderResumesAtTheIncrementsAfterASkippedChunk"
	register("assembly-ends-at-skipped-chunk", "storage/archiver", resumeTest, "the restorable records are unreadable",
		replaceText("storage/archiveaudit/audit_increments.go", "} else if next == 0 {", "} else if true {"))
	register("audit-passes-gap-in-increments", "storage/archiver", resumeTest, "an audit ignores the gap",
		replaceText("storage/archiveaudit/audit_increments.go", " && from < tail.resumeVersion", " && false"))
	register("unsigned-tail-is-restorable", "storage/archiver", "TestCoveredVersionExcludesUnsignedTransactions", "an unsigned transaction is covered",
		replaceText("storage/archiver/archiver.go", "a.lag.getCoveredVersion(status.RestorableVersion)", "status.RestorableVersion"))
	register("damaged-checkpoint-is-restorable", "storage/archiver", "TestCoveredVersionNeedsACheckpointBeforeAConflict", "a checkpoint after the conflict counts",
		replaceText("storage/archiver/archiver.go", "a.lag.getCoveredVersion(status.RestorableVersion)", "min(status.RestorableVersion, a.lag.getCoveredVersion(a.lag.getArchivedVersion()))"))
	register("other-description-is-replaced", "storage/archiver", "TestDescriptionOfAnotherLedgerOrFormatIsKept", "the location is used",
		replaceText("storage/archiver/location_check.go", "end.matchedVersion < s.options.Genesis.GetID().Version", "false"))
	register("lost-root-counts-as-equal", "storage/archiver", "TestAcceptedLossAddsNothingToAnotherHistory", "another history is extended",
		replaceText("storage/archiver/location_check.go", "stored.Version, err) {\n\t\treturn archive.ErrAcceptedLoss", "stored.Version, err) {\n\t\treturn nil"))
	register("unarchived-chunk-is-deleted", "storage/archiver", lossTest, "an unarchived file is deleted",
		replaceText("storage/chunkstore/prune.go", "slices.Contains(detachedNames, name)", "false"))
	register("detached-chunk-is-unused", "replication/catchup", "TestDeferredCopyUsesTheDetachedChunkThatNoPeerHas", "the last copy is not used",
		replaceText("replication/catchup/deferred.go", "chunks.PrependDetachedChunk() == nil", "false"))
	register("new-leader-skips-the-timeout", "replication/consensus", silenceTest, "a new leader starts the timeout again",
		replaceText("replication/consensus/progress_check.go", " && n.now.Sub(n.leadership.startedAt) >= timeout", ""))
	register("connected-member-is-silent", "replication/consensus", silenceTest, "all members are connected",
		replaceText("replication/consensus/progress_check.go", " && n.now.Sub(n.leadership.followers[id].at) >= timeout", ""))
}
