# A replay that began at a snapshot exited with status 0 although it had not checked that a removal by a retention policy was due

Case: `replay_from_snapshot_leaves_removals_unchecked`. A model developer wrote it for a known limit of [the fix of the daily replay](daily_replay_accepts_early_expiry.md).

**Trigger.** One node with a retention policy of 12 s. Events are put, a snapshot follows, and the policy removes them. The auditor saves the state with "audit replay --from" a version after that snapshot. It continues with --from-state on a ledger directory that has only the later chunks.

**How it showed.** A replay from a state that `--from` had saved exited 0 with `not checked: whether 1 removals by a retention policy were due`. The removal in the case was due; it shows the exit status, and no forged ledger.

**Cause.** The auditor takes no record times from a snapshot, since its buckets have the store's row format.

**Fix.** The replay fails unless it has `--accept-unchecked-removals`. It still cannot check such a removal.

**Test.** The case.
