# Restarts keep the other members from taking over archived snapshots (open)

Case: `restarts_prevent_archive_takeover`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** several faults. The first member has no access to the archive, and never leads. The two others restart in turn, each every 14 s.

**Promise:** ARCHIVE-13 (a snapshot every `snapshot_every`). journal/bugs/leads-backup-and-archive.md has it as open and not reproduced.

**Observed:** with `snapshot_every` of 5 s, the archive gets no snapshot in 70 s, and the reporting node has no alarm (3 of 3 runs). Chunks and increments continue. The control, without restarts, has a snapshot after 21 s. With a restart of each every 6 s, that node's `archived_version` also stayed at 330 of 7,213 (one run).

**Cause:** internal/storage/archiver/snapshotter.go:222 and attester.go:98 start their waits again in each process. With the default `snapshot_every`, a snapshot's wait is five minutes per rank.

**Elsewhere:** by the journal, the deletion index.

**Fix hint:** measure the wait from when the work became due in ledger time, or let a member that cannot reach the archive give up its rank.
