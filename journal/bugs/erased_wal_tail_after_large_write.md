# A stale end marker hid an erased WAL write

A model tester found this. The case is `tests/cases/04-elections/erased_wal_tail_after_large_write.py`.

**How it showed.** After a write that extended its segment, the erased first group of the next segment went unnoticed, and a confirmed rejoin lost an acknowledged write.

**Cause.** The recorded size of an extended segment omitted the marker's block, so that marker was never erased. The marker of a torn write whose sequence number was used again could hide an erasure too. A kill before the erasure cannot, because the next start records the last sequence number in the manifest.

**Fix.** The size includes the marker, and a marker counts only in the block after its group.

**Tests.** The case, `wal/TestMarkerOfAnExtendedSegmentHidesNoErasure`, `TestMarkerOfATornWriteHidesNoLaterErasure`, and two mutations.

**Cost.** None. The format is unchanged.
