# An outbox image repeated an entry that had committed under a discarded ledger's tag

Case: `outbox_image_repeats_entry_with_discarded_batch_tag`. Found by a model tester.

**How it showed.** An entry without a ledger ID got its batch in ledger A, and committed in a sibling that was restored with `--keep-client-ids`. An image without the batch executed it again.

**Cause.** The node searches only the tags of its ancestors.

**Fix.** In such a ledger, the claim of an ID with any other tag includes that tag. The image conflicts with it, and stops with `outbox_copied`.

**Test.** `service/TestClaimsOfARestoredLedger`, with the mutation `outcomes/discarded-tag-has-ordinary-claim`.

**Rejected design, not built.** Execute the entry under the current tag. A retry through an earlier node would keep the discarded tag, and execute again.

**Cost.** Under `--insecure`, an outbox batch in such a ledger takes two commits.

**Remainder, from reading the code.** The image repeats the entry once the claim has expired, or a further restore has dropped it.
