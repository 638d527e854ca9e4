# `recover` accepted a missing log if the ledger was missing too

Case: `recover_accepts_missing_log_and_ledger`. Found by a model tester.

**How it showed.** A survivor lacked `wal/` and `ledger/` before its first flush. With a lagging second survivor, `recover` succeeded without an acknowledged write and without `--accept-loss`.

**Cause.** A missing log counted only if the survivor's other files showed a record after the genesis. A log that exists and holds nothing did not count either.

**Fix.** The end of every log without entries and metadata is unknown.

**Test.** `backup/TestMissingLogNeedsAcceptLossWithoutALedger`, and the mutation `restore-source/empty-log-accepted`. The fixture `writeSurvivor` now writes metadata, as a node does.

**Cost.** The directory of a node that never started needs the flag too, unless it is omitted or the intact survivors include a member of every majority.

**Failed attempts.** None.
