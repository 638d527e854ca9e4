# One failed request made `restore` drop the earlier records without consent

Case: `failed_read_of_run_record_hides_missing_chunk`. Found by a model tester.

**How it showed.** After one status 500 for the run record, a lost chunk passed for the gap of `--skip-history`.

**Cause.** `ReadLastRun` took any failure for damaged content. A `backup --skip-history` then also dropped `full_history_version`.

**Fix.** A command repeats the read of every JSON object, and fails if the location does not answer. After damage, `full_history_version` comes from the earlier record.
`IsWrittenByNodes` ignored a failed request too.

**Test.** `backup/TestFailedReadOfARunRecordHidesNoFullHistory`.

**Cost.** A command reports an outage up to 4 s later, or after five timeouts instead of one.
