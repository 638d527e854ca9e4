# Paged scans take a node above its memory budget (open)

Case: `paged_scans_exceed_memory_budget`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. One node has `memory_budget = "768 MiB"`. A client loads rows of about 300 bytes, 1,000 per transaction. Meanwhile four paged scans with `as_of` start, two flushes apart, over ten small keys. Each asks for its next page every few seconds.

**Promise:** OPS-1 (docs/reference/configuration.md#configtoml): resident memory stays within `memory_budget`.

**Observed:** the peak (VmHWM) was 937 or 938 MiB in 3 of 3 runs, and grew by about 185 MiB with the last scan. The control, which reads each scan in one page, peaked at 617 MiB. With keys of 28 bytes the peak was 802 and 808 MiB. Larger budgets were not tried.

**Cause:** internal/storage/liverows/snapshot.go:33-35 keeps the active and every frozen memtable, and indexes all their keys, whatever the scan's prefix. They stay after their flush, until the session ends. internal/server/history/scanner.go:63 allows four snapshots at any budget, and the replica's 384 MiB (docs/internals/admission.md) do not include their eight or more memtables of about 100 MiB.

**Elsewhere:** the prefix index (64 MiB) and the undo indexes (96 to 192 MiB) have fixed limits too. A merging iterator keeps one block per run, up to 2 MiB with large values (internal/storage/engine/paged_reader.go:223).

**Fix hint:** copy only the writes in the scan's range, or charge the retained memtables to the budget and refuse or end the snapshot.
