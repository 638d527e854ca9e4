# The search among principals stalled every backlog

Case: `backlog_search_of_all_principals_stalls_outboxes`. Found by a model tester. An earlier fix, for images of an outbox under another principal, caused it.

**How it showed.** With 4,000 principals, 200 outboxes with 32 pending entries each got no result in 30 s. The build of 1ef112a needs 1.2 s.

**Cause.** Each entry that was older than 10 s, or than the last failure, was looked up under every principal: 8 ms of processor time per entry. Attempts timed out, and entries only got older.
The search predates claims, which decide the same question with one row, and it was kept beside them.

**Fix.** A client asks for the search only where a claim can be missing: the entry lacks the current ledger's tag, because a restore drops claims, or an earlier release appended it.
[One scan](bug-backlog_search_after_restore_stalls_outboxes.md) serves the searches that remain. An expired claim always causes a search.
The search also kept a stopped copy from claiming the rest of its batch. A local read of the first claim now does that.

**Options that lost.** A worker queue for searches ends the timeouts, but 120 entries a second per core never catch up with the arrivals. One search per client ID for all entries still costs about 1,000 s of processor time after the first outage of 4,000 terminals.

**Test.** The case, which now drains in 0.5 s, `tests/TestConformanceOfSearchesAmongPrincipals`, `service/TestOpeningIsSearchedOnce`, a new step of `TestOutboxEntryExecutesUnderOnePrincipal`, and three mutations.

**Cost.** One optional field in an entry, and a few MiB on a node. An entry that this release appended, that an earlier release then sent without a claim, and that an image sends as another principal, executes twice; the search used to catch that.
A client ID that several principals share, as devices from one image of an earlier release do, is still searched for each entry.
