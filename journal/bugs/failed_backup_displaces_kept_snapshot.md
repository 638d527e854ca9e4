# A failed run made `--keep-snapshots` delete a completed backup

Case `failed_backup_displaces_kept_snapshot` (tests/cases/03-restore). Found by a model tester of the fixes.

## How it showed

With `--skip-history --keep-snapshots=2`, the run after a failed one deleted the snapshot of the last completed run before it. No release has this bug.

## Cause

A fix of this group stores a snapshot's description before its records. The description of the failed run then counted as a kept snapshot.

## Fix

Only a snapshot whose record is in a chunk or a tail counts.

## Test

The case, which failed before this change and passes with it.

## Cost

The snapshot of a failed run stays until it is older than every kept one.
