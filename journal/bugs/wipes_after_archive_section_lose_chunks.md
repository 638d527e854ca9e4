# Wipes lost old chunks if the first node got an archive during its copy

Case: `wipes_after_archive_section_lose_chunks`. Found by a model tester.

**How it showed.** Node 1 got `[archive]` during its deferred copy. Node 2 then counted it as a holder, and after the third wipe a record was on no disk.

**Cause.** The node deleted `ledger.incomplete` whenever an archive was configured, and the holder check probed only the first and the last chunk.

**Fix.** The deferred copy continues with an archive, and holders verify every chunk under [the rule for copies](rebuilds_discard_chunks_without_archive_check.md).

**Test.** `tests/TestNodeThatLacksOldChunksSaysSo`, `tests/TestRebuiltNodeIsNotReadyWhileAnOldChunkHasTooFewCopies`.

**Cost.** Such a node uploads nothing to a new archive until its copy has ended, and has an archive alarm that says so.
