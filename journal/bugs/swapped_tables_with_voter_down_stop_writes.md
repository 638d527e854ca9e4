# Swapped tables stopped writes while a voter was down

Case: `swapped_tables_with_voter_down_stop_writes`. Found by a model tester, as a regression of [the refusal to reuse files after a detected forgery](detected_forgery_is_served_after_repair.md).

**How it shows.** Two tables of one node exchange their names, and another of the three voters is down. No write commits in 45 s, in three runs of three. Writes resume when the voter returns, and nothing is lost.
The status shows a copy without progress, and does not name the missing voter. An only voter needs `recover`, even after the tables are swapped back, because the marker `store-damaged` remains.

**Cause.** After a mismatch with the `MANIFEST`, a catch-up rejects every file that a missing voter could still contradict. The node cannot tell an exchange from a forgery.

**Fix.** After a mismatch, the engine hashes the tables again with two of them exchanged, for each pair whose key ranges fit. A match with the hash in the `MANIFEST` proves that no table was rewritten,
so the node repaired the store like any other that does not open. It now [restores the names](swapped_tables_hide_forged_delta.md) instead. A forgery beside a swap matches for no pair, and stays a mismatch.

**Tests.** The case, and `engine/TestSwappedTablesAreAManifestMismatchOnlyBesideAForgery`. Mutations: `local-fault/swap-hides-forged-table` and `local-fault/swap-counts-as-forgery`.

**Cost.** An opening that finds a mismatch also reads the first and last key of each table, and computes at most 4,096 more hashes. [Any other replacement of a table](replaced_table_with_voter_down_stops_writes.md) still counts as a forgery.

**How it ended.** The [lists of hashes](../decisions/164-table-hashes.md) replaced this fix and its Go tests. The case still passes, and `store/TestRebuildUsesNoReplacedFileWhateverElseIsDamaged` covers the new rule.
