# A pause during a restarted leader's wait for a first time backdated records

Case: `tests/cases/01-store/pause_during_first_wait_backdates_records.py`. A model tester found it. The fix of [another bug](jitter_after_restart_stalls_writes.md) caused it.

**How it showed.** Two of three voters restarted. The new leader waited for a first time, because its clock was ahead or its follower's link delayed by 300 ms.
It was paused for 3 s in the last 100 ms of that wait. A write at the end of the pause got a time 3 s before its request.

**Cause.** The pause counted as 100 ms of readings and so ended the wait. That confirmed the present estimate, which came from a reading that had waited for the end of the pause.

**Fix.** The end of the wait confirms no estimate that is over 250 ms below the one that began it. A lower estimate needs continuous readings.
If it is still lower after a further 300 ms of readings, it starts its own wait, so a corrected clock behind a link with jitter does not stop writes.

The extended random schedules showed a second path: with five voters, three readings that waited match each other, and so needed no confirmation.
A first time that is behind the leader's own clock now always needs it. This path was not run on real processes.
The fix did not cover [a leader whose clock is behind](pause_of_slow_leader_backdates_first_time.md) or [repeated pauses](repeated_pauses_backdate_first_time.md).

**Rejected.** Restarting the wait at each fall lets jitter stop writes again, because every burst of readings begins with a low one.

**Test.** `ledgerclock/TestPauseDuringTheFirstWaitDoesNotBackdateTheTime`, `TestLastingFallOfTheEstimateIsConfirmedDespiteJitter`, and the set "pauses in the wait" of
`TestRandomSchedulesKeepTheTimeRight`, each with a mutation in `mutations_clock.go`. All sets also passed with 1,200 seeds.

**Cost.** If the estimate falls for good while a link has jitter, the first write waits for six more deliveries of the slowest voter that answers.
That is no bound: by the code, a faster delivery after such a fall restarts the wait, and this can repeat.
A model tester measured it with two of three voters, right clocks, and deliveries every 400 ms with a delay of 650 ms, or 300 ms for every eighth.
The median from the election to the first write was 6.4 s (21 rounds), against 3.2 s before this fix and 3.1 s without the faster deliveries (8 rounds each).
The longest wait in any variant was 10.9 s. Most long waits ended in a new term, and no lasting stall was seen.
A restarted leader whose clock is ahead waits for the readings of every voter that answers, not only for those of a majority.
