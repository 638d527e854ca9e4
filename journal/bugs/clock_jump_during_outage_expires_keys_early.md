# A jump of the clock during an outage removed keys early

Case: `clock_jump_during_outage_expires_keys_early`. Found by a model developer.

**How it showed.** A node restarted with its clock a day ahead, and removed a key at an age of 12 s under a policy of 20 s.

**Cause.** The time between two records counted as age, although no node had seen it pass.

**Fix.** Only measured time counts, and the ledger keeps the ages across the restart. See [Decision 380](../decisions/380-ages-from-monotonic-clocks.md).

**Test.** The case, and `prefixdelete/TestKeysExpireByTheirRealAgeInRandomSchedules` with the mutation `ages/restart-forgets-ages`.

**Cost.** A real outage delays expiry too, with an alarm.
