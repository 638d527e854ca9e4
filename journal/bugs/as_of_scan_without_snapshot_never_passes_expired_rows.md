# A scan with as_of that had no store snapshot never got past many expired rows

The case is `tests/cases/20-memory/as_of_scan_without_snapshot_never_passes_expired_rows.py`. A model tester found it in [the first fix](as_of_scan_never_passes_removed_rows.md), which was incomplete.

**How it showed.** Four other scans held the snapshots, and clients committed about 4,500 transactions a second. All 195 pages in 20 s were empty and repeated their cursor, at three million expired rows.

**Cause.** The scan of the state took the whole time of the page. Its result is usable only once the undo index has reached its version, and no time was left for that, so the page discarded it. The next page scanned a newer state from the same key.

**Fix.** A scan of the state ends after half of the page's remaining time, and the index has the other half. Keeping the scanned range in the session was rejected without a run, since a page must be the same on any node.

**Test.** `history/TestScanWithoutSnapshotPassesRemovedRowsBesideWrites` uses a simulated clock, and fails without the fix. The case now ends after eight pages.

**Limit.** The index must read the ledger about twice as fast as clients write it.
