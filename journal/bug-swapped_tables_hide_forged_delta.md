# Swapped tables hide a forged delta (open)

Case: `swapped_tables_hide_forged_delta`. Found by a model tester, as a regression of [the repair of swapped tables](bug-swapped_tables_with_voter_down_stop_writes.md).

**How it shows.** The only voter is stopped. A delta that no table of the store links to is rewritten with valid checksums, tags and hash tree, and two tables exchange their names.
The node rebuilds its store from that delta, and answers with the forged transaction ID. The build before that repair refused the read.

**Cause.** A swap counts as ordinary damage, which permits the local rebuild. The hash in the `MANIFEST` covers only the store's tables.

**Why it is open.** Forbidding the local rebuild after a swap was considered, and not implemented. An only voter would again need `recover` after an accidental swap,
and whoever forges the delta could [invert a byte of a table or of the `MANIFEST`](bug-damaged_table_hides_forged_table.md) instead. Both bugs need evidence of a delta's content from outside the store.

**Test.** The case, as an expected failure.
