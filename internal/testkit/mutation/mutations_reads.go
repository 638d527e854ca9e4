package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a receipt, a watch or a usage report disclose too much, or let a read skip a check.
func init() {
	const service, receipt = "./internal/server/service", "TestAuthorsReceiptDisclosesNoEarlierWrite"
	const limit = "TestRateLimitAppliesToOnePrincipalAndSlowRequestsAreLogged"
	for _, defect := range []struct{ name, packagePath, test, expectedFailure, path, oldText, newText string }{
		{"receipt-of-any-author", service, receipt, "refusal of another author's record", "server/service/proofs.go", "isAuthor && !write.Replaces", "!write.Replaces"},
		{"receipt-of-replaced-value", service, receipt, "refusal of a replaced value", "server/service/proofs.go", " && !write.Replaces && write.PreviousVersion == 0", ""},
		{"cursor-of-another-ledger", "./tests", "TestConformanceOfWatchFiltersAndCursors", "transaction_invalid", "server/ledgerread/watch.go", "GetGenesis().CheckCursor(*after)", "GetGenesis().CheckCursor(ledger.Cursor{})"},
		{"watch-authorizes-one-prefix", "./tests", "TestConformanceOfWatchFiltersAndCursors", "permission_denied", "server/service/history.go", "filter.Prefixes...)", "filter.Prefixes[0])"},
		{"every-filter-is-exempt", "./internal/server/watch", "TestDistinctFiltersOfOnePrefixNeedTheBudget", "without a budget", "server/watch/batch.go", "!isExempt && !hasBudget", "false"},
		{"events-are-reused-during-a-send", "./internal/server/watch", "TestTakenEventsSurviveTheEndOfTheirWatcher", "were overwritten", "server/watch/batch.go", " && !b.isAbandoned", ""},
		{"key-reads-are-not-bounded", "./internal/server/instance", "TestKeyReadsBehindAStalledDiskEndAndAreBounded", "retained reads", "server/instance/key_read.go", "> maxKeyReadCount", "< 0"},
		{"failed-key-read-is-an-absent-key", "./internal/server/instance", "TestKeyReadsBehindAStalledDiskEndAndAreBounded", "must not pass for an absent key", "server/instance/key_read.go", " && lookup.Err == nil", ""},
		{"usage-discloses-every-key", "./tests", limit, "keys of a caller without audit", "server/service/usage.go", "access.Audit|access.Admin, []byte(key)", "access.AllRights, []byte(key)"},
		{"usage-discloses-every-principal", "./tests", limit, "principals of a caller without admin", "server/service/usage.go", " && caller.CanManage(&other.Record)", ""},
		{"stream-has-no-rate-limit", "./tests", limit, "result of a stream above the rate limit", "server/service/usage.go", "if delay == 0 {", "if true {"},
		{"rate-limit-before-version-3", service, "TestRateLimitNeedsClusterVersion3", "code below cluster version 3", "server/service/principals.go", "body.RateLimit != (access.RateLimit{})", "false"},
	} {
		registerMutations(mutation{name: "reads/" + defect.name, packagePath: defect.packagePath, test: defect.test, expectedFailure: defect.expectedFailure,
			edits: []overlay.Replacement{replaceText(defect.path, defect.oldText, defect.newText)}})
	}
}
