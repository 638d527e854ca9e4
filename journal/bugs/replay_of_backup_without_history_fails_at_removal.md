# A replay from the snapshot of an intact backup without history reports missing chunks at the first removal by a retention policy

Case: `replay_of_backup_without_history_fails_at_removal`. A model developer found it while writing [another case](replay_from_snapshot_leaves_removals_unchecked.md). No release has it.

**Trigger.** One node with a retention policy of 12 s. Events are put, a snapshot follows, and the policy removes them. The auditor gets a backup with --skip-history, and runs "audit replay --from" a version after that snapshot, with --accept-unchecked-removals.

**How it shows.** The replay exited 1 with `versions 63 to 282 are missing before this file`. The manual says that with `--accept-unchecked-removals` it prints how many removals it has not checked. Release 0.3.0, which did not check them, completes that replay.

**Cause.** `readEarlierTime` in `audit/due_removals.go` takes absent early chunks for pruned ones only if the source has no archive, and a backup is read as one.

**Fix.** Any source that lacks the chunk counts the removal as unchecked, which fails the replay unless `--accept-unchecked-removals` is given.

**Test.** The case, which failed before the fix.
