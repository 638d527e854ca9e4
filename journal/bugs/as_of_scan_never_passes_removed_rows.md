# A scan with as_of never gets past many removed rows (open)

Case: `as_of_scan_never_passes_removed_rows`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. Three million keys under `event/` have expired and are not yet compacted. A client scans all keys with `as_of`, as `scan` and `ScanAll` do after their first page, and repeats each failed page. The case uses `timeout=100ms`. The pass took about 0.8 s, so by extrapolation the default of 10 s needs about 40 million expired or deleted rows.

**Promise:** READ-18 (a page with `as_of` ends after 1 s of work or half of `timeout`). docs/internals/store.md#scanning: the retry of a scan that timed out continues there.

**Observed:** the page that meets those rows got 504 in all 58 to 198 attempts, in 3 of 3 runs (one at 250 ms). Both controls, without `as_of`, ended within 7 retries.

**Cause:** internal/storage/liverows/snapshot.go:46 gives the iterator no `recordRanges`, and only the ranges known when the snapshot opened. Each retry starts again, and keeps the session and its snapshot alive. `findKey` (merge_iterator.go) returns a timeout without a position, so internal/server/history/page_builder.go:28 cannot end the page early.

**Elsewhere:** internal/storage/liverows/cuts.go:30 ignores all known ranges once an overlapping cut has advanced since `as_of`. In one run, a first page that had succeeded then got 504 in 60 of 60 attempts. By reading, a page across over 4,096 ranges evicts its first ones (empty_ranges.go:90).

**Fix hint:** let the iterator stop at `pageEnd` and return the last passed key as `next_start_after`.
