# A damaged chunk in a backup of commit 1ef112a still dropped all earlier records

Case `restore_drops_history_of_previous_build_backup` (tests/cases/03-restore). Found by a model tester of the fixes.

## How it showed

With the chunk before a snapshot's chunk damaged, `restore` exited with status 0 and only a warning.

## Cause

The run records of that build lack their first version, so a snapshot in the first readable chunk was taken as proof of `--skip-history`.

## Fix

A listed chunk that ends directly before that one was not omitted, so its damage needs `--accept-missing-history`.

## Options that lost, and wrong guesses

The first change counted every listed chunk as lost history, also one before the start that a newer run record states. `backup/TestRestoreGivesUpHistoryOnlyWithConsent` failed on that.

## Test

The case, which failed before this change and passes with it.

## Cost

In such a backup, a deleted chunk at that position still cannot be told from one that `--skip-history` omitted.
