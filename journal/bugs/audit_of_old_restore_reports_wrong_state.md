# On a ledger that 0.1.0 restored, the audit denied earlier writes and printed partial states

Case `audit_of_old_restore_reports_wrong_state` (tests/cases/06-verdicts). Found by a model tester of the leads.

## How it showed

`audit get` said "had not been written" of a key that the parent had written and deleted. `audit replay --to` a version inside the copied keys printed 2 of 5 keys as a signed state.

## Cause

Such a ledger starts with one record per live key of its parent. Only the search by time knew that.

## Fix

`FindLastWrite` and `Replay` read the parent from the first record, and return `ErrHistoryUnavailable` for a key without a write and for a version before the last copied key.

## Test

`audit/TestReadsOfACopiedStateNameTheRestore`. It failed before the fix, and passes with it.

## Cost

None.
