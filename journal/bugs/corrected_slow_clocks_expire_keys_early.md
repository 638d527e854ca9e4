# The correction of slow clocks removed new keys at once

Case: `corrected_slow_clocks_expire_keys_early`. Found by a model tester on release 0.3.0.

**How it showed.** Two of three clocks fell an hour behind. A key was put under a policy of 20 s, and was absent 0.1 s after their correction.

**Cause.** Record times stood still while the clocks were behind, so the put got an old time, and the whole period counted as its age.

**Fix.** No wall clock contributes to an age. See [Decision 380](../decisions/380-ages-from-monotonic-clocks.md).

**Test.** `prefixdelete/TestKeysExpireByTheirRealAgeInRandomSchedules`, mutation `ages/doubtful-bucket-is-cut`.

**Cost.** That of the decision.
