# A restore that overlapped two backups called the location damaged

Case: `restore_fails_during_later_backups`. Found by a model tester.

**How it showed.** `restore` reported an unreadable version, and advised a `--to` that lost writes.

**Cause.** The second later run deletes the tail that the restore had listed.

**Fix.** The newest tail is read into memory with the listing. Finding the open chunk again when it is opened is not enough, because a snapshot is downloaded between two reads of it.

**Test.** `backup/TestRestoreOutlastsTheBackupsThatDeleteItsTail`, and the mutation `restore-source/tail-not-loaded`.

**Cost.** One more chunk in memory.
