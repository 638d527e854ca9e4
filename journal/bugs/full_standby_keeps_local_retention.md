# A standby whose disk was smaller than its retention filled it

Case: `full_standby_keeps_local_retention`. Found by a model tester who tested the fixes of decisions 415 and 420. Release 0.3.0 fails it too.

**Class:** stall

**Observed:** On equal disks of 96 MiB with the default `local_retention`, the member pruned and served, and the standby answered 503 for good.

**Cause:** The standby's pruning always kept the retention, which it also rounded down.

**Fix:** It keeps no archived chunk while its disk is low, and rounds up, as a member does.

**Test:** `standby/TestRetentionIsRoundedUpAndSuspendedOnALowDisk`, and the case.

**Cost and limits:** A standby node keeps up to one more chunk.
