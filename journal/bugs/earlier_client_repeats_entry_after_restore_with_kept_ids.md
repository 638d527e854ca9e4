# An outbox of 0.2.0-dev executed an entry twice after a restore that kept the client IDs

Case: `earlier_client_repeats_entry_after_restore_with_kept_ids`. Found by a model tester. Nodes of 0.2.0-dev have it.

**How it showed.** An entry was appended, and committed after a restore. The terminal crashed before the acknowledgement, and the cluster was restored with `--keep-client-ids`. The next flush made the counter 2.

**Cause.** The outbox first tries the tag from the time of the append, which the last ledger accepts. [The search of the other tags](outbox_repeats_entry_after_restore_with_kept_ids.md) ran only for a client that asks for it.

**Fix.** In such a ledger, a node also searches for requests whose IDs have the random form of that release's outbox.

**Test.** `service/TestEarlierOutboxFindsItsOutcomeUnderAnotherTag`, which failed before the fix, and the mutation `outcomes/earlier-outbox-searches-one-tag`.

**Cost.** In such a ledger, each batch of an earlier outbox waits for a linearizable read, or for the relay.
An image of such an outbox now stops with `outbox_copied` at its own unsent entry, if the other copy has sent over a thousand later entries under another tag. Without a restore it did so before.
