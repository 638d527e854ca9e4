# An intermittently unreadable WAL segment stopped writes

Case: `intermittently_unreadable_segment_stops_writes`. Found by a model tester.

**How it shows.** Of three nodes, one is down and one lags. Every second read of an old segment of the third fails with `EIO`. No write commits in 45 s, in four runs of four. Nothing is lost.

**Cause.** One successful read cancels the drop of the segment, and `ReadBacklog` then returns the first error, which closes the replica. A reopening needs a whole series of successful reads.

**Fix.** Each poll of the segment already read and verified all of it. `ReadBacklog` now takes the entries from the bytes of the first poll that succeeds, and the scrub continues after such a poll.
The conditions for a drop are unchanged, so an intermittent error deletes nothing.

**Failed attempt.** The first fix of [an unreadable segment](unreadable_summarized_segment_stops_writes.md) passed this case, but [deleted intact data](transient_wal_read_error_beside_damaged_delta_stops_writes.md) after one transient error.

**Tests.** The case, and `wal/TestIntermittentlyUnreadableSegmentSuppliesEveryEntry` with the mutation `elections/repeated-segment-read-is-discarded`.
`wal/TestTransientReadErrorKeepsTheSegment` expected the read error. It now expects no error, and still requires every entry after a reopening.

**Cost.** Each failed read of the backlog adds a read of the whole segment, and 250 ms for each failed poll. The node logs the error, and no longer reopens its replica.
A read error in a segment that has no summary, or whose entries the store lacks, still closes the replica.
