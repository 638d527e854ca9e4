# audit replay --from-state accepts a retention cut that was not due (open)

Case: `daily_replay_accepts_early_expiry`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use of the documented daily replay, on a ledger with the defect that it should find. The case writes a signed ledger with the public `ledger` package: a policy of 30 days, a put, and a cut of that put after one day. The auditor saves the state after the put, and continues from it.

**Promise:** AUDIT-14 (docs/operations/audit.md#replaying-one-day-at-a-time: "makes the same checks on them as a replay from version 1") and RETAIN-7.

**Observed:** the full replay exits 1 with "removes version 4 after at most 24h0m0s, expected 720h0m0s". The replay with `--from-state --save-state` exits 0 (3 of 3 runs). The control, a state saved before the put, exits 1.

**Cause:** audit/cuts.go:158 skips the check if no time sample precedes the cut's version (`count > 0`). `replayPoint` (audit/saved_state.go) stores no samples, and `startAt` adds none. With daily runs, a cut under a policy of more than a day normally names a version before the saved state, so this check is normally skipped.

**Elsewhere (code reading):** `replay --from`, which "makes every check on the records after" its snapshot, has the same gap. audit/cuts.go:197 also skips the check of the flag `expires` for puts before the base.

**Fix hint:** save the thinned samples in the state. For a snapshot, use the buckets' times in its retention state, or read the record at the cut's version.
