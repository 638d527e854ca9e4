# An outbox entry executed twice after a second restore with --keep-client-ids

Case: `outbox_repeats_entry_after_restore_with_kept_ids`. Found by a model tester.

**How it showed.** Three additions that had committed in the first restored ledger gave a counter of 6.

**Cause.** The outbox first tries the tag of the append, and that ledger executes every ID.

**Fix.** `Ledger-Match-Tags` makes the entry node find the outcome under the batch's tag; see bug-import_repeats_after_second_restore.md.

**Test.** `tests/TestConformanceOfOutboxImageAfterTwoRestores`, whose last restore keeps the client IDs.

**Cost.** Those of the header.
