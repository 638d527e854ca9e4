# After a timeout of `principal rotate`, nothing said that the old token stayed valid

Case `rotation_timeout_keeps_old_token` (tests/cases/06-verdicts). Found by a model tester of the fixes.

## How it showed

The first of the two transactions committed, and its response was lost. The recommended `whoami` succeeded, so the rotation looked complete. No release has this bug.

## Cause

The fix of `interrupted_rotation_locks_admin_out` kept the message of the rotation with one transaction.

## Fix

The message says that the earlier credentials are still valid, and to repeat the command.

## Test

The case, which failed before this change and passes with it.

## Cost

None.
