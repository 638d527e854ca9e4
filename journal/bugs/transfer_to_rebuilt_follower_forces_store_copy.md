# A brief read error moved the leadership to a follower that lacked the entries

Case: `transfer_to_rebuilt_follower_forces_store_copy`. A model tester found it while trying to break [the transfer after a read error](unreadable_segment_of_leader_pauses_writes.md). No release has that transfer.

**How it showed.** The leader's segment gave `EIO` for 0.3 s while commits needed a lagging voter. A follower that had been rebuilt took over, and the lagging voter copied the store. Writes paused for 5.9 to 7.4 s in six runs.

**Cause.** The transfer began at the first error, and a leader knows only where a follower's log ends.

**Fix.** The transfer waits until the errors have lasted a second. The case then paused for 0.9 s.

**Test.** `consensus/TestBriefReadErrorsCauseNoTransfer`, which failed before the fix, and the mutation `elections/brief-read-error-moves-leadership`.

**Cost.** A lasting error can pause writes for up to a second longer. After errors of 1 to 4 s, a rebuilt successor still causes a copy of the store, as the drop of the segment does after 4 s.
