# A planned switch ended a healthy cluster for a damaged standby

Case: `planned_switch_promotes_damaged_standby`. Found by a model tester on release 0.3.0.

**How it showed.** A scan had failed on one inverted byte of the standby's store. The switch printed "Nothing is lost"; the intact members then answered 421, and the successor waited for a peer to repair from.

**Cause.** The standby reopened the damaged files and forgot the damage. It did not poll its store for damage that a compaction had found, and a promotion verified only the open chunk.

**Fix.** The node writes the members' damage marker, and rebuilds its store before it serves again. Before the fence, each node verifies its store and the chunks that the archive lacks.
A node with damage refuses the steps of a planned switch. See [decision 420](../decisions/420-repairs-on-a-standby.md).

**Test.** `TestSwitchFollowsTheRepairOfAnyDamagedStandbyFile`.

**Cost.** The command takes as long as one read of those files, while the cluster serves. `--accept-loss` verifies nothing more, since no cluster is ended and time matters.
