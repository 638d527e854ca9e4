package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	register := func(name, packagePath, test, expectedFailure string, edits ...overlay.Replacement) {
		registerMutations(mutation{name: "age/" + name, edits: edits, packagePath: packagePath, test: test, expectedFailure: expectedFailure})
	}
	replaceInAudit := func(fileName, oldText, newText string) overlay.Replacement {
		return overlay.Replacement{Path: "audit/" + fileName, Old: oldText, New: newText}
	}
	const bindingTest = "TestSnapshotOfAnotherHistoryOrOfFormerVotersFails"
	register("snapshot-rows-not-hashed", "./tests", "TestAuditNeverUsesAnAlteredSnapshot", "Not equal",
		replaceText("storage/archiveaudit/snapshots.go", "err == nil && actual != expected", "err == nil && actual.ID != expected.ID"))
	register("snapshot-of-another-history", "./audit", bindingTest, "An error is expected",
		replaceInAudit("signed_reader.go", "root != start.Root", "false"))
	register("snapshot-of-former-voters", "./audit", bindingTest, "An error is expected",
		replaceInAudit("signed_snapshot.go", "if !hasLaterMembership(coverage.signers, b.signers) {", "if true {"))
	register("snapshot-after-the-records", "./audit", "TestSnapshotAfterTheEndOfTheRecordsIsNotUsed", "ledger ends at",
		replaceInAudit("signed_snapshot.go", "} else if !hasRecord {", "} else if !hasRecord && false {"))
	register("expired-delete-is-no-write", "./audit", "TestSnapshotWithAHorizonDoesNotShowThatAKeyWasNeverWritten", "Expected error with",
		replaceInAudit("last_write.go", "version == 0 && horizon != 0", "version == 0 && horizon != 0 && false"))
	register("snapshot-without-rules", "./audit", "TestReplayFromASnapshotChecksLinksAndRules", "An error is expected",
		replaceInAudit("replay_snapshot.go", "p.Rules = bytes.Clone(row.Value)", "p.Rules = bytes.Clone(nil)"))
	register("listing-ends-the-ledger", "./audit", "TestPartialListingsGiveTheResultsOfAWholeOne", "Error",
		replaceInAudit("source.go", "if hasMore && len(archived) == len(names) {", "if hasMore && false {"))
	register("no-interim-snapshot", "./internal/storage/archiver", "TestManyRecordsMakeAnInterimSnapshotDue", "a restore would replay all records",
		replaceText("storage/archiver/snapshotter.go", " || s.isInterimSnapshotDue(signedVersion)", ""))
	register("interim-snapshots-displace-others", "./internal/storage/archiver", "TestInterimSnapshotsDoNotDisplaceThoseOfEarlierPeriods", "span too little time",
		replaceText("storage/archive/snapshot.go", "len(kept) < 2 || !stored.IsInterim ||", "true ||"))
	register("restore-leaves-a-backup-unused", "./tests", "TestRestoreChecksOldSharedChunksOnlyIfAnotherSourceHasThem", "the backup has the lost chunk",
		replaceText("admin/restore/history_copy.go", "if !c.skipsOldChunks {", "if false {"))
	register("restore-skips-old-chunks-by-default", "./tests", "TestRestoreChecksOldSharedChunksOnlyIfAnotherSourceHasThem", "Error Trace",
		replaceText("admin/restore/history_copy.go", "t.AcceptUncheckedHistory && ", ""))
	register("restore-keeps-an-accepted-gap", "./tests", "TestRestoreChecksOldSharedChunksOnlyIfAnotherSourceHasThem", "the new ledger starts after the lost chunk",
		replaceText("admin/restore/history_copy.go", "!t.AcceptMissingHistory && ", ""))
}
