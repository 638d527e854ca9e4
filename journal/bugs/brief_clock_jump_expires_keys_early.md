# A brief forward jump of the clocks removed every key under retention

Case: `brief_clock_jump_expires_keys_early`. Found by a model tester on release 0.3.0.

**How it showed.** Two of three wall clocks were a day ahead for some seconds, and a policy of 6 h removed 100 keys at an age of 1 to 10 s.

**Cause.** Age was a difference of record times, so a jump counted fully.

**Fix.** The leader writes a cut or a delete only once monotonic clocks have measured the duration. It stores those ages in the ledger, and raises an alarm while record times contradict them. [Decision 380](../decisions/380-ages-from-monotonic-clocks.md) has the options and what failed.

**Test.** `simulation/TestJumpOfAllClocksRemovesNoKeyEarly`, `prefixdelete/TestKeysExpireByTheirRealAgeInRandomSchedules`, and the mutations `ages/`. The simulator checks each cut against the true time.

**Cost.** Time without a running node does not count as age.
