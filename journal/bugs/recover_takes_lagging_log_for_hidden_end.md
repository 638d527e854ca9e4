# `recover` took a lagging log for a copy of the lost end of another

Case: `recover_takes_lagging_log_for_hidden_end`. Suspected by a model tester who read the code, and reproduced by a model developer.

**How it showed.** Of two survivors, only one had an acknowledged write. After its segment was zeroed, truncated or deleted, `recover` succeeded without the write and without `--accept-loss`. So it did without `wal/`, and after that node had started once with the damage.

**Cause.** `findLogLoss` accepted any log that reached `MinLastIndex`, which is a lower bound of the lost end. A missing log, and an end that a start had erased, were not checked at all.

**Fix.** Each of these needs `--accept-loss`, unless the intact survivors include a member of every majority. If the node has since completed a recovery query, a log that reaches its minimum vote position suffices too.

**Test.** `backup/TestLaggingLogDoesNotReplaceALostLogEnd`, `backup/TestLostLogEndNeedsAnIntactLogInEveryMajority`, and the mutations `restore-source/lagging-log-replaces-lost-end` and `restore-source/dropped-tail-ignored`.
`TestRecoverReadsALogBeyondItsDamage`, `TestBackupModel` and `TestRecoverKeepsEveryWriteThatASurvivorHolds` expected success after such a loss. They now expect that refusal, and require the same records with the flag. The fixture `writeSurvivor` now writes an empty log.

**Cost.** The flag is also needed when the other log does have every lost entry, or when the damage was a torn write that nobody acknowledged. The files cannot show either.

**Failed attempt.** The first version heeded the manifest's record of damage even after the node had rejoined. A surviving mutation showed that; later metadata now supersedes the record.
