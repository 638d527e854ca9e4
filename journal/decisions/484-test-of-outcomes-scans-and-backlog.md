# 484. Test: packed outcomes, paged scans and the retention backlog

This is the report of a model tester that wrote none of the changes. The earlier build is commit 135d891a.

Commit 199fc24f, on a machine with a load average of about 150.

## Find

`as_of_scan_without_snapshot_never_passes_expired_rows` (stall). It failed in two of two runs, and its control passed. The earlier build fails it too, with 504s: the fix of `as_of_scan_never_passes_removed_rows` is incomplete. The pages are now 200, so no error ends the client's loop.

## What held

**Request table.** Three nodes: one of 0.3.0, one current, and one that changed its build at restarts. Eight sessions and chosen IDs sent old, reordered and sparse numbers (from 1, 2^32, 2^53 and 2^62), a fifth of them refusals, under kills, stops, pauses and emptied disks.
- Three complete runs compared about 550,000 requests and 940,000 retries with a model of the 1,024 highest outcomes. No answer differed, and no addition executed twice.
- After eviction by 205,000 clients, sessions kept exactly 32 outcomes and chosen IDs one, also after restarts.
- A backup succeeded with only one node of each build running, and no node logged a mismatch. State hashes were not compared directly.
- After a restore, the check saw two kinds of difference: some displaced numbers had their first outcome again, and one refusal of a chosen ID became `ledger_restored`. Both fit the documented loss of refusals; I did not trace them.

**Scans.** Three runs on three nodes compared 8,300 pages and 112 scans of the command (current and 0.3.0), 2.1 million rows in all, with a model. None differed. They had both orders, bounds, repeated and earlier cursors, timeouts from 2 ms, changes of node, kills, range deletes and a retention policy of 5 s. 418 pages had a cursor beyond their last item. Two of the runs had low disks, with 21 logged releases of the scans' files. The log does not tell narrowing from closing.

**Clients.** The Python, TypeScript and Java clients of both releases returned the right count through 26 to 67 empty pages each, from a real node behind a proxy that shortened `timeout`.

**Retention.** Five runs with backlogs of 145,000 to 190,000 keys (some of 1,024 bytes, some ending in NUL), two of them with leader kills and policy changes, and one of those with pauses. No key went early, every key went, and `has_backlog` was cleared.

## Changed tests

- `TestScanContinuesAfterItsSnapshotWasEnded`: as strict as before.
- `TestReadsAcrossCutsEqualTheModel`: the assertions and the random sequence are the same. Every scan is now narrowed after every page, so this test no longer has a scan that is never released, which is the usual case. Leaving some scans alone would restore that.
- The model state of history's tests: stricter, since a read outside the narrowed range now loses keys.
- The benchmark: `internal/testkit/bench` has no diff.

## Leads

- With a policy of 12 s, the latest key was 1.5, 2.3 and 6.3 s late (earlier build: 9.1 s), against the 1.5 s of RETAIN-4. The load was not ruled out.
- The limit on the memory of snapshots, and a low disk, should trigger the find with fewer than four other scans.
- Not run: the upgrade from 0.2.0 and a standby's `MergeRefusals` with full windows; a disk below half of the low mark with a spilled index; scans on a standby; removing and setting a policy again during a pass.
