# An outbox image repeated the entries behind an abandoned one

Case: `outbox_image_repeats_entry_behind_abandoned_one`, which is also the test. Found by a model tester.

**How it showed.** The original abandoned its first entry and sent the second, an addition. The image sent both as a new principal, and the counter reached 2.

**Cause.** The node searched the other principals only for the first new request of a batch.

**Fix.** It searches for every new request, after one linearizable read.

**Cost.** A batch of a backlog takes up to 32 times as many lookups, one per entry and principal. That was not measured. A principal that now writes only other keys is still not searched.
