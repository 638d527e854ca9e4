# An entry whose refusal a client of 0.3.0 had shown executed after a lossy promotion

Case: `refusal_seen_by_previous_client_executes_after_promotion`. A model tester suspected it from reading [decision 407](../decisions/407-undisclosed-batches.md), and the case confirmed it.

**How it showed.** A new client wrote a batch. A client of 0.3.0 gave its handler `condition_failed`, and crashed. After a promotion with `--accept-loss`, a new client committed that entry.

**Cause.** Release 0.3.0 does not clear `undisclosed`, and had written no acknowledgement. A log that had lost its disclosure record by damage had the same state.

**Fix.** The field counts only if `outbox.synced` has `tracks_disclosure`, which no older client writes and a deleted marker lacks ([decision 442](../decisions/442-the-marker-validates-undisclosed.md)). Go, Python and Java do this; TypeScript has no outbox.

**Test.** `TestConformanceOfABatchThatAnotherClientMayHaveDisclosed`, mutation `guards/batch-outlasts-previous-client`.

**Cost.** An unsent batch that a client of 0.3.0 has opened gets `ledger_restored` after a promotion, as in that release.
