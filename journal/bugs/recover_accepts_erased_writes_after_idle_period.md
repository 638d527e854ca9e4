# `recover` accepted the erasure of the writes after an idle period

Case `recover_accepts_erased_writes_after_idle_period`. Found by a model tester.

**How it showed.** Three idle nodes shrank their WALs, and two committed a write. One was lost, and the other's segment was zeroed. `recover` omitted the write without `--accept-loss`.

**Cause and fix.** Those of [`zeroed_wal_after_shrink_counts_as_empty`](zeroed_wal_after_shrink_counts_as_empty.md), whose fix the tester's build lacked. No further change was needed.

**Test.** `wal/TestErasureOfAllGroupsIsReported` checks the reader of `recover` after a shrink and after a reset, with and without a restart.
