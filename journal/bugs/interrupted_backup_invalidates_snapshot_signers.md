# A failed run made the signers of the earlier snapshot invalid

Case: `interrupted_backup_invalidates_snapshot_signers`. Found by a model tester.

**How it showed.** After two replacements and a failed run, `restore` refused the only snapshot, also with `--to`.

**Cause.** The run stored the new handovers first, and a restore took the current voters from all of them.

**Fix.** If nothing else restores, the statement is checked with the voters of the last completed run, and again with those of the kept records. A forger gains nothing, since deleting the later handovers has the same effect; `--checkpoint` rules both out. A run now seals earlier tails last.

**What remains.** If the interrupted run continued the earlier records through the replacements, and no replay from version 1 is possible, `restore` fails and names `--to` and `--accept-unsigned-state`. After a completed run, the older snapshots of former voters need that flag, by design.

**Test.** `tests/TestEveryStepOfABackupWithoutHistoryLeavesTheEarlierOneRestorable`, which restores after each change of the location, and the mutation `restore-source/later-handovers-count`.

**Cost.** Such a restore makes two attempts.
