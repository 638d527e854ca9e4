# A repair installed a forgery that the node had detected

- **Found by:** a model tester, who checked [an earlier fix](damaged_hash_tree_with_peer_behind_wal_stops_writes.md).
- **How it showed:** a table that a delta links to was rewritten with valid checksums, tags and hash tree. The node logged that it was not the file that the `MANIFEST` lists, rebuilt its store from that delta, and answered with the forged transaction ID.
  That happened on an only voter, and on a restarted node whose only peer was behind its WAL.
- **Cause:** the only voter ignored the mismatch that the opening before its rebuild had found. The other node took it for an ordinary failure to open.
- **Fix:** the mismatch replaces any earlier reason in the damage marker, and forbids the local rebuild, also after a restart. [The catch-up](unconfirmed_copy_returns_detected_forgery.md) had the same gap.
- **Tests:** the case of this name, also with `CASE_VARIANT=stopped`; `node/TestManifestMismatchForbidsTheLocalRebuild` and its two mutations. `engine/TestEachDamagedByteOfAnOpenTableIsARejectedBlock` checks that one damaged byte of a table's tail causes no mismatch.
- **Cost:** the `MANIFEST` has one hash for all tables, so an accident that replaces a table with another valid one is treated alike, except for [one swap](swapped_tables_with_voter_down_stop_writes.md). An only voter then needs `ledgerkv recover`, and another node needs a peer that does not lag.
- **What remains:** the node [never detects the mismatch](damaged_table_hides_forged_table.md) if another table or the `MANIFEST` fails to open. It then trusts the rewritten delta, as [the guarantees](../../docs/internals/storage-faults.md#comparing-the-state) say.

**How it ended.** The [lists of hashes](../decisions/164-table-hashes.md) replaced this fix and its Go tests. The case still passes, and `store/TestRebuildUsesNoReplacedFileWhateverElseIsDamaged` covers the new rule.
