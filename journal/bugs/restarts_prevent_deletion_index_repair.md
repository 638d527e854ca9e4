# Restarts kept the other members from repairing the deletion index

A model developer noted it as a sibling of [the takeover in the archive](restarts_prevent_archive_takeover.md). A package test reproduced it; there is no case.

**How it showed.** The archive lacked a run, the first voter did not repair it, and the next voter restarted more often than its wait. The run was never rebuilt.

**Cause.** The wait began again in each process.

**Fix.** `DATA/deletions-wait.json` has the start of the wait and the missing run while one is missing. A damaged file or a start in the future is ignored. The archiver's progress file was not used, because the index has no access to the archiver.

**Test.** `TestRestartsDoNotPreventTheRepairOfARun`, and its mutation.
