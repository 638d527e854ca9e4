# An upgraded outbox conflicted with its own claim

Case: `upgraded_outbox_conflicts_with_own_claim`. Found by a model tester.

**How it showed.** A client of 0.2.0-dev got `ledger_restored` and did not acknowledge it. The current client then stopped with `outbox_copied`. This was a regression of [another fix](outbox_image_executes_entry_reported_as_restored.md).

**Cause.** The earlier client sends no `Ledger-Batch-Tag`, so it got an ordinary claim, which conflicts with the claim of a retired batch.

**Fix.** A retired client ID without that header gets an unclassified claim. After a conflict in a restored ledger, the node submits that content too, and it matches only for the same principal.

**Test.** `service/TestClaimsOfARestoredLedger`, with the mutation `outcomes/earlier-outbox-claim-is-classified`.

**Failed attempt.** Classifying the claim by the request's own tag passed the case. But the earlier client retries under its batch's tag, so its two attempts would have conflicted.

**Cost.** One more commit for each conflict in a restored ledger, and so for each entry that an earlier client retries under the new tag.
