# Two clock errors within a second formed a majority

Case: `tests/cases/01-store/consecutive_clock_errors_move_record_times_ahead.py`. A model tester wrote it for a known limit.

**How it showed.** A follower's clock was 45 days ahead, and was corrected. 50 ms later the leader's clock had that error. All later records were 45 days ahead.

**Cause.** A reading is current for a second, and a majority of matching clocks moved the agreed time at once.

**Fix.** A jump ahead of the agreed time by more than 5 s waits for 300 ms of readings that arrive after it first appeared. The corrected clock's next reading ends it.
Smaller jumps do not wait, because the end of a link delay causes them too, and the true time passes them within 5 s.

**Limits.** A leader without an agreed time, a peer of 0.1.0 and a lasting link delay are [still open](link_delay_joins_clock_errors.md).

**Test.** `ledgerclock/TestConsecutiveClockErrorsAreNoMajority`, with the mutation `clock/matching-jump-unconfirmed`.

**Cost.** When a majority of the clocks really jumps ahead, or the leader's machine resumes from suspension, writes wait for 300 ms or three heartbeats, whichever is longer.
After a one-hour jump of all clocks of an idle cluster, a model tester measured 1.8 s for the first write, against 0.36 s with 2b46e64a (one run for each configuration).
