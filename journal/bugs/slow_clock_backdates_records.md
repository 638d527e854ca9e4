# One slow clock backdated records while another node was down

Case: `tests/cases/01-store/slow_clock_backdates_records.py`. A model tester found it on commit ef22d8f.

**Symptom.** With one clock of three an hour behind and another node killed, every record got the time of the last one before the outage, and a past time was refused as in the future.

**Cause.** With readings of exactly a majority, the slowest of them counted as the majority's time.

**Fix.** Such readings only bound the time from both sides. Within those bounds the leader uses the last time that a majority agreed on, continued by its monotonic clock. Followers learn it from heartbeats.
A node without it takes the earliest clock that is not behind the newest record.

**Limits.** A restarted leader that has no agreed time cannot tell a slow clock from a fast one if both are after the newest record. It then [takes the slower](restarted_leader_takes_slow_clock.md), since a future time would stay in all later records.
During such an outage, the time has the drift of the leader's monotonic clock.

**Test.** `ledgerclock/TestOneWrongClockBesideASilentVoterDoesNotMoveTheTime`, with the mutation `local-fault/slowest-clock-of-a-majority-used`.

**Cost.** None.
