package main

import (
	"path"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

func init() {
	const index, state, damageTest = "storage/deletionindex/", "storage/store/", "TestDamageFailsLookupsUntilItIsRepaired"
	for _, defect := range []struct{ name, test, expectedFailure, file, oldText, newText string }{
		{"trusted-block", damageTest, "Not equal", index + "run_reader.go", " || sha256.Sum256(actual) != block.pointer.Hash", " || sha256.Size == 0"},
		{"failed-run-skipped", damageTest, "Not equal", index + "index.go", "version != 0 || errs[index] != nil", "version != 0"},
		{"lookup-in-partial-index", "TestLookupBeforeTheAvailableRecordsFails", "Not equal", index + "index.go", "indexed < needed.Last {", "false {"},
		{"lost-records-ignored", "TestLookupBeforeTheAvailableRecordsFails", "history is unavailable", index + "index.go", "version == 0 && first < current.FirstVersion", "false"},
		{"history-ends-at-index-failure", "TestNoWriteIsTheOldestWhileTheIndexIsUnavailable", "Should be false", "server/history/history.go", "previous == 0 && err == nil", "previous == 0"},
		{"history-uses-released-body", "TestFirstWriteIsReadAgainOnlyAfterItsSourceWasReleased", "Not equal", "server/history/history.go", "\t\trecord = ledger.Record{}\n", ""},
		{"missing-key-never-existed", "TestHistoryAndReadsCrossExpiredDeletes", "Not equal", "server/history/get.go", "= afterAllVersions", "= 0"},
		{"expired-rows-hashed", "TestStateDoesNotDependOnWhichExpiredRowsAreDropped", "Not equal", state + "expiry.go", "if e.isRowExpired(space, key, value) {", "if false {"},
		{"forgotten-client-is-new", "TestForgottenClientNeverHasANewRequest", "Not equal", state + "read.go", "isForgotten = dates.ContainsClient(client)", ""},
		{"forgotten-client-reactivated", "TestForgottenClientNeverHasANewRequest", "Not equal", state + "apply.go", "value = requesttable.ForgottenClient.Encode()", "value = nil"},
	} {
		registerMutations(mutation{
			name: "expiry/" + defect.name, edits: []overlay.Replacement{replaceText(defect.file, defect.oldText, defect.newText)},
			packagePath: "./internal/" + path.Dir(defect.file), test: defect.test, expectedFailure: defect.expectedFailure,
		})
	}
	registerMutations(mutation{
		name: "expiry/recent-client-forgotten", edits: []overlay.Replacement{replaceText("storage/requesttable/forget.go", "date < d.End", "d.End != 0")},
		packagePath: "./internal/testkit/simulation", test: "TestRandomExpiry", expectedFailure: "too few higher request numbers",
	})
}
