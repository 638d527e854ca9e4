# Paged scans took a node above its memory budget

The case is `tests/cases/20-memory/paged_scans_exceed_memory_budget.py`. A model tester found it on release 0.3.0.

**How it showed.** Four unfinished scans of ten small keys each, beside a bulk load, took a node with a budget of 768 MiB to 937 MiB. The control peaked at 617.

**Cause.** The snapshot of a scan retained every memtable of its version, of about 100 MiB each, whatever its prefix. Only the number of snapshots had a limit.

**Fix.** A snapshot keeps only the tables of its range, and a copy of the recent writes in that range. It copies them at once if they are at most an eighth of a memtable, and otherwise after 10 s, so that a short scan of many keys pays for no copy.
No further snapshot opens while the existing ones retain over twice the memory of the indexes, which follows the budget.

**Tests.** `liverows/TestSnapshotKeepsItsRowsAndFreesTheLogEntries` and `history/TestSnapshotsRetainOnlyTheirRangeAndABoundedMemory`, with the mutation `scan-release/snapshot-memory-is-unbounded`. The case peaks as its control does.

**Cost.** A long scan has one slower page per memtable. Beside heavy writes, fewer than four scans of all keys may have a snapshot, and the others also index the writes that commit while they run.
The limit can be exceeded by the last snapshot that opens, and by the growth of the active memtable within those 10 s.

**A first version** copied all writes after 10 s, for [the full-size profile](../decisions/550-why-the-ten-minute-run-was-invalid.md). It passed the case on a busy machine, but bounded nothing.
