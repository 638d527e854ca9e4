# After a brief forward jump of the clocks, no key expired until the true time caught up

Case: `future_record_time_stops_retention`. Found by a model tester on release 0.3.0.

**How it showed.** After one commit with a time a year ahead, a key outlived its policy of 5 s, and the lag was 0.

**Cause.** Record times stood still, so no bucket became due.

**Fix.** The leader deletes the keys whose measured age is overdue, with ordinary transactions. No replica would accept a cut. See [Decision 380](../decisions/380-ages-from-monotonic-clocks.md).

**Test.** `prefixdelete/TestKeysExpireByTheirRealAgeInRandomSchedules`, mutation `ages/only-cuts-remove-buckets`.

**Cost.** Until the clocks reach the future time, each key costs a delete, and is up to 1/8 of the duration late.
