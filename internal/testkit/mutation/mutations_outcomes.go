package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations drop a guard of a write, repeat a write, or misreport its outcome.
func init() {
	register := func(name, packagePath, test, expectedFailure, path, oldText, newText string) {
		registerMutations(mutation{
			name: "outcomes/" + name, packagePath: packagePath, test: test, expectedFailure: expectedFailure,
			edits: []overlay.Replacement{{Path: path, Old: oldText, New: newText}},
		})
	}
	const httpapi = "./internal/server/httpapi"
	register("import-stops-at-addition", "./tests", "TestImportContinuesAfterARefusedAddition", "not_an_integer",
		"client/import.go", "failure.Outcome == OutcomeRefused,", "failure.Code == ErrConditionFailed,")
	register("import-skips-expired-addition", "./tests", "TestImportContinuesAfterARefusedAddition", "counts of the import",
		"client/import.go", "if !row.committedID.IsZero() {", "if row.line > 0 {")
	register("import-refuses-expired-own-id", "./tests", "TestImportCountsExpiredOwnRequestIDsAsUnknown", "counts of the import",
		"client/import.go", "hasOwnID && failure.Code == ErrRequestConflict", "hasOwnID")
	register("import-sends-inverted-bounds", "./client", "TestImportSendsNothingIfARowIsInvalid", "min is 2",
		"client/import_rows.go", "*add.Min > *add.Max", "false")
	register("import-omits-read-right", "./tests", "TestImportChecksTheReadRightOfAnAddition", "not_found",
		"client/import_rows.go", "requireRight(RightRead, write.Key, false)", "")
	register("own-id-overtakes-stopped-row", "./tests", "TestImportExecutesEachRowOnceAcrossRestores", "not_found",
		"client/import.go", "index < len(batch) && !r.isAccepted", "index < len(batch) && false")
	register("executed-rows-are-sent-in-pairs", "./tests", "TestRepeatedImportOfMixedRowsSendsBatches", "requests of the second run",
		"client/import.go", "r.executedNumber = failure.lastRequestNumber", "")
	register("import-skips-missing-row", "./client", "TestImportOmitsOnlyTheRowsThatANodeHasFound", "sent, committed and skipped rows",
		"client/import_search.go", "!found.TransactionID.IsZero() {", "true {\nfound.TransactionID.Term = 2")
	register("rejected-header-is-refusal", "./client", "TestOnlyAVerdictOnTheContentIsARefusal", "outcome after a rejection",
		"client/attempt.go", "failure.part != partContent", "false")
	register("rejected-query-is-a-verdict", httpapi, "TestRejectionNamesThePartOfTheRequest", "does not contain",
		"internal/server/httpapi/dispatch.go", "return failure.SetPart(service.PartQuery)", "return failure")
	register("stored-entries-share-a-request", "./tests", "TestConformanceOfTheOrderOfStoredEntries", "count of stored entries in one request",
		"client/outbox_send.go", `(session == "" || `, "(")
	register("outbox-names-no-predecessor", "./client", "TestOutboxNamesThePredecessorAndTheFirstLedger", "predecessors of the lines",
		"client/stream.go", "`\"after\"`, previous.Number)", "`\"after\"`, 0)")
	register("outbox-names-no-first-ledger", "./client", "TestOutboxNamesThePredecessorAndTheFirstLedger", "lines with an order and a first ledger",
		"client/stream.go", "entry.firstLedger != \"\"", "false")
	register("outbox-mixes-sessions", "./client", "TestOutboxNamesThePredecessorAndTheFirstLedger", "one request for each session",
		"client/outbox_send.go", " || record.Identity.Session != session", "")
	register("principal-is-not-bound", "./client", "TestChosenIDNamesTheFirstPrincipal", "outcome under a second principal",
		"client/chosen_id.go", "r.principalName = *c.principalName.Load()", "r.principalName = \"\"")
	register("repeated-delivery-is-not-submitted", "./client", "TestChosenIDNamesTheFirstPrincipal", "outcome under a second principal",
		"client/chosen_id.go", "result.maybeSubmitted = true", "")
	register("closing-address-is-dialled-again", "./tests", "TestConformanceOfANameWithAFailedAddress", "no final response",
		"client/attempt.go", "(!isReused || errors.Is(err, errNoResponse))", "(isReused || errors.Is(err, errNoResponse))")
	register("transfer-is-repeated", "./client", "TestTransferToAnyVoterIsSubmittedOnce", "count of transfer requests",
		"client/members.go", ", isUnrepeatable: id == 0", "")
	register("first-write-has-no-ledger", "./client", "TestFirstWriteWaitsForTheLedgerID", "count of requests for the ledger ID",
		"client/ledger_id.go", "!c.hasAskedForLedgerID.Load() || needsDate", "false")
	register("stream-keeps-local-date", "./client", "TestStreamTakesTheClusterDateAfterAStepOfTheLocalClock", "date of the client ID",
		"client/stream.go", "entry.isOrdered = needsID", "")
	register("paused-address-is-dialled-again", "./client", "TestNameWithAPausedAddressLeadsToTheNextOne", "no response",
		"client/dialer.go", "rotationCount, rotationCount+1", "rotationCount, rotationCount")
	register("old-node-refuses-entry", "./client", "TestOutboxKeepsTheEntriesThatAnOldNodeRejects", "upgrade_required",
		"client/attempt.go", "isOldNode := failure != nil &&", "isOldNode := false &&")
	register("mistyped-session-is-sent", "./client", "TestRequestIDOfASessionNeedsItsOwnSecret", "error",
		"client/transaction.go", "id.Session != \"\" && (", "false && (")
	register("outbox-reserves-no-space", "./client", "TestOutboxSendsAfterAnotherProgramFillsTheDisk", "no space left on device",
		"client/outbox_reserve.go", "err == nil && sizeBytes < neededBytes", "false && sizeBytes < neededBytes")
	register("outbox-reserves-nothing-per-entry", "./client", "TestOutboxReserveCoversEachPendingEntry", "the size that docs/reference/outbox.md states",
		"client/outbox_reserve.go", "entryReserveBytes = 384", "entryReserveBytes = 0")
	register("compaction-drops-outbox-reserve", "./client", "TestOutboxSendsAfterACompactionAndAFullDisk", "no space left on device",
		"client/outbox_log.go", "pendingCount > 0 && thresholdBytes > 0", "false")
	register("unfinished-batch-is-not-divided", "./client", "TestReopenedOutboxDividesAnUnfinishedBatchUnderADeadline", "results of the second process",
		"client/outbox_send.go", "o.client.link.recordTimeout()", "")
	register("truncated-outbox-opens", "./client", "TestOutboxReportsMissingRecords", "a truncated log",
		"client/outbox_sync_marker.go", " || syncedBytes > l.sizeBytes", "")
	register("truncated-request-is-refused", httpapi, "TestTruncatedRequestIsNotRefused", "should not contain",
		"internal/server/httpapi/body.go", "case errors.Is(err, http1.ErrMalformed):", "case !isTimeout(err):")
	register("missing-outbox-opens", "./client", "TestOutboxReportsMissingRecords", "a missing log",
		"client/outbox_log.go", "if !l.isLossAccepted() {", "if false {")
	register("damaged-outbox-opens", "./client", "TestOutboxDropsOnlyAnUnsyncedTail", "An error is expected",
		"client/outbox_salvage.go", "if !l.isLossAccepted() {", "if false {")
	register("title-hides-empty-value", "./internal/base/importfile", "TestAmbiguousInputNamesItsCause", "An error is expected",
		"internal/base/importfile/csv_layout.go", "(!isTitle ||", "(!isTitle && false ||")
	register("multiline-row-is-a-title", "./internal/base/importfile", "TestReorderedTableIsRefusedOrComplete", "keys of seed",
		"internal/base/importfile/csv_layout.go", "{record, lineCells}", "{record[:0], lineCells}")
	register("first-layout-is-guessed", "./internal/base/importfile", "TestRandomLayoutIsReadOrRefused", "keys of seed",
		"internal/base/importfile/csv_layout.go", "; len(others) > 0 {", "; len(others) < 0 {")
	register("header-with-digit-is-a-row", "./internal/base/importfile", "TestSecondPossibleHeaderIsRefusedWithBothLines", "An error is expected",
		"internal/base/importfile/csv_ambiguity.go", "return slices.ContainsFunc(rows, hasKey)", "return false && slices.ContainsFunc(rows, hasKey)")
	register("decimal-comma-is-the-separator", "./internal/base/importfile", "TestTableWithOnlyDecimalCommasIsNotSplitAtThem", "An error is expected",
		"internal/base/importfile/csv_ambiguity.go", "separator != first.separator && hasEqualCellCounts(records)", "false")
	register("renamed-header-is-a-row", "./internal/base/importfile", "TestKeyThatNamesItsColumnNeedsAFlag", "An error is expected",
		"internal/base/importfile/csv_table.go", "t.headerLine != 0 && isNamed(key,", "false && isNamed(key,")
	register("null-is-absent", "./client", "FuzzDecodersAreAsStrictAsTheAPI", "null",
		"internal/base/strictjson/strictjson.go", `!bytes.Contains(text, []byte("null"))`, "true")
	register("announced-trailer-is-ignored", httpapi, "TestUnclearOrIgnoredRequestPartIsRefused", "Trailer: If-Match",
		"internal/server/httpapi/guard.go", "checkAnnouncedTrailers(header); failure != nil", "checkAnnouncedTrailers(header); false")
	register("chunked-get-body-is-ignored", httpapi, "TestUnclearOrIgnoredRequestPartIsRefused", "GET /v1/kv",
		"internal/server/httpapi/guard.go", "request.ContentLength == http1.Chunked", "false")
	register("response-is-overtaken", httpapi, "TestPipelinedResponsesKeepTheirOrder", "404",
		"internal/server/httpapi/connection.go", "s.selectLastResponse(e)", "if s.selectLastResponse(e); e.connection.Input.Buffered() > 0 { _ = s.serveRequest(acquireExchange(e.connection)) }")
	const http1 = "./internal/server/http1"
	register("both-lengths-are-accepted", http1, "TestInvalidRequestIsRejected", "the end of the body is ambiguous",
		"internal/server/http1/request.go", "lengthCount == 1 && encodingCount == 1", "false")
	register("chunk-end-is-not-checked", http1, "TestInvalidRequestIsRejected", "vxx0",
		"internal/server/http1/body.go", "string(received) != lineEnd", "received == nil")
	register("truncated-body-ends-normally", httpapi, "TestNoTruncatedRequestCommits", "Should be empty",
		"internal/server/http1/body.go", "return count, convertInputError(err)", "return count, err")
}
