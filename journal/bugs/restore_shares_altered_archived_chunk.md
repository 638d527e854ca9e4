# A restore from an intact backup relies on an altered archived chunk (open)

Case: `restore_shares_altered_archived_chunk`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise (a loss once the old backup is deleted)

**Trigger:** several faults. One byte of an archived chunk changes, and the cluster is lost. `restore BACKUP --archive ARCHIVE` follows, as the manual advises for a long history.

**Promise:** BACKUP-7 and BACKUP-8 (docs/operations/backup.md#earlier-records), which limit the check only "if the shared archive is the only source". Only journal/bugs/recover_shares_truncated_archived_chunk.md admits it.

**Observed:** the restore exits 0 without a warning, although the backup has the intact chunk. The key's history gets 503 on all three nodes, and the new cluster's first backup fails (3 of 3 runs). The control passes.

**Cause:** internal/admin/restore/history_copy.go, `findSharedEnd`, sets `firstLocal` only from ledger directories. internal/storage/archive/shared_attestations.go:23 therefore checks only the size of a chunk that a backup also has.

**Elsewhere:** by the code, `--history LOCATION`, which the warning about unchecked chunks recommends.

**Fix hint:** read each shared chunk that another source could replace, or warn that the bytes are unchecked.
