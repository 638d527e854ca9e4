# A full disk made `restore` call an intact backup damaged

Case: `restore_takes_full_disk_for_damage`. Found by a model tester.

**How it showed.** ENOSPC made the newest snapshot unusable, and the command advised a `--to` that lost writes.

**Cause, fix and cost.** Those of [restore_on_full_disk_drops_revocations](restore_on_full_disk_drops_revocations.md).

**Test.** `tests/TestFailedLocalWriteIsNoDamageOfTheSource`.
