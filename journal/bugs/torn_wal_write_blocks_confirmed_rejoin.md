# A torn last WAL write leaves a bare majority without a safe way to resume (open)

Case: `torn_wal_write_blocks_confirmed_rejoin`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** several faults. Five nodes lose power, and two stay dead. One survivor's last write, which never committed, lacks only its end marker. The script zeroes that block, as an interrupted write leaves it.

**Promise:** STORE-5 (a confirmed rejoin resumes a rebooted majority), under "unsynced writes lost or torn" (docs/reference/guarantees.md#fault-model). STORE-5 and docs/operations/rejoin.md state the limit.

**Observed:** the node is `unconfirmable`. A true `rejoin --confirm-no-disk-restored` refuses and advises `recover`, and no write succeeds (3 of 3 runs). The control, with the marker intact, resumes.

**Cause:** internal/storage/wal/replay.go:209 reports a missing marker as a dropped tail, and internal/replication/consensus/confirmation.go:45 excludes that node, although it has dropped no record.

**Elsewhere:** by the code, a power loss of one machine while a site is down, and of two of three nodes beside a dead one. A busy node is writing at most moments.

**Fix hint:** tell a missing marker after an intact group from a damaged group, or add a confirmation for it that keeps the ledger and issues no ID again.
