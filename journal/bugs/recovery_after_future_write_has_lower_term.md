# With a wrong clock, a later restore can get a lower term

Case: `recovery_after_future_write_has_lower_term`. Open. It remains from [two](restore_with_late_clock_has_lower_term.md) [fixes](restore_after_future_record_has_lower_term.md); a model developer wrote the case.

**How it shows.** The last write of the source is dated a day ahead, and the source is recovered twice. An ID of the abandoned cluster is `unknown` instead of `invalid`, and a session read with it gets 504.
It becomes `invalid` once the new ledger reaches its version. No final status was wrong.

**Cause.** A clock that is behind the source's last write only selects an offset modulo 2^20 terms. By that arithmetic, two such restores also start within n terms of each other with a probability of about 2n in a million.
Only then, and after n elections, can an ID be issued twice. That was not observed.

**Why it stayed open.** A restore only reads its source, so the clock is all that distinguishes two of them, and a wrong clock gives no order. A source that is dated ahead looks like a clock that is behind.
A larger modulus makes a collision rarer, but puts a restore with a corrected clock below the earlier one for longer. No node can call a higher term `invalid`, since its ledger may still reach it.

**Failed attempts.** A model developer built three rules for a clock that is behind the source's last write. Each passes the case, and each was discarded.

| First term | Result |
|---|---|
| The record's time, plus 10.5 s, minus a ten-thousandth of the clock's error | It orders errors of up to 29 hours, and stays below a corrected clock. But two recoveries a second apart started 12 terms apart, and after 12 restarts of the first, **both real clusters issued one ID**. In the same run of the unchanged build, they were 934,445 terms apart |
| The record's time, plus the clock modulo 127 days | `TestNewestRecordBoundsTheTermOfAClockThatIsBehind` fails: a later restore with a corrected clock was 83 days below the earlier one |
| The clock alone | That test and `TestRestoreTakesItsTermFromKeptAndDiscardedRecords` fail: it undoes the [fix for a clock that is behind](restore_with_late_clock_has_lower_term.md) |

No function of the two times avoids all three. Its results for every wrong clock must lie between the record's time and the time of the next restore, and ordering them in that interval leaves too few terms between neighbours.
A fix needs state that the restores share, such as a mark in the source, which may be read-only or a copy.

**How it ended.** [Terms are now random](../decisions/168-restore-terms.md), and a node calls a far higher term `invalid`, so restores need no order. The tests are `backup/TestRestoresOfOneSourceIssueDifferentTerms` and `simulation/TestIDOfAnotherLedgerIsInvalidAtOnce`.
