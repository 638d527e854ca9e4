# A restore drops the time bound

Case: `tests/cases/01-store/restore_drops_time_bound.py`. A model tester found it.

**How it shows.** The last write before a backup has a bound of 5 s. After the restore, a read as of 2 s before that write was sent returns it, where the parent answered `time_uncertain`.

**Cause.** A read by time checks the bound of its last record only. The restore's records repeated the last kept time without a bound.

**Fix.** They repeat the bound too, so neither the server's search nor the audit's changes. The genesis record needs none, because a snapshot record with the same time follows it.
The test is `backup/TestRestoreKeepsTheTimeBoundOfTheLastRecord`, with the mutation `clock/restore-drops-bound`.

Reading the code showed a second path. After a restore without the early chunks, the server answered a time before the first kept record from the chunk's header, which has the previous record's time but not its bound.
That is now `history_unavailable`, as the manual says and the audit does.

A third path was a restore to exactly the genesis record of an earlier restore. It read the bound from the preceding chunk, and wrote none if the new nodes did not receive that chunk, as under `--skip-history`.
The replay always passes the record before a genesis record, so it now keeps that bound. The test is `backup/TestRestoreToAGenesisRecordKeepsTheTimeBoundWithoutThePrecedingChunk`, with the mutation `clock/restore-drops-bound-at-genesis`.
