# A torn last WAL write leaves a bare majority without a safe way to resume (open)

Case: `torn_wal_write_blocks_confirmed_rejoin`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** several faults. Five nodes lose power, and two stay dead. One survivor's last write, which never committed, lacks only its end marker. The script zeroes that block, as an interrupted write leaves it.

**Promise:** STORE-5 (a confirmed rejoin resumes a rebooted majority), under "unsynced writes lost or torn" (docs/reference/guarantees.md#fault-model). STORE-5 and docs/operations/rejoin.md state the limit.

**Observed:** the node is `unconfirmable`. A true `rejoin --confirm-no-disk-restored` refuses and advises `recover`, and no write succeeds (3 of 3 runs). The control, with the marker intact, resumes.

**Cause:** internal/storage/wal/replay.go:209 reports a missing marker as a dropped tail, and internal/replication/consensus/confirmation.go:45 excludes that node, although it has dropped no record.

**Elsewhere:** by the code, a power loss of one machine while a site is down, and of two of three nodes beside a dead one. A busy node is writing at most moments.

**Why it stays open.** No rule that reads the three surviving disks can be safe. Compare two histories that end with nodes 4 and 5 dead:

1. Node 1 wrote group G, and the power loss left the block after it, which should hold the end marker, at its previous zeros.
2. Node 1 synced G and its marker. It then synced group G+1 over that marker, and nodes 1, 4 and 5 committed its entry. After the power loss, node 1's disk returns zeros for G+1 and its marker. That is one damaged disk, which the fault model allows.

All three disks have the same bytes in both. Resuming is right in the first history, and loses a confirmed write in the second, which is [confirmed_rejoin_with_erased_wal_tail](confirmed_rejoin_with_erased_wal_tail.md). `wal/TestErasedLastGroupIsReported` builds that second disk.
To trust an intact group without its marker, as the report suggested, would bring that loss back. A further flag would ask the operator for a fact that nobody can know, and equals `force-rejoin` without its warning.

**A design that would fix most real cases.** A torn write leaves a block's previous content, and damage leaves other content. If the WAL filled each new segment with a salted pattern instead of zeros, and stored checksums of the stale blocks of a recycled one,
a last write whose invalid blocks all hold their previous content would be torn, or else an earlier copy, which the confirmation excludes. That changes the format and the preparation of segments, and was not built. The case would then have to write the previous content instead of zeros.
