# `recover` accepted a survivor with an empty `wal/`

Case: `recover_accepts_missing_log_directory`. Found by a model tester.

**How it showed.** It succeeded without the last acknowledged write and without `--accept-loss`.

**Cause.** An empty directory set no `MinLastIndex`, which was all that `findLogLoss` checked.

**Fix.** That of [the lost end of a log](recover_takes_lagging_log_for_hidden_end.md): a missing log beside committed records has an unknown end.

**Test.** `backup/TestLaggingLogDoesNotReplaceALostLogEnd/missing_directory`.

**Cost.** Such a survivor needs `--accept-loss`, unless every majority has an intact one.
