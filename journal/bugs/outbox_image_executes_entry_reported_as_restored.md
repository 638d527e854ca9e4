# An outbox image executed an entry whose result was ledger_restored

Case: `outbox_image_executes_entry_reported_as_restored`. Found by a model tester.

**How it showed.** The original reported `ledger_restored`, and the program appended the addition again. An image without the batch record then executed the first entry, and the counter was 2.

**Cause.** The result left nothing in the new ledger that distinguished the entry from one that was never sent.

**Fix.** Both clients send the tag of the batch as `Ledger-Batch-Tag`. If the ledger does not accept that tag, the node's claim has other content, so the claims of the two copies conflict. The second copy gets the retained outcome if there is one, and otherwise `outbox_copied`.

**Test.** `tests/TestConformanceOfOutboxImageAfterLedgerRestored`, with the mutation `outcomes/retired-entry-has-ordinary-claim`.

**Rejected design.** The client could use up the ID with a request that is always refused. That needs the right to read, and an outbox that crashed afterwards would conflict with its own request.

**Cost.** Under `--insecure`, an outbox batch in a restored ledger now takes two commits. The fix also caused a [stall after a client upgrade](upgraded_outbox_conflicts_with_own_claim.md), which is fixed.

**Remainder.** Earlier clients and nodes make no such claim, and a [further restore](outbox_image_executes_restored_entry_after_second_restore.md) drops it.
