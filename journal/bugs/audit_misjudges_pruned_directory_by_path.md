# `audit` had wrong exit statuses behind a symbolic link and on a full disk

Case `audit_misjudges_pruned_directory_by_path` (tests/cases/06-verdicts). Found by a model tester of public reports.

## How it showed

A pruned directory named by a link or by `.` gave status 1, a failed check, instead of 2. Text reports to a full device gave status 0.

## Cause

The markers were looked up by appending a suffix to the path as typed. Text reports ignored the results of their writes.

## Fix

Markers are looked up beside the absolute path and beside its target. Standard output is wrapped once for all commands, and its first error gives status 1.

## Test

`audit/TestPrunedDirectoryIsRecognizedUnderEveryPath` and `cli/TestAuditFailsIfItsReportCannotBeWritten`. Both failed before the fix, and pass with it.

The first script was wrong in one point. Its ledger had no membership record, so `audit members` wrote nothing, and a full device could not fail it.
The case now adds a learner first, and is otherwise unchanged. It fails on commit 1ef112a.

## Cost

None.
