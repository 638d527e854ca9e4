# After a second restore, an outbox image executes an entry whose result was ledger_restored

Case: `outbox_image_executes_restored_entry_after_second_restore`. Open. Found by a model developer, as the remainder of [a fix](outbox_image_executes_entry_reported_as_restored.md).

**How it shows.** The original reports `ledger_restored`, the program appends the addition again, and the cluster is restored once more. An image without the batch record then executes the first entry, and the counter is 2.

**Cause.** Only a claim records that result. A claim is a refused request, so it is not in the ledger, and a restore drops it.

**Attempt.** The claim stops the image within one ledger. To outlast a restore it would have to be a ledger record, which is a format change and was not tried. Stopping every entry that was appended before a restore would block outboxes that were never copied.

**Related, from reading the code.** An entry that was appended without a known ledger ID is also unprotected once its claim is gone, after [`ledger_restored`](outbox_image_executes_restored_entry_after_claim_expiry.md) or a [commit under a discarded tag](outbox_image_repeats_entry_with_discarded_batch_tag.md).

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). `ledger_restored` is now a record, which a later restore keeps. The case passes unchanged.
