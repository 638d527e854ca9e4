# A pause of the leader backdated records

Case: `tests/cases/01-store/record_time_backdated_after_pause.py`. A model tester found it on commit 1ef112a.

**Symptom.** After a pause of 7 s, a write got a time from before the pause, and a read as of one second ago was refused as in the future.

**Cause.** A reading was dated by when the loop handled it. The earlier readings had expired during the pause, so the response that had waited became the peer's clock.

**Fix.** Readings age only by the time in which others arrive, so the least delayed one outlasts a pause of any length. Two more paths had no earlier reading to keep: a pause between a vote and its receipt,
and a suspension that stops the monotonic clock. After an election or a forward jump of its clock, the leader therefore believes an earlier time only after 300 ms of readings.

The lead on pauses under 5 s has the same cause: the kept reading could be almost 5 s old when a pause began. The test covers pauses from 1 s at every age of the readings.

**Limits.** A link that delays every message by more than 250 ms still makes times early by that delay. A leader whose wall and monotonic clocks both stop has a wrong clock until the next reading arrives.

**Tests.** `ledgerclock/TestReadingsFromBeforeAPauseDoNotBackdateTheTime`. Two tests of that package now supply a series of readings.
The simulator's `TestH15RequestTableAfterCatchUpAndExpiry` depended on the phase of the idle flush, whose batch adds no idle time. It now sends its request directly after each step of the clocks, with the same assertions.

**Cost.** A leader whose clock is more than 250 ms ahead waits about 300 ms after its election or the jump, or four heartbeats if those are over 100 ms apart.
