# An unreadable table was never replaced while a voter was down

Case: `tests/cases/09-disks/unreadable_table_with_voter_down_stops_writes.py`. A model tester found it. It is a regression of the fix of [unreadable_table_block](unreadable_table_block.md).

**Symptom.** With one node of three down, a second node neither voted nor rebuilt its store, and no write committed.

**Cause.** Without a ready peer, the node needed its own flush point to judge a source, and read that from the store that did not open.

**Fix.** If the store does not open, the required index is the start of the intact WAL, which holds the rest, or the newest delta if that is beyond the WAL's end. The rebuild accepts no older source.

**Tests.** `tests/TestUnreadableStoreIsRebuiltWhileAVoterIsDown`, and the case.

**Change of the case.** `strace` injects errors by path, and the rebuilt table had the name of the old one, so the new file failed too. The errors now stay with the old file, through a symbolic link.
The timeout, the workload and the assertion are unchanged, and the case still fails without the fix.

**Cost.** None.
