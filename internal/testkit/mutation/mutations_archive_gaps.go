package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations mishandle an incomplete listing of the archive, or a chunk that few nodes or none have.
func init() {
	register := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) {
		registerMutations(mutation{name: "archive-gap/" + name, edits: edits, packagePath: "./internal/" + packagePath, test: test, expectedFailure: expectedFailure})
	}
	const lossTest, silenceTest = "TestAcceptedLossOfAnUnarchivedChunkResumesArchivingAndPruning", "TestMemberIsSilentOnlyAfterAFullTimeoutUnderOneLeader"
	register("deleted-tail-is-returned", "storage/archive", "TestTailsAreListedAgainAfterAMerge", "the merged records are omitted",
		replaceText("storage/archive/increment.go", "return stored.isDeleted", "return false"))
	register("deleted-tail-is-omitted", "storage/archive", "TestTailsAreListedAgainAfterAMerge", "the merged records are omitted",
		replaceText("storage/archive/increment.go", "objectstore.WithCompleteListings(ctx)", "ctx"))
	register("audit-omits-deleted-increment", "storage/archive", "TestAuditRepeatsAListingThatAMergeDisturbed", "the merged records are omitted",
		replaceText("storage/archive/audit_increments.go", "objectstore.WithCompleteListings(s.ctx)", "s.ctx"))
	register("partial-listing-is-trusted", "storage/objectstore", "TestS3PartialListingOfAFailingServerIsAnOutage", "status 500 gives <nil>",
		replaceText("storage/objectstore/s3.go", "err != nil && !errors.Is(err, ErrNotFound) {", "err != nil && !errors.Is(err, ErrNotFound) && len(objects) == 0 {"))
	register("accepted-loss-blocks-uploads", "storage/archive", lossTest, "the accepted loss stops the archive",
		replaceText("storage/archive/accepted_loss.go", "return isSealed &&", "return false && isSealed &&"))
	register("required-chunk-is-skipped", "storage/archive", lossTest, "a required chunk is skipped",
		replaceText("storage/archive/accepted_loss.go", "max(last, damaged.LastVersion)", "min(last, damaged.FirstVersion)"))
	register("damaged-chunk-supersedes-increments", "storage/archive", "TestIncrementsOfASkippedChunkStayUntilAnIntactObjectHoldsThem", "a damaged chunk supersedes the increments",
		replaceText("storage/archive/increment_writer.go", "attestation.Name, err == nil,", "attestation.Name, true,"))
	const resumeTest = "TestReaderResumesAtTheIncrementsAfterASkippedChunk"
	register("assembly-ends-at-skipped-chunk", "storage/archive", resumeTest, "the restorable records are unreadable",
		replaceText("storage/archive/audit_increments.go", "} else if next == 0 {", "} else if true {"))
	register("audit-passes-gap-in-increments", "storage/archive", resumeTest, "an audit ignores the gap",
		replaceText("storage/archive/audit_increments.go", " && from < tail.resumeVersion", " && false"))
	register("unsigned-tail-is-restorable", "storage/archive", "TestCoveredVersionExcludesUnsignedTransactions", "an unsigned transaction is covered",
		replaceText("storage/archive/archiver.go", "a.lag.getCoveredVersion(status.RestorableVersion)", "status.RestorableVersion"))
	register("damaged-checkpoint-is-restorable", "storage/archive", "TestCoveredVersionNeedsACheckpointBeforeAConflict", "a checkpoint after the conflict counts",
		replaceText("storage/archive/archiver.go", "a.lag.getCoveredVersion(status.RestorableVersion)", "min(status.RestorableVersion, a.lag.getCoveredVersion(a.lag.getArchivedVersion()))"))
	register("other-description-is-replaced", "storage/archive", "TestDescriptionOfAnotherLedgerOrFormatIsKept", "the location is used",
		replaceText("storage/archive/location_check.go", "end.matchedVersion < s.options.Genesis.GetID().Version", "false"))
	register("lost-root-counts-as-equal", "storage/archive", "TestAcceptedLossAddsNothingToAnotherHistory", "another history is extended",
		replaceText("storage/archive/location_check.go", "stored.Version, err) {\n\t\treturn errAcceptedLoss", "stored.Version, err) {\n\t\treturn nil"))
	register("unarchived-chunk-is-deleted", "storage/archive", lossTest, "an unarchived file is deleted",
		replaceText("storage/chunkstore/prune.go", "slices.Contains(detachedNames, name)", "false"))
	register("detached-chunk-is-unused", "replication/catchup", "TestDeferredCopyUsesTheDetachedChunkThatNoPeerHas", "the last copy is not used",
		replaceText("replication/catchup/deferred.go", "chunks.PrependDetachedChunk() == nil", "false"))
	register("new-leader-skips-the-timeout", "replication/consensus", silenceTest, "a new leader starts the timeout again",
		replaceText("replication/consensus/progress_check.go", " && n.now.Sub(n.leadership.startedAt) >= timeout", ""))
	register("connected-member-is-silent", "replication/consensus", silenceTest, "all members are connected",
		replaceText("replication/consensus/progress_check.go", " && n.now.Sub(n.leadership.followers[id].at) >= timeout", ""))
}
