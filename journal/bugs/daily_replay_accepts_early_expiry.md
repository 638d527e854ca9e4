# audit replay --from-state accepted a retention cut that was not due

Case: `daily_replay_accepts_early_expiry`. Found by a model tester on release 0.3.0.

**How it showed.** A full replay refused a cut after one day under a policy of 30 days. The daily replay accepted it.

**Cause.** A saved state had no record times, and the check skipped a version without one. `replay --from` had the same gap.

**Fix.** The state keeps the thinned times, and the flag expires of each put. For a snapshot, or a state of release 0.3.0, the replay reads the time from the signed records. If the source lacks them, it prints how many removals it could not check.

**Test.** `audit/TestReplayChecksEachRemovalFromEveryBase`, `TestSavedStateKeepsTheFlagExpires`, `TestReplayWithoutEarlierChunksUsesSavedTimesOrReportsTheRemovals`, mutation `ages/replay-trusts-times-before-base`.

**Cost.** Up to about 1 MB in a saved state. A replay from a snapshot verifies one earlier chunk for each cut or pass that reaches before it.
