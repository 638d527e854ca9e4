# An outbox image with a client of 0.2.0-dev repeats an entry after two restores

Case: `earlier_client_image_repeats_entry_after_two_restores`. Found by a model tester. Nodes of 0.2.0-dev have it.

**How it shows.** An addition is pending in an outbox and in its image. The original commits it after a restore. After a second restore, the image executes it again, and the counter is 2. With `--keep-client-ids` in either restore, it stays 1.

**Cause.** The image has no batch record, so it tries only the tag of the append and the current tag. The outcome has the tag of the ledger in between, and that client sends no `Ledger-Match-Tags`.

**Attempts.** None for this trigger, which was found at the end of the round. A node searches the other tags for such a client [only in a ledger that keeps client IDs](earlier_client_repeats_entry_after_restore_with_kept_ids.md).
Extending that search to every restored ledger was not tried. A current client asks for the search, so upgrade the client before an image sends.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). A client of 0.2.0-dev gets `upgrade_required` and keeps its entries. The case now sends the image at each stage of an upgrade from 0.2.0, and requires a refusal or the first outcome.
