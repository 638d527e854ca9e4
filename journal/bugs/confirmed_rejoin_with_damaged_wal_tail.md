# A confirmed rejoin lost a write whose WAL record was damaged

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/confirmed_rejoin_with_damaged_wal_tail.py`.

**How it showed.** A write committed on three of five nodes, power failed, and one byte of that last record changed on the only holder that returned. `rejoin --confirm-no-disk-restored` exited 0, and the write was gone.

**Cause.** After a reboot, damage to the last group equals a torn write. That is safe only because the node then asks a quorum, which the confirmation removes.

**Fix.** The WAL reports a dropped tail: an invalid last group, or an invalid header that still has the expected salt or sequence. The manifest keeps that report until the next metadata is written, and the node then stores a reserved writer ID until its next recovery query completes. Such a node is `unconfirmable`. It rejoins by the usual rule once enough peers are confirmed.

**What remains.** A last write whose header is erased completely leaves the bytes of a disk on which it never happened, so it equals an earlier copy of the disk. [End markers](confirmed_rejoin_with_erased_wal_tail.md) have since fixed that. Counting every dropped tail as a lost disk was rejected: three torn writes in one power loss would stop a cluster whose five nodes all return.

**Tests.** `wal/TestDroppedTailIsReportedUntilMetadataIsAppended` and `TestNodeThatDroppedItsLastWriteIsNotConfirmed`.

**Cost.** A really torn write also makes its node unconfirmable, so a bare majority with one such node must wait for another node. No format changes. An earlier release that opens the WAL between the two writes takes the tail for damage.
