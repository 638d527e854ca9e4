package main

// These mutations give a request a second identity, forget its outcome, or break its order.
func init() {
	const (
		simulation, process, sequencer = "./internal/testkit/simulation", "./tests", "./internal/replication/sequencer"
		requestTable, sessions         = "./internal/storage/requesttable", "TestRandomSessions"
		ordered, upgrade, restored     = "TestOrderedRequestsKeepTheirOrderAndTheirVoidsOutlastRestores", "TestUpgradeRepeatsNoEntryOfAnOutbox", "TestUpgradeKeepsTheAnswersOfARestoredLedger"
		evaluate, version2             = "replication/sequencer/evaluate.go", "server/service/identity_version2.go"
		store, prepared                = "./internal/storage/store", "TestRekeyedRowsDoNotDependOnThePreparation"
		foreign, foreignProcess        = "TestOnlyItsOwnerExpiresTheEntriesOfALegacySession", "TestOtherPrincipalCannotExpireAnEntryOfAnEarlierOutbox"
	)
	for _, defect := range []struct{ name, packagePath, test, expectedFailure, path, oldText, newText string }{
		{"session-is-scoped-to-principal", process, "TestSessionExecutesOnceUnderAnyPrincipal", "result of the second principal",
			"model/transaction/client_id.go", "; kind == SessionClient {", "; kind == ChosenClient && false {"},
		{"public-id-is-accepted", process, "TestSessionExecutesOnceUnderAnyPrincipal", "code of a public ID",
			"server/service/validate.go", "kind == transaction.SessionClient || ", ""},
		{"after-is-ignored", simulation, sessions, "no request skipped it", evaluate, "request.Order.After > lastNumber", "false"},
		{"lower-number-executes", simulation, sessions, "committed after the later", evaluate, " || request.Order.IsOrdered && request.Number < lastNumber", ""},
		{"last-number-is-not-speculative", sequencer, "TestOrderedRequestWaitsForItsPredecessor", "Not equal",
			evaluate, "builder.setLastNumber(prepared, max(lastNumber, request.Number))", ""},
		{"last-number-is-not-pinned", sequencer, "TestSlowPrefetchSeesALaterNumberThatWasEvicted", "replies after the eviction",
			"replication/sequencer/pinning.go", "; request.Order.IsOrdered {", "; false {"},
		{"line-follows-invalid-line", process, ordered, "codes of a stream with an altered line", "server/service/stream.go", "call.lines.hasInvalidLine = true", ""},
		{"first-ledger-is-ignored", process, ordered, "code of a request from before the restore", evaluate, "request.Origin == transaction.OriginEarlier || ", ""},
		{"restore-forgets-void", process, ordered, "code of a void request after a further restore",
			"storage/statewriter/writer.go", "if record.RequestNumber != 0 {", "if len(record.Writes) > 0 && record.RequestNumber != 0 {"},
		{"inactive-session-keeps-one-outcome", requestTable, "TestInactiveSessionKeepsTheOutcomesOfABatch", "state of the lowest of 32",
			"storage/requesttable/table.go", "retainedCount = transaction.InactiveSessionOutcomeCount", ""},
		{"idempotency-key-expires-early", "./internal/storage/store", "TestIdempotencyKeyIsRetainedForItsLifetimeOnly", "state within the lifetime",
			"storage/requesttable/forget.go", "(IdempotencyKeyLifetime - l.DatedLifetime)", "(-l.DatedLifetime)"},
		{"stream-lines-share-a-key", process, "TestIdempotencyKeyExecutesOnce", "Not equal", "server/service/identity.go", "max(call.lines.count, 1)", "1"},

		{"upgrade-keeps-old-keys", simulation, sessions, "P1:", "storage/store/apply.go", "s.rekeyRequestsLocked(rekeyer)", "_ = rekeyer"},
		{"restore-keeps-old-keys", process, upgrade, "results of a copy", "storage/store/inherit.go", "s.rekeyRequestsLocked(rekeyer)", "_ = rekeyer"},
		{"request-follows-upgrade-record", sequencer, "TestNoRequestIsEvaluatedAfterAnUpgradeRecord", "batches of the speculation",
			"replication/sequencer/batch.go", "s.hasProposedUpgrade, b.batch.RequestsFlush = true, true", "s.clusterVersion, b.batch.RequestsFlush, b.endsWithSnapshot = s.upgrade.ClusterVersion, true, true"},
		{"rekeying-forgets-expiry", requestTable, "TestRekeyingForgetsNoRequestInAnyOrder", "state of",
			"storage/requesttable/rekey.go", "merged.expiredThrough = max(merged.expiredThrough, row.expiredThrough)", ""},
		{"rekeying-forgets-retired-claims", process, restored, "code of an image without the batch", "storage/requesttable/rekey.go", "if m.retiredClaims[claim.fingerprint] {", "if false {"},
		{"rekeying-takes-any-writer", requestTable, "TestRekeyingTakesASessionOnlyFromItsOwner", "last number of the session", "storage/requesttable/rekey.go", "len(claims) > 0 &&", "false &&"},
		{"rekeying-omits-later-rows", store, prepared, "outcome of", "storage/store/apply.go", "s.trackActiveMemtableLocked()", "false"},
		{"rekeying-keeps-forgotten-rows", store, prepared, "deltas with", "storage/store/rekey_index.go", "!isActive && x.forgotten", "false && !isActive && x.forgotten"},
		{"rekeying-uses-the-oldest-row", store, prepared, "outcome of", "storage/store/rekey_index.go", "left.start-right.start", "right.start-left.start"},
		{"rekeying-omits-applied-deltas", store, "TestRowsOfAppliedDeltasAreRekeyedAfterAPreparation", "state of an entry from a delta", "storage/store/transfer.go", "\t\ts.discardRekeying()\n", ""},
		{"lookup-misses-unflushed-rekeying", store, prepared, "outcome of", "storage/store/read.go", "rekeyed = s.acquireRekeyingLocked(rowKey)", ""},
		{"any-sender-expires-legacy-entries", store, foreign, "state of the pending entry", "storage/requesttable/legacy_session.go", "owner.Fingerprint == senderEntry.fingerprint", "true || owner.Fingerprint == 0"},
		{"lookup-misses-foreign-entry", store, foreign, "state of a foreign entry", "storage/store/read.go", "if foreignState == transaction.RequestDecided {", "if false && foreignState == 0 {"},
		{"decision-lacks-legacy-sender", process, foreignProcess, "code of the pending entry", "replication/sequencer/batch.go", "GetDecisionClient(request.Principal,", "GetDecisionClient(nil,"},
		{"restore-forgets-legacy-sender", process, foreignProcess, "code of the pending entry", "storage/statewriter/writer.go", "GetDecisionClient(record.Principal,", "GetDecisionClient(nil,"},
		{"unconverted-entry-executes", sequencer, "TestUnconvertedOutboxEntryNeverExecutesAtVersion3", "replies by origin", evaluate, "&& !request.Reserved && transaction", "&& request.Reserved && transaction"},
		{"line-overtakes-unconverted-entry", "./internal/server/service", "TestNoLineOvertakesAnUnconvertedEntry", "count of committed lines",
			"server/service/stream.go", "if end < requestCount &&", "if false &&"},
		{"void-receipt-is-committed", process, ordered, "verdict on a void record", "cli/clientcmd/receipt.go", "isVoid := isTransaction &&", "isVoid := false &&"},
		{"legacy-entry-keeps-its-key", process, upgrade, "results of a copy", "server/service/identity.go", "request.ClientID = transaction.AppendLegacySessionID(nil, opening)", ""},
		{"version-2-makes-no-claim", process, upgrade, "code of a second principal at version 2", version2, "if len(claims) == 0 {", "if len(claims) >= 0 {"},
		{"version-2-ignores-after", process, upgrade, "code of an order across requests", version2, "case request.Order.IsOrdered:", "case false:"},
		{"version-2-ignores-restore", process, restored, "code at version 2", version2, "request.IsLegacyOutboxEntry && s.mayPrecedeRestore(request)", "false"},
		{"earlier-outbox-is-served", process, upgrade, "code of an outbox of 0.2.0-dev", "server/service/identity.go", "request.Number >= minTimeBasedNumber", "false"},
	} {
		added := newSimulationMutation("identity/"+defect.name, defect.test, defect.expectedFailure, replaceText(defect.path, defect.oldText, defect.newText))
		added.packagePath = defect.packagePath
		registerMutations(added)
	}
}
