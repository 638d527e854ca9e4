package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	register := func(name, command, test, expectedFailure string, edits ...overlay.Replacement) {
		registerMutations(mutation{name: "backup/" + name, edits: edits, packagePath: "./internal/admin/" + command, test: test, expectedFailure: expectedFailure})
	}
	register("ignores-fork", "backup", "TestBackupRefusesAnotherHistory", "another history",
		replaceText("admin/backup/destination.go", "status.Root != stored.Root.String()", "false"))
	register("ignores-next-header", "backup", "TestBackupRepairsEachKindOfDamageInEachChunk", "forged",
		replaceText("admin/backup/chunk_check.go", "if c.getNextHeader != nil {", "if false {"))
	register("ignores-last-run", "restore", "TestRestoreNeverEndsSilentlyAtDamage", "missing tail",
		replaceText("admin/restore/restore_records.go", "r.stored.CompletedVersion > last", "false"))
	register("ignores-hidden-frames", "recovery", "TestRecoverNeverEndsSilentlyAtDamage", "An error is expected",
		replaceText("storage/ledgercopy/chunk_copies.go", "lastVersion == 0 && cursor.content != nil", "false"))
}
