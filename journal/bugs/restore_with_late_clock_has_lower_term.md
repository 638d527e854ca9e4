# A restore with a clock that is behind got a lower term than an earlier restore

Found by a model that read the changed tests.

**How it showed.** With the clock behind the source's newest record, the first term was below that record's time, and so below that of an earlier restore.

**Cause.** The fix of `restore_reissues_transaction_ids` stopped reading the record's time, which gave two restores one term.

**Fix.** Such a clock selects an offset of up to 10.5 s from the time of the newest kept or discarded record.

**Rejected.** An offset that grows with the clock's error orders those two, but puts a later restore with a corrected clock below them.

**Test.** `backup/TestNewestRecordBoundsTheTermOfAClockThatIsBehind`, `backup/TestRestoreTakesItsTermFromKeptAndDiscardedRecords`, and the mutation `stored-ledger/term-ignores-records`.

**Cost.** Two restores whose clocks are both behind that record have no order, and start within n terms of each other with a probability of about 2n in a million.
