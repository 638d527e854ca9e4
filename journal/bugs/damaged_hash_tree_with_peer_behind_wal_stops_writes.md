# A damaged hash tree never started the local rebuild

- **Found by:** a model tester, who checked [an earlier fix](damaged_filter_with_peer_behind_wal_stops_writes.md).
- **How it showed:** node 1 was down, node 3 was behind the WAL of node 2, and node 2 had one inverted byte in a table's hash tree. No write committed in 30 s. No data was lost.
- **Cause:** only the checksum error of a paged table permitted the local rebuild.
- **Fix:** every check that precedes the use of a block permits it: the checksum of either table format, the tag, the hash tree and the length of the read. Such a block supplies no row, so the deltas do not depend on it.
  An open table that is rewritten as a whole fails the same checks, but a delta that links to it passes its verification. The node therefore first opens the store again, which compares each table with the `MANIFEST`. The earlier fixes lacked that step.
- **Tests:** the case of this name, `engine/TestEachDamagedByteOfAnOpenTableIsARejectedBlock`, `node/TestLocalRebuildAfterARejectedBlockNeedsAnotherOpening` and the mutation `elections/rewritten-table-is-rebuilt-locally`. No case shows the tag, the earlier table format, the truncation or the rewritten table.
- **Cost:** one more opening of the replica before the local rebuild.
- **What remains:** a state that a digest or the voters have contradicted, and a block with valid checks but malformed rows, still need a peer.
  A rewritten delta could still be the source of a repair until [a later fix](detected_forgery_is_served_after_repair.md).
