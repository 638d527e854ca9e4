# A restore into its own archive succeeds although an old chunk is missing (open)

Case: `restore_misses_lost_chunk_before_newest_256`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** several faults. An archive of over 300 chunks loses one of its first 20, and the cluster is lost. `restore ARCHIVE --archive ARCHIVE` follows.

**Promise:** docs/operations/backup.md#earlier-records: a lost chunk fails the command. BACKUP-8 and KNOWN_ISSUES.md state this limit, without a script.

**Observed:** exit status 0, with a general warning of unchecked versions that names no lost chunk. The history of a key in that chunk gets 503 (3 of 3 runs). The control, which loses the 100th newest chunk, fails the restore and passes. A loss of the very first chunk is detected too.

**Cause:** internal/admin/restore/history_copy.go:23, `checkedChunkCount`, and `findFirstChecked`.

**Elsewhere:** none found.

**Fix hint:** a listing finds gaps without reading any object; the nodes' inspection lists 900 chunks at a time.
