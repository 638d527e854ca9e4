# An unreadable WAL segment that only a lagging peer needed stopped writes

Case: `unreadable_summarized_segment_stops_writes`. A model tester found it. No loss was seen.

**How it showed.** Node 2 was down, and leader 1 read an old segment for the lagging node 3. The read failed with `EIO`. Node 1 closed its replica and waited for a ready peer, so no write committed, although its store held every entry of the segment.

**Cause.** `Log.ReadBacklog` and the WAL scrub dropped a summarized segment only for invalid bytes. `ReadBacklog` also removed the summary after a read error, so each later `Open` scanned the segment and failed.

**Fix.** Both now drop an unreadable segment too. A read error may be transient, so the condition is stricter than for invalid bytes: the store must be trusted, have no known damage, and be durable through the segment's last entry
(`wal.Options.IsDurableInStore`). A summary does not prove that, since a rebuilt store can be older than it. Otherwise the read fails as before, and the summary stays. The dropped file is deleted, since as a spare it would receive new entries.

**Tests.** The case, `wal/TestUnreadableSummarizedSegmentIsDropped` and `wal/TestReadErrorKeepsASegmentThatTheStoreLacks`.
Mutations: `elections/unreadable-segment-is-reused` and `elections/read-error-drops-entries-that-the-store-lacks`.

**Cost.** The lagging peer copies the store instead of the log. The file is not kept in `wal.damaged/`.
This fix dropped the segment at the first failed read, which caused [another bug](transient_wal_read_error_beside_damaged_delta_stops_writes.md).
