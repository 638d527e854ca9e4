# `audit get` and `audit replay` printed an earlier state as that of a version

Case `audit_version_read_returns_earlier_state` (tests/cases/06-verdicts). Found by a model tester of history and audit.

## How it showed

On the directory of a running node that lagged, `get --as-of V` and `replay --to V` printed the state before V, with "signed by a majority through version V" and exit status 0.

## Cause

The wait for a signature narrows the range to the records of the first pass. Later passes read on to the checkpoint, and their last and signed versions became the coverage, although nothing after the narrowed end was examined.

## Fix

`readSignedBatches` ends the coverage at the last record of the first pass. All five commands take their checks and their report from that coverage, so `get` and `replay` fail with "ledger ends at version", and the others state the version that they examined.

## Options that lost, and wrong guesses

Keeping the original range during the wait would answer such a request, but a range without an end would then follow a busy node until the timeout.

## Test

`audit/TestCoverageEndsAtTheLastExaminedRecord`, and the mutation `audit/covers-unexamined-records`. It failed before the fix, and passes with it.

## Cost

None. A version that arrives during the wait needs a second run of the command.
