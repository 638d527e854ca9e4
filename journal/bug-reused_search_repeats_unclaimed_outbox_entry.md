# A reused search repeats an outbox entry that has no claim (open)

Case: `reused_search_repeats_unclaimed_outbox_entry`. It was known as a limit of [the shared scan](bug-backlog_search_after_restore_stalls_outboxes.md), and a model developer reproduced it.

**How it shows.** One copy of an outbox sent a batch to a current node. The other copy then sent an addition to a node of 0.2.0-dev, as another principal. The first sent that addition at once, and the counter was 2. After a wait of 15 s it stops with `outbox_copied`.

**Cause.** The earlier release makes no claim, and the current node reuses for about 10 s its list of the principals that have used the opening's IDs.

**Fix.** None was attempted, because the case was written just before the release.
