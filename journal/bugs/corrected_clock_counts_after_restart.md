# On a restarted leader, a corrected clock still counted as wrong

Case: `tests/cases/01-store/corrected_clock_counts_after_restart.py`. A model tester found it. Neither release has it.

**How it showed.** All nodes restarted, one with a clock 45 days ahead. Six seconds after its correction, another node started with that error. All later records were 45 days ahead.

**Cause.** The [previous fix](corrected_clock_moves_record_times_ahead.md) capped a peer's highest reading at the agreed time. A restarted leader beside a wrong clock had none, and that reading lasts up to 25 s on an idle cluster.

**Invariant.** Errors at different times must never add up to a majority. Only current readings move the agreed time, and an older one can at most support it. While further readings can decide the time, it is unknown.

**Fix.** Without an agreed time, only a peer's newest reading counts, for one second. The first estimate then serves as a provisional agreed time, which a later record can refute.
The same change closes four paths that were found by reading and by the new property test, and were not run on real processes:

- A wrong reading that waited in a pause or a stalled link counted as current. A jump ahead now needs a majority of matching clocks, or 300 ms of continuous readings.
- A delayed reading of a right clock fell behind the records of the current term, so a restarted leader chose the clock that was ahead. The provisional time limits that choice.
- A silent peer's slow reading counted for five seconds, and moved the time back together with a later error. After one second, such a peer only supports the agreed time, and one with under 300 ms of readings does not count.
- A delayed first heartbeat of a term moved a follower's agreed time back.

**Failed attempts.** A cap at the local time fails if the local clock is the second error. A cap at its lowest value since the start fails with five voters, where two clocks may be wrong.

**Test.** `ledgerclock/TestRandomSchedulesKeepTheTimeRight` runs three to five clocks through wrong and corrected times, crashes, restarts, elections, pauses, and stalled or delayed links. Two mutations in `mutations_clock.go` use it.
`local-fault/first-reading-trusted` uses `TestDelayedVoteDoesNotBackdateAnAgreedTime`, since the new wait also protects the node of its previous test.
The refutation, the rise of the agreed time and the old slow reading each have a direct test and a mutation. `TestRecordsOfTheTermDoNotRefuteADelayedClock` covers the second path.

**Limits.** A clock counts as wrong until a second after its last wrong reading has arrived, so a lasting link delay [extends an error](link_delay_joins_clock_errors.md). A restarted follower whose only heartbeats were delayed [learns too early a time](delayed_heartbeats_backdate_next_term.md).
If it then leads while a voter is silent, records can be early by that delay until a majority's current readings agree.

**Cost.** A restarted leader beside a wrong clock waits for 300 ms of continuous readings before its first write, or four heartbeats if those are over 100 ms apart. Jitter made that wait unbounded, which was a [new bug](jitter_after_restart_stalls_writes.md).

**Open leads of the same tester.** A replica that is reopened after a full disk forgets the agreed time, as in a restart. Beside a silent voter, a leader whose clock was 1 s slow then backdated records; this was seen once.
Heartbeats carry the leader's own clock if it is within 250 ms, so the next leader can add another 250 ms while a voter is silent; this is known from reading. Sending the median instead was rejected: it adds a second link delay to the followers' time, which can backdate records.
