# A read error made a pruned node rebuild from a lagging peer

**Found by** a model tester, in `tests/cases/09-disks/read_error_rebuilds_pruned_node_from_lagging_peer.py`. It was a regression of the rebuild without a leader.

**How it showed.** One of three nodes was down and one lagged. The `MANIFEST` of the third was unreadable for 12 s. That node replaced its intact store and snapshots with the lagging peer's, could not open them, and the cluster waited for the first node.

**Cause.** A catch-up compared the peer's store only with the start of the WAL. A replica also refuses a store that precedes its pruned version.

**Fix.** A node without an open store refuses such a peer before it changes a file. This covers a damaged `MANIFEST` too.

**Tests.** The case and `catchup/TestStoreIsNotReplacedByOneBehindThePrunedVersion`.

**Siblings.** With a damaged `MANIFEST`, the catch-up had no required index, so it also accepted a store that preceded the start of the WAL. `repairFiles` now computes that bound for every rebuild.
A refusal alone left the cluster waiting, because the peer cannot advance without this node. If the failure to open is the only known damage, the node now rebuilds from its own snapshot files. Other damage may be a wrong state, which its deltas would repeat.
The tests are `tests/TestDamagedStoreIsRebuiltLocallyIfTheOnlyPeerLags` and `node/TestSuspectStateIsNotRebuiltFromItsOwnDeltas`.

A replica also refuses a store whose pending membership record is pruned, so neither rebuild accepts one (`catchup/TestStoreIsNotReplacedByOneWithAPrunedPendingMembership`; found from the code).

**Failed attempt.** A local rebuild after every failed catch-up also ran when the peers contradicted each other, which `tests/TestCatchUpDoesNotCopyTheAlteredStateOfOnePeer` rejects. It now needs a lagging peer.

**Cost.** Each attempt at a rebuild reads the WAL once more.
