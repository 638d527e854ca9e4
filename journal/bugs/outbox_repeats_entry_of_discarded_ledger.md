# An outbox entry with the tag of a discarded ledger executed twice

Case: `outbox_repeats_entry_of_discarded_ledger`. Found by a model tester.

**How it showed.** An entry was appended in ledger A and committed in its sibling B. After `restore --keep-client-ids` of B, the outbox sent it again, and the counter was 2.

**Cause.** The outbox first tries the tag of A. The node removed only the tags of its ancestors, so it searched for `ID@A@B` instead of `ID@B`.

**Fix.** `removeClientTag` removes any ledger's tag from an ID of an outbox's form, for the search and for the claim. The clients are unchanged.

**Test.** `tests/TestConformanceOfOutboxEntryFromADiscardedLedger`, with the mutation `outcomes/discarded-ledger-tag-is-kept`.

**Cost.** None.

**Remainder.** The search still cannot find an outcome that is stored under a discarded ledger's tag. A [claim](outbox_image_repeats_entry_with_discarded_batch_tag.md) stops the image in that case.
