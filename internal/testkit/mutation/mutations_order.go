package main

import "path"

// These mutations let a line pass an undecided one, or state an outcome that is not known.
func init() {
	const (
		sequencer, model = "./internal/replication/sequencer", "TestOrderMatchesSerialExecution"
		evaluate         = "replication/sequencer/evaluate.go"
		process, httpapi = "./tests", "./internal/server/httpapi"
		imports, moves   = "TestInterruptedImportsReportWhatTheLedgerHolds", "TestIdempotencyKeyFollowsItsCredential"
		tokens           = "TestMovingTokensKeepTheirOutcomesAndGainNoOthers"
		credentials      = "TestKeyedRequestsMatchTheModelOfMovingCredentials"
		restored         = "TestRestoredLedgerServesNewSessionsBeforeTheFinalizeStep"
	)
	for _, defect := range []struct{ name, packagePath, test, expectedFailure, path, oldText, newText string }{
		{"line-passes-undecided-line", sequencer, model, "passes an undecided one", evaluate, "&attempt.requests[index], false)", "&attempt.requests[index], true)"},
		{"submission-continues-after-fence", sequencer, model, "passes an undecided one", evaluate, "!isDecided && !isLastOfSubmission(", "false && !isDecided && !isLastOfSubmission("},
		{"resend-omits-undecided-line", sequencer, model, "passes an undecided one", "replication/forward/submission.go", "if s.results[index].Code.IsUndecided() {", "if false {"},
		{"unordered-number-is-not-speculative", sequencer, model, "supersedes the line", "replication/sequencer/prefetch_buffers.go", "!requests[index].Reserved", "requests[index].Order.IsOrdered"},
		{"out-of-order-needs-no-majority", sequencer, model, "confirmation of a majority", evaluate,
			"LastNumber: lastNumber}\n\t\t\tbuilder.replyAtCommit(origin, reply)", "LastNumber: prepared.lastNumber}\n\t\t\ts.options.Reply(origin, reply)"},
		{"expired-row-counts-as-committed", process, imports, "rows reported as committed", "../client/import.go", "if !row.committedID.IsZero() {", "if row.line > 0 {"},
		{"search-reports-a-later-row", process, imports, "rows reported as committed", "server/service/import_search.go", "s.query.Rows[len(s.found)].Number == number &&", ""},
		{"import-follows-any-successor", process, "TestImportFollowsOnlyASuccessorThatHasItsRows", "rows the successor lacks", "../client/import.go", "pinned := pinLedger(ctx, ledgerID)", "pinned := ctx"},
		{"import-ignores-lost-rows", process, "TestImportFollowsOnlyASuccessorThatHasItsRows", "rows the successor lacks", "../client/import.go", "err != nil || status != StatusCommitted", "err != nil && status == \"\""},
		{"repeat-is-not-submitted", "./client", "TestRepeatUnderACallersIDIsNeverNotSubmitted", "not_submitted", "../client/errors.go", "e.Code != ErrRequestConflict", "false"},
		{"refused-order-is-final", "./client", "TestStreamOmitsAnOrderThatTheClusterRefuses", "upgrade_required", "../client/stream.go", "return e.isOrdered &&", "return false &&"},
		{"rate-limit-ends-stream", "./client", "TestStreamWaitsForTheRateLimitBeyondItsTimeout", "overloaded", "../client/stream.go", "return !hasDeadline(ctx) &&", "return false &&"},
		{"rate-limit-ends-keyed-stream", httpapi, "TestStreamWithAnIdempotencyKeyWaitsForTheRateLimit", "overloaded", "server/httpapi/stream_execute.go", "len(s.call.Scope.IdempotencyKey) == 0", "true"},
		{"trailer-is-ignored", httpapi, "TestStreamReportsAnUnannouncedTrailer", "to match", "server/httpapi/stream_input.go", "s.getTrailerNames()", "nil"},
		{"former-holder-is-ignored", process, moves, "results under holder", "server/service/former_holders.go", "len(holders) == 0", "len(holders) >= 0"},
		{"later-commit-of-former-holder-counts", process, tokens, "at step", "server/service/former_holders.go", "cmp.Compare(id.Version, holder.lostID.Version)", "-1"},
		{"later-refusal-of-former-holder-counts", process, tokens, "at step", "server/service/former_holders.go", "decidedAt.Compare(holder.lostAt)", "-1"},
		{"newest-former-holder-answers", process, tokens, "at step", "server/service/former_holders.go", "left.lostID.Version, right.lostID.Version", "right.lostID.Version, left.lostID.Version"},
		{"later-holder-of-common-name-counts", process, credentials, "at step", "server/service/former_holders.go", "!slices.Contains(previous.Credentials, credential)", `!slices.Contains(previous.Credentials, credential) && credential.CommonName == ""`},
		{"refusal-at-equal-time-counts", process, credentials, "at step", "server/service/former_holders.go", "holder.isAssumed || order == 0", "holder.isAssumed"},
		{"pin-hides-changes-of-common-name", process, credentials, "at step", "server/service/former_holders.go", "return names, version", "return names, call.principal.ID.Version"},
		{"clock-jump-drops-former-holder", process, credentials, "at step", "storage/requesttable/key_time.go", "l.GetKeyDecisionTime(InactiveClient{forgetAfter: dates.End})", "lastBatchTime - ledger.Timestamp(2*IdempotencyKeyLifetime.Microseconds())"},
		{"former-holder-executes", "./internal/server/service", "TestLookupOfAnExpiredKeyExecutesNothing", "executions under the former holder", "server/service/former_holders.go", "[]byte(name), ledger.GenesisID.Version", "[]byte(name), lookup.AuthorizedAt"},
		{"retry-executes-without-archive", process, "TestOnlyARetryUnderAMovedCredentialWaitsForTheArchive", "retry without the archive", "server/service/former_holders.go", "err != nil || !mayBeRetry", "true || !mayBeRetry"},
		{"refusing-cluster-counts-as-lost", "./internal/admin/promotion", "TestOnlyASilentOrSupersededClusterLetsASwitchContinueUnchecked", "refusal of the continuation",
			"admin/promotion/decision.go", "isClusterRefusal(err) && !isSuperseded", "isClusterRefusal(nil) && !isSuperseded"},
		{"discarded-succession-key-remains", "./internal/server/successor", "TestSavedKeyEndsIfTheLedgerHasLostIt", "a discarded key is accepted",
			"server/successor/tracker.go", "stored != view.NewestKey {", "false {"},
		{"own-statement-is-ignored", "./internal/admin/promotion", "TestOwnStatementProvesTheDecision", "published promotion",
			"admin/promotion/decision.go", "voter.Value.Successor != nil {", "false {"},
		{"promotion-of-0.3.0-is-ignored", "./internal/admin/promotion", "TestPromotionOfRelease030BindsWhileANodeIsSilent", "continuation in row",
			"admin/promotion/decision.go", "p.recorded != nil && len(", "false && len("},
		{"unrelated-ledger-is-accepted", process, "TestRequestOfAnUnrelatedLedgerNeverExecutes", "code under another first_ledger", "server/service/identity.go", "return genesis.Parent == nil", "return false"},
		{"inherited-session-executes", process, restored, "code of a session from before the restore", "server/service/inherited_sessions.go", "hashes[xxhash.Sum64(name)] = true", "_ = name"},
		{"new-session-lacks-tag", process, restored, "sum of a new session", "server/service/identity_version2.go", " || kind == transaction.SessionClient && s.needsClientTag() {", " {"},
		{"old-key-is-not-submitted", process, restored, "an old node may have ignored", "server/service/identity_version2.go", "NewError(CodeUpgradeRequiredForKey,", "NewError(CodeUpgradeRequired,"},
		{"sum-is-stored", "./internal/base/importfile", "TestRowOfTotalsIsRecognizedInAnyLanguage", "An error is expected", "base/importfile/csv_table.go", "last.summedColumn >= 0", "false"},
	} {
		added := newSimulationMutation("order/"+defect.name, defect.test, defect.expectedFailure, replaceText(defect.path, defect.oldText, defect.newText))
		added.edits[0].Path = path.Clean(added.edits[0].Path)
		added.packagePath = defect.packagePath
		registerMutations(added)
	}
}
