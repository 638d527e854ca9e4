# A standby neither repaired nor reported a damaged chunk

Case: `standby_hides_damaged_chunk`. Found by a model tester on release 0.3.0.

**How it showed.** Each history that needed one inverted byte got 503 "will be repaired". Nothing repaired it, and `standby status` exited 0.

**Cause.** A standby ran no receiver of damage reports and no scrub, and its status had no alarms.

**Fix.** It runs the members' scrub and chunk repair. The copy is computed from the cluster's records, or read from the archive. Its status has alarms, which fail `standby status`, and it exports the members' metrics of damage.
A damaged open chunk is refilled from the cluster. See [decision 420](../decisions/420-repairs-on-a-standby.md).

**Test.** `TestSwitchFollowsTheRepairOfAnyDamagedStandbyFile`. **Cost.** The scrub's reads, as on a member, and one chunk in memory during a repair.
