# A damaged filter block never started the local rebuild

- **Found by:** a model tester, who checked [an earlier fix](damaged_store_with_peer_behind_wal_stops_writes.md).
- **How it showed:** node 1 was down, node 3 was behind the WAL of node 2, and node 2 had one inverted byte in a table's filter. No write committed in 30 s, and node 2 reopened its replica every 2.5 s. No data was lost.
- **Cause:** the local rebuild required that `requestRebuild` had closed the replica. Each opening loads the filters, so the damage itself stopped the replica first. A due compaction or an applied entry that reads a damaged block does the same.
- **Fix:** a failed block checksum that stops the replica permits the local rebuild too, once a catch-up has found only a lagging peer. The recorded damage must still be a failed checksum, so a contradicted state is never rebuilt from its own deltas.
- **Tests:** the case of this name and `node/TestOnlyAChecksumMismatchOfAnOpenStoreIsRepairedLocally`. No case shows the compaction or the applied entry, whose errors reach the same condition.
- **Cost:** the node may rebuild from its own files although the lagging peer would soon have become a source. It does not vote during the rebuild.
