# `audit export --from TIME` printed earlier transactions

Case `audit_export_from_time_prints_earlier_records` (tests/cases/06-verdicts). Found by a model tester of history and audit.

## How it showed

On a running node's directory, with a time after its newest record, the export printed the transactions that were appended while it ran.

## Cause

The time was converted to a version once. With no record after the time, that version was only a lower bound.

## Fix

The export also selects by time (`ExportOptions.FromTime`).

## Options that lost, and wrong guesses

Failing as `--to` does would break a job that exports "since the last run" from an idle ledger, for which an empty output is right.

## Test

`audit/TestExportOmitsEarlierTransactionsThatFollowTheTimeSearch`. It failed before the fix, and passes with it.

## Cost

None.
