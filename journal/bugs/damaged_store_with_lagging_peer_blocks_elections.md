# A damaged store and a lagging peer elected no leader

- **Found by:** a model tester.
- **How it showed:** node 1 was down, node 3 had missed a flush, and node 2 had a damaged table. No write committed in 30 s.
- **Cause:** `leadIfNobodyCan` covered only an unconfirmed copy. Node 2 did not campaign, refused its vote to the shorter log, and could not rebuild from the older store.
- **Fix:** a node with a damaged store campaigns after 2 s without a leader, if a peer has an undamaged store. `DistrustStore` keeps it from evaluating requests, and it transfers the leadership.
- **Test:** the case of this name, which CI requires. It failed without the fix and passes with it.
- **Rejected:** a copy of the log alone, since node 3 is not below its minimum vote position and requests none. A campaign without an undamaged peer, since it would only apply more entries to damaged stores.
- **Cost:** while it has no leader, the node asks for the peers' inventories every 500 ms. A peer that is behind the start of the node's WAL needs [a local rebuild](damaged_store_with_peer_behind_wal_stops_writes.md).
