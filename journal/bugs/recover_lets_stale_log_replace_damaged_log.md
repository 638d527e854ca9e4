# `recover` let a stale log replace a damaged one

Case: `recover_lets_stale_log_replace_damaged_log`. Found by a model tester.

**How it showed.** It refused a survivor with a truncated segment, but succeeded without the last acknowledged write once a stale survivor was named too.

**Cause.** `findLogLoss` compared the other log with a lower bound of the lost end.

**Fix.** That of [the lost end of a log](recover_takes_lagging_log_for_hidden_end.md): only an intact survivor in every majority excludes a loss.

**Test.** `backup/TestLaggingLogDoesNotReplaceALostLogEnd`, and the mutation `restore-source/lagging-log-replaces-lost-end`.

**Cost.** `--accept-loss` is also needed when the other log does have every lost entry.
