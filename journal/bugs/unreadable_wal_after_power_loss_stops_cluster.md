# One unreadable WAL kept a rebooted cluster from serving

Case: `tests/cases/09-disks/unreadable_wal_after_power_loss_stops_cluster.py`. A model tester found it. It is a regression of the fix of [unreadable_table_block](unreadable_table_block.md).

**Symptom.** After a reboot of five nodes, reads of one node's WAL segment failed with EIO, and no write committed.

**Cause.** That node answered no recovery query until a peer was ready, and no peer became ready without its answer.

**Fix.** A closed replica whose WAL stays unreadable for 4 s answers from the readable blocks, as a lost disk. The rejoin rules are unchanged, so a majority must still be intact.
It changes no WAL file until a peer is ready, and uses the whole WAL again once that is readable.
It reports the last consecutive entries that follow a committed position, and peers without a leader copy them. The salvage also takes EBADMSG for an unreadable block.

**Rejected.** Reporting the last readable entry without serving it: if that log is the longest, the peers adopt a minimum vote position that none of them can reach.

**Tests.** `tests/TestUnreadableWALIsReplacedAfterRebootOfAllNodes`, `tests/TestPeersCopyTheLongestLogFromAnUnreadableWAL`, `wal/TestLastRunFollowsACommittedPosition`.

**Cost.** The node reads its whole WAL once. If a write is only in the unreadable blocks, because other disks are outdated without proof of it, the cluster continues without that write, as after invalid bytes.
That is outside the fault model, and the original file stays in `wal.damaged/`.
