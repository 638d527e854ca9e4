# The search among principals stalled every backlog

Case: `backlog_search_of_all_principals_stalls_outboxes`. Found by a model tester. An earlier fix, for images of an outbox under another principal, caused it.

**How it showed.** With 4,000 principals, 200 outboxes with 32 pending entries each got no result in 30 s. The build of 1ef112a needs 1.2 s.

**Cause.** Each entry that was older than 10 s, or than the last failure, was looked up under every principal: 8 ms of processor time per entry. Attempts timed out, and entries only got older.

**Fix.** [One scan](backlog_search_after_restore_stalls_outboxes.md) of the request table answers all waiting outboxes, and its result is reused for about 10 s.
A copy that skips the search, because its entry is recent, must not claim the rest of its batch after a conflict. A local read of the first claim ensures that.

**Failed attempt.** The first fix trusted the claims. It marked new entries with a field, and searched only for unmarked ones and for those from before a restore, once per client ID.
A model tester broke it twice: the backlog after a restore still stalled, and [an entry executed twice](outbox_image_repeats_entry_sent_before_upgrade.md). The field is gone again.

**Option that lost.** A worker queue for searches ends the timeouts, but 120 entries a second per core never catch up with the arrivals.

**Test.** The case, `service/TestOpeningIsSearchedOnce`, and a new step of `tests/TestOutboxEntryExecutesUnderOnePrincipal`, with their mutations.

**Cost.** A few MiB on a node, and up to half a processor while backlogs arrive. A client ID that several principals share, as devices from one image of an earlier release do, is still looked up under each of them.
