# `backup` refused a location that commit 1ef112a had started with `--skip-history`

Case: `backup_refuses_previous_skip_history_location`. Found by a model tester.

**How it showed.** After an upgrade, each run of an unchanged job demanded `--upgrade-location`.

**Cause.** The only evidence of a run after the finalize step was the upgrade record, which `--skip-history` omits. The location also had to end with a completed run.

**Fix.** A snapshot of cluster version 2 is evidence, and so is a run record that covers the upgrade record, whatever follows it. An outage is reported as such.

**Test.** The case, which CI requires, and `backup/TestLocationWithARunAfterTheUpgradeNeedsNoConsent`.

**Cost.** None. If the first run after the finalize step stored neither a snapshot nor a run record, it looks like one of release 0.1.0, and consent is needed.

**How it ended.** The fix and the case were deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case `old_restore_after_later_backup` covers what remains.
