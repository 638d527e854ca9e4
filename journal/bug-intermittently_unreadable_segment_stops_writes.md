# An intermittently unreadable WAL segment stops writes (open)

Case: `intermittently_unreadable_segment_stops_writes`. Found by a model tester.

**How it shows.** Of three nodes, one is down and one lags. Every second read of an old segment of the third fails with `EIO`. No write commits in 45 s, in four runs of four. Nothing is lost.

**Cause.** One successful read cancels the drop of the segment, and `ReadBacklog` then returns the first error, which closes the replica. A reopening needs a whole series of successful reads.

**Why it is open.** The first fix of [an unreadable segment](bug-unreadable_summarized_segment_stops_writes.md) passed this case, but [deleted intact data](bug-transient_wal_read_error_beside_damaged_delta_stops_writes.md) after one transient error.
Its correction stays, since the build before both fails this case too. `ReadBacklog` could read again after a successful poll, and count the failures over 4 s. That has not been tried.
