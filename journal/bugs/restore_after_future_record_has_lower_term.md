# After a record from a clock that was ahead, a later restore got a lower term

Case: `restore_after_future_record_has_lower_term`. Found by a model tester.

**How it showed.** Two restores with a correct clock had no order, so an ID of the abandoned cluster was `unknown` instead of `invalid`.

**Cause.** A clock before the newest record always counted as behind, and then only selects an offset modulo 10.5 s.

**Fix.** A third clock decides. The record's time counts only up to the last write of the source: the time of its last tail, increment or chunk file, or of the last backup run.

**Rejected.** No function of the record's time and the clock alone orders both these restores and those of [a clock that is behind](restore_with_late_clock_has_lower_term.md).

**Test.** `backup/TestRecordFromAClockThatWasAheadLeavesTheTermToTheClock`, and the mutation `stored-ledger/future-record-sets-term`.
`TestRestoreTakesItsTermFromKeptAndDiscardedRecords` simulates a clock that is behind, and now also moves the time of its tail.

**Cost.** If the last write of the source was also dated ahead, restores before that time still have no order. If a host whose clock is behind has copied an archive or a survivor
without the files' times, its restore takes that clock for correct.
