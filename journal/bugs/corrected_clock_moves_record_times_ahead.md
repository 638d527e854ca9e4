# Two clock errors that never overlapped moved record times ahead

Case: `tests/cases/01-store/corrected_clock_moves_record_times_ahead.py`. A model tester found it on commit ef22d8f.

**Symptom.** One follower's clock was a day ahead for a second, and two seconds after its correction so was the other's. All later records were a day ahead.

**Cause.** A peer's highest reading was kept for five seconds to filter delays, so a corrected clock still counted as wrong. My fix for [pauses](record_time_backdated_after_pause.md) had kept that.

**Fix.** An earlier reading supports a time only up to the last agreed one. A later time needs the newest reading of each peer, from the last second.
Dropping the highest reading when a much lower one arrives was rejected: after a pause, a delayed reading looks the same.

**Limit.** A peer that falls silent with a wrong clock counts as wrong for one more second.

**Test.** `ledgerclock/TestClockErrorsThatDoNotOverlapAreNoMajority`, also with the leader's own clock as the second. Its mutation is `local-fault/corrected-clock-still-counts`.

**Cost.** None.
