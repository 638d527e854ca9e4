# Damaged snapshot files beside a peer behind the WAL stop writes (open)

- **Found by:** a model developer, from the limit of [an earlier fix](damaged_store_with_peer_behind_wal_stops_writes.md).
- **How it shows:** node 1 is down, and node 3 has missed more than `wal_retention`. Node 2 has one inverted byte in a table of its store, and in each base table and delta. No write commits in 30 s. Once node 1 has returned, all three nodes are ready and have the last write.
  With intact snapshot files, or damage in the deltas alone, node 2 rebuilt its store and a write committed.
- **Cause:** node 3 needs a copy of the store of node 2, whose WAL no longer reaches back to the store of node 3. The ledger cannot fill that gap, because it lacks the outcomes of refused requests.
- **Fix:** none was attempted. A second model developer ran the case, with the same result, and saw no small fix: a store rebuilt from the ledger would lack those outcomes, so a delayed copy of a refused request could commit.
- **Test:** the case of this name, as an expected failure.
