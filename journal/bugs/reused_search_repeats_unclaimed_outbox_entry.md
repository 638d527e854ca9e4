# A reused search repeats an outbox entry that has no claim

Case: `reused_search_repeats_unclaimed_outbox_entry`. It was known as a limit of [the shared scan](backlog_search_after_restore_stalls_outboxes.md), and a model developer reproduced it.

**How it shows.** One copy of an outbox sent a batch to a current node. The other copy then sent an addition to a node of 0.2.0-dev, as another principal. The first sent that addition at once, and the counter was 2. After a wait of 15 s it stops with `outbox_copied`.

**Cause.** The earlier release makes no claim, and the current node reuses for about 10 s its list of the principals that have used the opening's IDs.

**Failed attempt.** The node reused no result of a scan. The case then passed, but each entry waited for a scan of its own: one uncopied outbox took 16 s for a backlog of 160 entries, instead of 0.08 s. The change was dropped.

**Not tried.** One scan per batch would be faster, but a retry would no longer find the result, so a scan that outlasts the request's timeout would stall the outbox permanently.
A node with few principals could search all of them without a scan, which would leave the bug in large clusters. No search covers two copies that send simultaneously, since only a claim orders them.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). The search is gone, and an old node executes no entry of a current client. The case now has three current nodes, and also requires that both copies succeed.
