# Neither auditor checked the deletes of the principal (retention)

Case: `replay_accepts_early_backlog_delete`. Found by a model tester on release 0.3.0.

**How it showed.** Both accepted a delete after one day under a policy of 30 days.

**Cause.** They examined only the system keys.

**Fix.** Both require that each such transaction only deletes, under one policy, and that its puts are old enough by the record times or by the ages in the ledger. See [Decision 380](../decisions/380-ages-from-monotonic-clocks.md).

**Test.** `audit/TestReplayChecksEachRemovalFromEveryBase`, mutation `ages/replay-ignores-deletes`. The case covers the Python verifier.

**Cost.** The Python verifier needs its second pass for deletes that only record times justify.
