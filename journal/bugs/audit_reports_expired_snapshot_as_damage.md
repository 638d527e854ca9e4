# An audit reported a damaged archive if its snapshot expired while it read

Case: `audit_reports_expired_snapshot_as_damage`. A model tester found it on release 0.3.0.

**How it showed.** `audit replay --from` failed with "archive is damaged" on a healthy cluster.

**Cause.** Each missing file of a snapshot was a failed check.

**Fix.** The nodes delete a description before its files. If the description is gone or replaced, `replay`, `get` and `members` now fail with "the audit is incomplete", and say that the snapshot expired.

**Test.** The case, `TestSnapshotThatExpiresDuringAnAuditIsNoDamage` and its mutation.

**Cost and limits.** The command does not start again by itself: it may have printed keys, and the snapshots before an expired one are gone too.
