# A missing snapshot manifest prevents the drop of an unreadable WAL segment (open)

Case: `unreadable_segment_beside_missing_manifest_stops_writes`. Found by a model tester.

**How it shows.** Of three nodes, one is down and one lags. The third lacks a snapshot manifest, and cannot read an old segment. No write commits in 45 s, in three runs of three. Nothing is lost.

**Cause.** The verification before the drop fails on damage that the node could repair from its own files, and only logs it. The replica then closes, so no repair runs.

**Why it is open.** The first fix of [an unreadable segment](bug-unreadable_summarized_segment_stops_writes.md) passed this case, but [deleted intact data](bug-transient_wal_read_error_beside_damaged_delta_stops_writes.md) after one transient error.
Its correction stays, since the build before both fails this case too. The verification could report the damage, and the replica could stay open and retry the drop. That has not been tried.
