# A confirmed rejoin could lose a write whose WAL header was erased

The model that fixed [the damaged tail](confirmed_rejoin_with_damaged_wal_tail.md) admitted this remainder.

**How it showed.** With the header of its last group overwritten, the WAL opened without any report, so `rejoin --confirm-no-disk-restored` counted the node as intact. `recover` saw no damage either.

**Cause.** Nothing marked the end of the log, so an erased group equalled a block that was never written.

**Fix.** Each write ends with a marker block, which the next write overwrites. A flag in the group's padding says that a marker must follow. A missing marker, or the marker of a later group, is a dropped tail,
and for `recover` damage that may hide entries. The first write to a segment erases the marker of the previous segment before it is acknowledged.

**What remains.** A disk that returns the previous content of the blocks is an earlier copy. So is one that erases both the first group of an empty log and its marker, since no group then has the flag.

**Test.** `wal/TestErasedLastGroupIsReported`, and two mutations. The smallest segment of the tests grew by the marker's block, which keeps two groups in it.

**Cost.** Each WAL write is 4 KiB longer, in the same system call and sync, and each new segment costs one more sync. The effect on speed was not measured. A power loss that tears off only the marker makes the node unconfirmable, like any torn write.
