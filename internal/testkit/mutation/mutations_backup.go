package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	register := func(name, file, oldText, newText, test, expectedFailure string) {
		registerMutations(mutation{
			name:            "backup/" + name,
			edits:           []overlay.Replacement{replaceText("admin/backup/"+file, oldText, newText)},
			packagePath:     "./internal/admin/backup",
			test:            test,
			expectedFailure: expectedFailure,
		})
	}
	register("ignores-fork", "destination.go", "status.Root != stored.Root.String()", "false", "TestBackupRefusesAnotherHistory", "another history")
	register("ignores-next-header", "chunk_check.go", "if c.getNextHeader != nil {", "if false {", "TestBackupRepairsEachKindOfDamageInEachChunk", "forged")
	register("ignores-last-run", "restore_records.go", "r.stored.completedVersion > last", "false", "TestRestoreNeverEndsSilentlyAtDamage", "missing tail")
	register("ignores-hidden-frames", "chunk_copies.go", "lastVersion == 0 && cursor.content != nil", "false", "TestRecoverNeverEndsSilentlyAtDamage", "An error is expected")
}
