# `audit export --to VERSION` succeeded on a copy that ended earlier

Case: `audit_export_accepts_range_beyond_end`. A model tester found it on release 0.3.0.

**How it showed.** It printed 100 of 200 puts and exited 0. So did `members` and `snapshots`, and an export whose whole range followed the end.

**Cause.** The reader ended at the last record without comparing it with the range.

**Fix.** The three commands, and their functions in package `audit`, fail if the copy ends before `--to` or before the predecessor of `--from`, or if a selected record through `--to` is unsigned ([387](../decisions/387-what-an-audit-covers.md)).

**Test.** The case, `TestReadsOfARangeBeyondTheEndFail` and its mutation.

**Cost and limits.** A script that passed a large `--to` for "the end" must omit it. `ReadRecords` keeps its documented behaviour.
