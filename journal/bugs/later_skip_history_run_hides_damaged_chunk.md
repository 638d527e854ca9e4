# A later run without history hid a damaged chunk of a full backup

Case: `later_skip_history_run_hides_damaged_chunk`. Found by a model tester.

**How it showed.** After a full backup and a later `backup --skip-history` to the same location, `restore --to` met a damaged chunk, warned, and exited 0 without the earlier records.

**Cause.** Every gap before the start of the last run counted as skipped history. Only the last run's record was evidence, and a listed chunk could not refute it.

**Fix.** Evidence that the chunk was stored now comes first. A listed chunk is such evidence. For a chunk that was deleted, each run record carries `full_history_version` forward: the end of the last run that confirmed every record.

**Wrong test.** The row "the last run skipped the chunk" of `TestRestoreGivesUpHistoryOnlyWithConsent` left the skipped chunk in the location, so it required this bug, and an earlier change was narrowed to satisfy it. The test now removes that chunk.
`TestBackupModel` likewise expected a plain restore to succeed after damage and a run with `--skip-history`, which repairs no earlier chunk. It now gives its consent, only after damage to a chunk of that ledger in that location, and only until the next full run. A second reader found the first condition too wide.

**Test.** The case, `backup/TestLaterRunsWithoutHistoryHideNoLostChunk`, and two mutations.

**Cost.** One optional field in a run record. A chunk that is deleted from the records of runs with `--skip-history`, before the start of the last run, still counts as skipped.
