# A WAL that was zeroed after a shrink counted as empty

Case: `zeroed_wal_after_shrink_counts_as_empty`. A lead from a model's reading of the code, reproduced by a model developer.

**How it showed.** Five idle nodes shrank their WALs, three committed a write, and power failed. The only segment of one of those read as zeros. It counted as intact, so `rejoin --confirm-no-disk-restored` resumed without the write, and its ID became `invalid`. A dry run of `recover` omitted such a write and reported no loss. A restart without a reboot lost nothing.

**Cause.** A shrink or a reset leaves a manifest and a segment without a group or an end marker. The manifest stayed unchanged until a later trim or spare, so the erasure of all groups restored that valid state.

**Fix.** The first `Append` to an empty log replaces the manifest before it returns. The existing comparison with the manifest's sequence number then reports the erasure, in both readers. No format changes.

**Test.** `wal/TestErasureOfAllGroupsIsReported`, and the mutation `integrity/manifest-omits-first-group`. Four tests imitated a torn first write by damaging a completed one. They now restore the previous manifest too, as such a crash leaves it, and their assertions are unchanged.

**Cost.** Two more syncs in the first write after a shrink or a reset. Damage to that write counts as damage, no longer as a torn write.

**Rejected.** An end marker at offset 0 of an empty log. It needs a new tag, and a reset would have to write it between two manifests, since it overwrites a group of the previous log.
