# A catch-up waited eleven times too long for a silent source

Case: `tests/cases/09-disks/paused_catch_up_source_stops_writes.py`. A model tester found it on commit ef22d8f.

**Symptom.** With its source paused, a receiver changed to the leader after 71 to 160 s, and no write committed meanwhile.

**Cause.** The wait was computed as 0.5 s per failure, but a silent peer fails only after 5 s.

**Fix.** The node measures the attempts, and starts none that would probably end after the limit. In the case it now changed after 11 s.

**Tests.** `node/TestWaitForASourceCountsTheDurationOfItsAttempts`.

**Cost.** None.
