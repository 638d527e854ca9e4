# After a policy was shortened, due keys stayed for up to a whole duration

Case: `shortened_retention_keeps_due_keys`. Found by a model tester on release 0.3.0.

**How it showed.** A key that was due at a change from 1 h to 20 s stayed for 20 s more, with a lag of 0.

**Cause.** A bucket spans 1/64 of the duration under which it was filled, and is due only with its newest put. No replica can split it.

**Fix.** The leader deletes the due keys of such a bucket like a backlog, and the lag counts that pass. See [Decision 380](../decisions/380-ages-from-monotonic-clocks.md).

**Test.** `prefixdelete/TestKeysExpireByTheirRealAgeInRandomSchedules`, mutation `ages/only-cuts-remove-buckets`.

**Cost.** Those keys cost a scan and ordinary deletes, and are up to 1/8 of the duration late instead of 1/60.
