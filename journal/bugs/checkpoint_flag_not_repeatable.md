# `audit verify` and `checkpoint` refused a second `--checkpoint`

Case `checkpoint_flag_not_repeatable` (tests/cases/06-verdicts). Found by a model tester of history and audit.

## How it showed

The documented comparison of a receipt with a kept checkpoint exited with status 2.

## Cause

The guard against repeated flags selects them by name, and `--checkpoint` is a list in some commands and a single value in others.

## Fix

The guard exempts flags whose value is a list.

## Test

`cli/TestAuditVerifyChecksEveryCheckpointFlag`. It failed before the fix, and passes with it.

## Cost

None.
