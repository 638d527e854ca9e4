# An unreadable WAL segment of the leader pauses writes (open)

Case: `unreadable_segment_of_leader_pauses_writes`. A model tester suspected it, and a model developer confirmed it. It is a regression of the fixes for
[an unreadable segment](bug-unreadable_summarized_segment_stops_writes.md) and [a transient read error](bug-transient_wal_read_error_beside_damaged_delta_stops_writes.md).

**How it shows.** Of five nodes, one is down and two lag. The leader cannot read an old segment. Writes paused for 5.5 to 10.7 s in eight runs with a 6 MB log, and then resumed without an operator.
Release 0.2.0-dev paused for 0.4 s in one run. No loss was seen.

**Cause.** The leader keeps its leadership while it polls the segment for 4 s, although a follower could send the entries. After the drop, the lagging peers copy the store, and wait 5 s for a confirmation from the missing voter.
By reading, the pause grows with the store, which the leader verifies and the peers copy.

**Why it is open.** Closing the replica at the first error, as that release does, stops writes until another node returns if no follower has the entries.
The leader could transfer its leadership when the polls begin. That has not been tried. It must not alternate between nodes that all have read errors.
