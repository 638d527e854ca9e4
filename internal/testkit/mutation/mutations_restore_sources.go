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
	const backupPackage = "./internal/admin/backup"
	register("ends-before-genesis", "admin/backup/restore_records.go", "genesis.GetContinuedGenesis() == nil || signedVersion", "true || signedVersion",
		"./tests", "TestRestoreRefusesASourceThatEndsBeforeItsGenesis", "Not equal")
	register("term-ignores-clock", "admin/backup/first_term.go", " + clockTerm%clockTermModulus", "",
		backupPackage, "TestFirstTermExceedsEveryTermDespiteTheClock", "share terms")
	register("head-not-confirmed", "storage/objectstore/s3.go", "if !errors.Is(err, ErrNotFound) {\n\t\treturn sizeBytes, err", "if true {\n\t\treturn sizeBytes, err",
		"./internal/storage/objectstore", "TestS3MissingBucketIsNoMissingObject", "Not equal")
	register("log-end-not-checked", "admin/backup/recover_conflicts.go", "log.MinLastIndex != 0 &&", "false &&",
		backupPackage, "TestRecoverReadsALogBeyondItsDamage", "An error is expected")
	register("overwritten-entry-kept", "storage/wal/salvage.go", "for ; followsGap && count > 0;", "for ; false && count > 0;",
		"./internal/storage/wal", "TestSalvageKeepsTheEntriesAfterDamage", "does not contain")
	register("higher-term-wins", "admin/backup/recover_conflicts.go", "return r.checkConflictsDecided()", "return nil",
		backupPackage, "TestRecoverNeverChoosesBetweenConflictingLogs", "logs conflict")
	register("history-dropped", "admin/backup/target.go", "isLost && !t.AcceptMissingHistory", "isLost && false",
		"./tests", "TestRestoredLedgerReportsTheHistoryThatItLacks", "Not equal")
	register("history-not-extended", "admin/backup/history_copy.go", "err != nil || isExtensible", "err != nil || isExtensible && false",
		"./tests", "TestRestoreAddsHistoryBeforeASharedArchive", "history_unavailable")
	register("kept-checkpoint-ignored", "admin/backup/kept_checkpoint.go", "if content == nil {", "if true {",
		backupPackage, "TestSourceMustContainTheKeptCheckpoint", "An error is expected")
	register("addition-retry-conflicts", "server/service/addition.go", "case isLost && mayBeReplayed:", "case false:",
		"./tests", "TestRetryOfAnAdditionWithoutItsRecordHasAnUnknownOutcome", "not_submitted")
}
