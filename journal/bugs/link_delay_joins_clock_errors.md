# A lasting link delay joins two clock errors into a majority

Case: `tests/cases/01-store/link_delay_joins_clock_errors.py`. A model developer wrote it for a known limit.

**How it shows.** A follower's link delays by 4 s, and its clock is 45 days ahead. Just after its correction, the leader's clock has that error. All later records are 45 days ahead.

**Cause.** A reading does not show how long it travelled, so wrong ones count until the last has arrived.
By reading the code, a second error also counts within 3 s of the last wrong `Date` of a 0.1.0 node, and within 1 s if the leader has no agreed time or the errors are at most 5 s.

**Attempt.** A jump now [waits for 300 ms of further readings](consecutive_clock_errors_move_record_times_ahead.md). That fixed the case without a delay, but this one still fails, as it would for any fixed wait and a longer delay.
A fix needs responses that name the heartbeat that they answer, which is a change of the protocol. It was not tried.

**How it ended.** [Round-trip intervals](../decisions/167-record-times-from-intervals.md) replaced the one-way readings. A round combines only the answers to one request, so a delayed answer no longer meets a later error (`ledgerclock/TestAnswersToDifferentRoundsAreNoMajority`).
