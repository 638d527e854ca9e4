# A standby node cannot be rebuilt once the signers of its base were replaced

Case: `standby_base_signed_by_former_voters_blocks_rebuild`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. A standby has started from an archived snapshot. `member replace` then replaces two of three members. A standby node loses its disk, and restarts empty, while that snapshot is still in the archive.

**Promise:** STANDBY-4 (docs/operations/standby.md#creating-a-standby): to rebuild a node, empty its data directory.

**Observed:** the node retries without end: `copy the base snapshot: snapshot of version 100: invalid state statement: version 100 is signed by 1 of the 3 current voters, expected at least 2`. The archive had a later snapshot, and every record. 4 of 4 runs failed. The control, without the replacements, passed 3 of 3.

**Cause:** `selectBase` (internal/replication/standby/open.go:145) takes another snapshot only if the base is no longer listed, and `copyBase` fails at line 123 without a fallback. `restore` falls back in this situation (docs/internals/backup.md#how-a-snapshot-is-authenticated). The stall lasts until the snapshot expires, which is up to seven days with the defaults.

**Elsewhere:** a base whose files are damaged has no fallback either. `standby init` (internal/admin/promotion/create.go:120) does not check the statement of the base that it selects.

**Fix:** The node takes the newest snapshot with a valid statement, as it does for an expired base. It then has another base than its siblings, which `standby status` and the alert report. A hash of the base in `standby.json` would avoid that, and was not built. A base with damaged files still has no fallback.

**Test:** the case.

**Cost:** None.
