# `restore` demanded consent for a gap that `--skip-history` had left

Case: `restore_refuses_previous_skip_history_backup`. Found by a model tester.

**How it showed.** An intact location of commit 1ef112a needed `--accept-missing-history`.

**Cause.** Its run records lack their first version, so only a snapshot in the chunk after the gap showed the flag. `--keep-snapshots` had deleted that snapshot.

**Fix.** The gap also counts as skipped if the location lacks the ledger's first chunk, which a full run stores, and all of its two or more snapshots follow the gap.

**Test.** `backup/TestGapBeforeAnExpiredSnapshotNeedsNoConsent`, and the mutation `stored-ledger/expired-snapshot-is-loss`.

**Cost.** In such a location a deleted chunk before the oldest snapshot gives only a warning. A location of that build that has the first chunk equals a full backup with deleted chunks, and still needs consent.
