# An audit reports a damaged archive if its snapshot expires while it reads (open)

Case: `audit_reports_expired_snapshot_as_damage`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use. `audit replay --archive --from` reads a snapshot of a running cluster, whose nodes meanwhile delete it under `keep_snapshots`. The script pauses the command in place of a long read.

**Promise:** AUDIT-13 and ARCHIVE-8 (docs/operations/audit.md#signed-snapshots). A failed check should mean lost or altered objects.

**Observed:** exit status 1 with "archive is damaged: read ... object does not exist", while the cluster has no alarm (3 of 3 runs). Without any pause, 2 of 28 replays also reported damage, with a snapshot every second. The control, in which no snapshot expires, passes.

**Cause:** internal/storage/archiveaudit/snapshots.go:66 makes each missing file a failed check, without looking whether the snapshot still exists.

**Elsewhere:** by the code, `audit get` and `audit members`. With the defaults it needs the oldest kept snapshot, or an interim one, and a long read.

**Fix hint:** if the snapshot's description is gone too, start again from another one, or say that it expired.
