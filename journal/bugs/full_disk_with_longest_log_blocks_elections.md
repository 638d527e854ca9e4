# A full disk with the longest log blocked all elections

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/full_disk_with_longest_log_blocks_elections.py`.

**How it showed.** After a power loss, four healthy nodes adopted the log end of a node with a full disk as their minimum vote position, and waited until that disk was freed.

**Cause.** A closed replica reported its log, but neither campaigned nor sent entries.

**Fix.** A node that stays below its minimum vote position without a leader copies the missing entries from a closed replica's WAL. A log with a later end holds every committed entry of its own. If the copy replaces entries, the node also raises its term, because a leader may rely on their acknowledgement.

**Rejected.** Lowering the position loses a committed write if two of the five disks are old copies, which the first test builds.

**What remains.** If the only holder answers and then dies before an election or a copy, the others wait for it, because its last entries may be committed.

**Tests.** `TestPeersCopyTheLongestLogFromAClosedReplica`, `TestCopyThatReplacesEntriesEndsTheTerm`, `TestRandomFullDisks` and `rejoin/TestSearchWithClosedReplicasFindsNoViolation`.

**Cost.** Two new peer messages. They are not sent to 0.1.0, and 1ef112a logs a warning and drops them.
