# Going back during a deferred copy created a false holder

Case: `going_back_during_deferred_copy`. Found by a model tester.

**How it showed.** A node that ran 0.1.0 during its copy had both ends of the ledger, a gap and no alarm. Two more wipes lost 146 of 160 writes.

**Cause.** The holder check probed the two ends, and known missing chunks raised no alarm.

**Fix.** Holders verify every chunk under [the rule for copies](rebuilds_discard_chunks_without_archive_check.md). A node lists its missing files at each start, and has an alarm while any chunk waits for repair.

**Test.** `catchup/TestOnlyAuthenticatedBytesCountAsACopy`, `tests/TestNodeThatLacksOldChunksSaysSo`. Mutations: `last-copy/count-an-unread-chunk`, `last-copy/no-alarm-for-missing-chunks`.

**Cost.** One more listing of the ledger directory after each start. `status` exits 1 while a chunk waits for repair.
