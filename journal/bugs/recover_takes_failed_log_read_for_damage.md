# `recover` took a failed read of an intact log for missing records

Case: `recover_takes_failed_log_read_for_damage`. Found by a model tester.

**How it showed.** After one ESTALE in the merge, `recover --accept-loss` succeeded without an acknowledged write that only the log had.

**Cause.** `newFrameFinder` discarded the error. A failure of the host at `identity.json` likewise counted as damage.

**Fix.** Each entry was verified when the log was opened, so any later failure to read it ends the command. So does such a failure at `identity.json`.

**Test.** `backup/TestFailedReadOfAnIntactLogIsNoMissingRecord`, `backup/TestFailedReadOfAnIdentityIsNoDamage`, and the mutation `restore-source/failed-log-read-ignored`.

**Cost.** None.
