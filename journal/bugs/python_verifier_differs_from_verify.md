# The Python verifier accepted ledgers that `audit verify` refuses

Case `python_verifier_differs_from_verify` (tests/cases/06-verdicts). Found by a model tester of history and audit.

## How it showed

It accepted an open chunk with two changed bytes in a frame length, and silently dropped the later records. It ignored all but the last `--checkpoint`. It exited with 1 for an unusable argument, where `audit verify` exits with 2.

## Cause

docs/internals/ledger-format.md lacked the two rules for an incomplete frame that the Go reader has: the stated version, and the search for a later frame. argparse keeps the last value of a flag. All errors had one handler.

## Fix

The format page and the verifier have both rules. `ledger --checkpoint` is repeatable, and every other flag refuses a second value. An unreadable or invalid trust file, an unreadable checkpoint, and a path that is missing, a data directory, an archive or pruned give status 2.

## Test

`tests/TestBothVerifiersRefuseTheSameInputs` damages the length of every record but the last, and compares verdicts and exit statuses. It failed before the fix, and passes with it. It does not cover the archive and the pruned directory.

## Cost

None.
