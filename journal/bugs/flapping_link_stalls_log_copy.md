# A log copy stalled on a flapping link

Case: `flapping_link_stalls_log_copy`. A model tester gave the lead, and a model developer reproduced it. No release copies logs.

**How it showed.** With a cut of 0.3 s in every 2.3 s, a source sent 4 of 12 MB in 70 s, and a connected majority elected no leader.
The build before the fix of [`repeated_log_requests_stall_log_copy`](repeated_log_requests_stall_log_copy.md) also failed; its source sent 10 MB, including duplicates.

**Cause.** The receiver waits twice the interval between the last two parts before it retries. After a lost part, that interval included the previous wait, so the wait doubled up to 30 s.

**Fix.** A new data stream to or from the source makes the retry due and restarts the interval. Connections to other peers have no effect. The rules for accepting a part and the messages are unchanged.

**Tests.** `TestLogCopyResumesAfterEachReconnection` did not complete its copy before the fix. The mutation is `elections/copy-ignores-a-reconnection`. In the case, a write now committed after 28 s.

**Cost.** After a reconnection, the next part is requested in every round until it arrives, like the first one: the source sent 21 MB in the case.
A request that is dropped without a reconnection, as by a source that briefly knows a leader, still lengthens the next wait. A part of 1 MiB, or [a larger entry](flapping_link_never_carries_large_entry.md), must fit between two cuts.
