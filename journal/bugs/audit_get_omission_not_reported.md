# `audit get` did not report an unsigned write that it omitted or printed

Case `audit_get_omission_not_reported` (tests/cases/06-verdicts). Found by a model tester of history and audit.

## How it showed

If the last checkpoint covered a version of an earlier chunk, an unsigned write in that earlier chunk was omitted, or with `--include-unsigned` printed, without any notice.

## Cause

`FindLastWrite` searches backwards in several passes, and reported only the coverage of the first that saw a signature.

## Fix

It adds up the coverage of all passes, and reports once.

## Test

`audit/TestFindLastWriteReportsUnsignedWritesOfEarlierChunks`. It failed before the fix, and passes with it.

## Cost

None.
