# `audit verify --child` refused a restore to a version before an earlier restore

Case `audit_child_rejects_restore_before_genesis` (tests/cases/06-verdicts). Found by a model tester of backups.

## How it showed

Ledger C was restored from P, and G from C's backup at a version of P. `audit verify --child G` on C failed with "was not restored from", so nothing named C's discarded transactions.

## Cause

G's `trust.json` names the ledger that wrote its last kept record, which is P. Both verifiers required a link to the audited ledger itself.

## Fix

Both also accept a link to an ancestor at a version that the audited ledger holds. They check the root and the state there, and count all later transactions. The ledger itself and its ancestors are still refused as children.

## Options that lost, and wrong guesses

Recording the source in `trust.json` would change a format, and would not help ledgers that already exist.

## Test

`tests/TestBothVerifiersNameWhatARestoreBeforeAnEarlierOneDiscards`. It failed before the fix, and passes with it.

## Cost

None. The result shows where the two histories part, and not from which files G was made.
