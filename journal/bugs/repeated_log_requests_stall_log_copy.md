# A long log copy stalled on a rate-limited link

Case: `repeated_log_requests_stall_log_copy`. Found by a model tester. No release copies logs.

**How it showed.** A receiver that was 12 MB behind on a link of 1.25 MB/s had not caught up after 60 s, so a connected majority elected no leader. The same happened with 80 MB at 12.5 MB/s.

**Cause.** `startCampaign` sent another log request in every round, and `HandleLogEntries` requested the next part after each duplicate. Every round thus added one more copy of all remaining parts.

**Fix.** Only a part that ends after the previous ones requests the next. After any part that the log holds, the periodic request waits for 500 ms plus twice the time that this part took, and for 30 s at most. A [reconnection](flapping_link_stalls_log_copy.md) ends that wait.
A source whose parts do not continue the log defers no request. The rules for accepting a part and the messages are unchanged.

**Tests.** `TestLogCopyOnASlowLinkRepeatsOnlyItsFirstPart` did not complete its copy before the fix. The mutations are `elections/duplicate-part-continues-the-copy` and `elections/copy-timeout-ignores-the-rate`.
In the case, the source now sent 13 MB, and a write committed after 16 s.

**Cost.** If a source fails during a copy, the receiver asks the others only after that timeout. The first part is still requested in every round until it arrives, because the receiver cannot tell a slow link from an absent source.
Below about 35 kB/s a part of 1 MiB exceeds the 30 s, and duplicates accumulate again.
