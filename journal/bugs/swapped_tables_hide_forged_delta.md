# Swapped tables hid a forged delta

Case: `swapped_tables_hide_forged_delta`. Found by a model tester, as a regression of [the repair of swapped tables](swapped_tables_with_voter_down_stop_writes.md).

**How it shows.** The only voter is stopped. A delta that no table of the store links to is rewritten with valid checksums, tags and hash tree, and two tables exchange their names.
The node rebuilds its store from that delta, and answers with the forged transaction ID. The build before that repair refused the read.

**Cause.** A swap counted as ordinary damage, which permits the local rebuild. The hash in the `MANIFEST` covers only the store's tables.

**Fix.** The hash in the `MANIFEST` identifies the two tables, so `store.Open` renames them back, syncs the directory, and compares the hash again. The store is then the one that the node had closed, and no rebuild reads a delta.
Forbidding the rebuild after a swap was not implemented, because an only voter would again need `recover`. The tables of a snapshot are never renamed.

**Tests.** The case, `engine/TestOpenRestoresNamesOfSwappedTables`, and the mutation `local-fault/swapped-names-not-restored`.

**Limit.** A crash or an error between the three renames leaves a missing table, which is ordinary damage and permits the rebuild. So does a swap in a store without the hash.
Whoever forges a delta can still [invert a byte of a table or of the `MANIFEST`](damaged_table_hides_forged_table.md) instead.

**How it ended.** The [lists of hashes](../decisions/164-table-hashes.md) replaced this fix and its Go tests. The case still passes, and `store/TestRebuildUsesNoReplacedFileWhateverElseIsDamaged` covers the new rule.
