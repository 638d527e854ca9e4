# An outbox image executed a ledger_restored entry after its claim had expired

Case: `outbox_image_executes_restored_entry_after_claim_expiry`. Found by a model tester.

**How it showed.** The original reported `ledger_restored` for 33 entries, and 210,000 other clients wrote. An image then executed the first entry, and the counter was 2.

**Cause.** An expired claim only started the search of other principals.

**Fix.** It counts as a conflict if the ledger accepts the batch's tag but not the tag of the append. A retained outcome still takes precedence.

**Test.** `service/TestClaimsOfARestoredLedger`, with the mutation `outcomes/expired-claim-permits-retired-entry`.

**Cost.** A writer that deliberately expires those claims can stop a backlog from before the restore with `outbox_copied`. So can another image of an outbox of 0.2.0-dev, which shares its client ID.

**Remainder, from reading the code.** An entry that was appended without a known ledger ID has no retired tag, and still executes. Stopping at every expired claim would let any writer stop every outbox.
