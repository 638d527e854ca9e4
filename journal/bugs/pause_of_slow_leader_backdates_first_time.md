# A pause of a restarted leader whose clock is behind backdated records

Case: `tests/cases/01-store/pause_of_slow_leader_backdates_first_time.py`. A model tester found it. Commit 2b46e64a has it too.

**How it showed.** Three voters restarted. The new leader's clock was an hour behind, and it was paused for 1.1 s just after its election. A write at the end of the pause got a time 1.07 s before its request.

**Cause.** The two followers' readings had waited for the end of the pause, and so matched each other. A first time from matching readings needed confirmation only if it was behind the leader's clock.

**Fix.** A first time that differs from the leader's clock by over 250 ms, in either direction, needs confirmation.

**Limit.** Readings that waited still need none if the leader's clock is behind by the length of the pause, to within 250 ms, because they then match it. That is [an open bug](pause_equal_to_clock_error_backdates_first_time.md).

**Test.** `ledgerclock/TestPauseOfALeaderWhoseClockIsBehindDoesNotBackdateTheTime`, with the mutation `clock/first-time-of-slow-leader-unconfirmed`. `TestRandomSchedulesKeepTheTimeRight` also passed with 1,200 seeds.

**Cost.** A restarted leader whose clock is behind now has [the same wait](pause_during_first_wait_backdates_records.md) before its first write as one whose clock is ahead:
at least 300 ms of readings from every voter that answers.
