# A transient read error deleted the only log that a lagging peer could use

Case: `transient_wal_read_error_beside_damaged_delta_stops_writes`. A model tester found it. It was a regression of the fix for [an unreadable segment](unreadable_summarized_segment_stops_writes.md), and was in no release. No loss of a write was seen.

**How it showed.** Node 2 was down and node 3 lagged. A delta of node 1 had an invalid byte that no read had found. After one `EIO`, node 1 deleted an intact WAL segment. Node 3 could neither read the log nor copy the store, so no write committed.

**Cause.** `Log.dropDamagedPrefix` dropped a segment at the first failed read, and took a store without known damage for an intact one.

**Fix.** The segment must stay unreadable for 4 s, like any other file. The node then verifies the snapshot files and the store's tables, and reads the segment once more. A timeout alone would leave the bug for a longer transient error.
If a read succeeds, the segment stays and [supplies the entries](intermittently_unreadable_segment_stops_writes.md). If the verification fails, it stays too, and the node handles the error like any other failed read of the WAL.

**Tests.** The case, `wal/TestTransientReadErrorKeepsTheSegment` and `wal/TestUnreadableSegmentIsKeptIfTheStoreFailsVerification`.
Mutations: `elections/transient-read-error-drops-segment` and `elections/segment-is-dropped-beside-unverified-store`.

**Cost.** The drop takes 4 s plus one read of the store's files, without a rate limit. Meanwhile no other lagging peer receives entries from the WAL's files. A stop can wait up to 4 s longer.
With five nodes, of which one was down and two lagged, a model tester saw writes pause for 5 to 10 s after `EIO` on the leader. That has [its own fix](unreadable_segment_of_leader_pauses_writes.md).
