# A hung archive blocked the repair of missing chunks that the peers had

Case: `hung_archive_delays_repair_of_missing_range`. A model tester found this gap in [an earlier fix](hung_archive_delays_repair_from_peer.md).

**How it showed.** A node had lost adjacent chunks, of which its peers had pruned the oldest. It answered 503 for a record that both peers served, or did not become ready.

**Cause.** Adjacent missing files are one damage report, and a copy could only be installed at its start.

**Fix.** `RepairHeldSuffix` copies from the first version that a peer has as a file, and the chunk store splits the range there. A starting node then repairs the rest only if it needs it to open.

**Test.** `catchup/TestPeersSupplyTheEndOfAMissingRangeWithoutAnArchive`, and the case, which CI requires. Mutation: `last-copy/repair-a-range-only-from-its-start`.

**Cost.** One more query of each peer for such a range. Peers of earlier releases do not report their first version, so with only those the range still waits for the archive.
