# A new standby node deletes a former member's ledger in its data directory

Case: `standby_start_deletes_kept_ledger`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss

**Trigger:** one ordinary fault and an operator's mistake. After `standby promote --accept-loss`, the old site becomes the standby. The operator keeps `ledger/` in place, removes the rest of the data directory, and starts the standby node there.

**Promise:** STANDBY-12 (the old ledger keeps every write that it confirmed) and STORE-11 (another cluster's data is refused). docs/operations/standby.md says "keep their ledgers", and asks for empty data directories.

**Observed:** the node starts and deletes `ledger/`. No file of that node has the acknowledged write that the successor lacks (3 of 3 runs). The control, with the whole old directory, keeps the files. An archive of the old cluster could still have the write; the script has none.

**Cause:** internal/replication/standby/open.go:105 takes any state without the base file for the remains of its own interrupted copy.

**Elsewhere:** the same call deletes `store/`, `snapshots/` and `deletions/`.

**Fix:** A node writes the marker `standby-copy` before its first copy. Without it, the node moves any ledger, store, WAL or `ledger.superseded` into a new directory `kept-…`, and logs that. Refusing the directory was rejected, because an interrupted copy of 0.3.0 has no marker either.

**Test:** `standby/TestFirstCopyDeletesOnlyItsOwnFiles`.

**Cost:** The operator deletes that directory.
