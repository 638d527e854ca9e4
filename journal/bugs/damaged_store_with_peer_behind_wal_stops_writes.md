# A damaged store and a peer behind its WAL waited for each other

- **Found by:** a model developer, from the cost of [an earlier fix](damaged_store_with_lagging_peer_blocks_elections.md).
- **How it showed:** node 1 was down, node 3 had missed more than `wal_retention`, and node 2 had one inverted byte in a table. No write committed in 30 s, although the snapshot files of node 2 were intact.
- **Cause:** node 3 needed a copy from node 2, which supplies none while its store is damaged. Node 2 waited for a peer's store, and used its own files only if its store did not open.
- **Fix:** if the only damage is a failed block checksum, and the stores of all peers that answer precede its WAL, the node closes its replica and rebuilds from its own base, deltas and WAL. Such a block supplies no row, so the deltas do not depend on it. A state that a digest or the voters have contradicted is still never rebuilt from its own deltas.
- **Tests:** the case of this name, `tests/TestChecksumMismatchIsRepairedLocallyIfTheOnlyPeerLags`, `node/TestOnlyAChecksumMismatchOfAnOpenStoreIsRepairedLocally` and the mutation `elections/suspect-state-is-rebuilt-locally`.
- **Wrong guess:** the first test inverted the middle byte of a table, which was sometimes the padding of a page.
- **Cost:** the node does not vote during the rebuild. Until then it asks for the peers' inventories up to three times per attempt instead of once.
- **What remains:** with damage other than [a rejected block](damaged_hash_tree_with_peer_behind_wal_stops_writes.md), or if [its snapshot files are damaged too](damaged_snapshots_with_peer_behind_wal_stop_writes.md), the node stays `recovering` until a third node returns. The ledger cannot replace those files, because it lacks the outcomes of refused requests.
