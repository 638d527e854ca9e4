# An interrupted `principal rotate` locked the only admin out

Case `interrupted_rotation_locks_admin_out` (tests/cases/06-verdicts). Found by a model tester of the operator's tools.

## How it showed

`principal rotate admin > new.token` got SIGHUP, or wrote to a full disk. The old token then got 401, and the new one existed nowhere.

## Cause

One transaction replaced the credential, and the token was printed afterwards, into a buffer that was flushed at exit.

## Fix

The current credentials now stay valid until the new secret is stored. A printed token takes two transactions: the first adds it, the command flushes the output and syncs it if it is a file, and the second drops the earlier credentials. An interruption leaves at worst one unused credential, which the next rotation drops.

## Options that lost, and wrong guesses

Printing the token before a single commit is simpler. But `--json` prints the token and the transaction ID in one object, which would have become two, and a refused change would have printed a useless token. A signal handler for SIGHUP would not cover SIGKILL or a full disk. No command can know whether the reader of a pipe keeps what it has read.

## Test

`cli/TestRotationDropsTheOldCredentialOnlyAfterPrintingTheToken`, and the mutation `audit/drops-credential-before-printing`. It failed before the fix, and passes with it.

## Cost

One more transaction per printed rotation, during which both tokens are valid. With `--json`, `transaction_id` is that of the first. A principal that already has eight credentials needs `--output-dir`.
