# An unreadable WAL segment of the leader paused writes

Case: `unreadable_segment_of_leader_pauses_writes`. A model tester suspected it, and a model developer confirmed it. It is a regression of the fixes for
[an unreadable segment](unreadable_summarized_segment_stops_writes.md) and [a transient read error](transient_wal_read_error_beside_damaged_delta_stops_writes.md).

**How it showed.** Of five nodes, one was down and two lagged. The leader could not read an old segment. Writes paused for 5.5 to 10.7 s in eight runs with a 6 MB log, and then resumed without an operator.
Release 0.2.0-dev paused for 0.4 s in one run. No loss was seen.

**Cause.** The leader kept its leadership while it polled the segment for 4 s, although a follower could send the entries. After the drop, the lagging peers copied the store, and waited 5 s for a confirmation from the missing voter.
By reading, the pause grew with the store, which the leader verifies and the peers copy.

**Fix.** While a segment is unreadable, and the responsive voters that hold every applied entry are no majority, the leader transfers its leadership to one of them (`consensus/read_error_transfer.go`).
That needs four or more voters. It repeats a failed transfer each second, since a follower ignores a leader that has just lost its majority. The polls and the drop are unchanged.
A node makes such transfers in only one term, until it has seen no unreadable segment as leader for a minute. So if the successor has a read error too, the leadership returns once, and these transfers end.
Closing the replica at the first error, as 0.2.0-dev does, would stop writes until another node returns if no follower has the entries.

**Tests.** The case paused for 1.3 to 1.4 s in three runs, and for 9.8 and 9.9 s before the fix. In some runs of either build, node 2 is elected before node 1 reads the segment, and the case has no verdict.
`consensus/TestLeaderWithUnreadableSegmentTransfersLeadership` and the other tests of its file, and `wal/TestUnreadableSegmentIsReportedUntilItsDrop`.
Mutations: `elections/read-error-keeps-leadership` and `elections/read-errors-alternate-leadership`.

**Cost.** One election, or two. If no current node can read the entries, the lagging peers still copy the store, and each node that has led drops its unreadable segment.
With read errors on nodes 1 and 2, writes paused for 11.7 s, and for 11.4 s before the fix, in one run each.
