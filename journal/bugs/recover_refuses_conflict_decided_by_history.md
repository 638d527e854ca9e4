# `recover` refused a conflict that the signed history decides

Case `recover_refuses_conflict_decided_by_history` (tests/cases/03-restore). Found by a model tester of the fixes.

## How it showed

A former leader with one uncommitted record, and `--history` with the later signed records, gave "the survivors' logs conflict". No release has this bug.

## Cause

The new check for conflicting logs looked only at what the survivors had committed.

## Fix

A conflict at a version that the recovered state's checkpoint covers is decided.

## Test

The case, which failed before this change and passes with it.

## Cost

None.
