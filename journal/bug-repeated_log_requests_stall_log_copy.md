# A long log copy stalls on a rate-limited link

Case: `repeated_log_requests_stall_log_copy`. Found by a model tester. It is open, and no fix has been attempted.

**How it showed.** A receiver that was 12 MB behind on a link of 1.25 MB/s had not caught up after 60 s, so a connected majority elected no leader. The same happened with 80 MB at 12.5 MB/s.

**Cause.** By reading, `startCampaign` sends another log request in every round, and `HandleLogEntries` requests the next part after each duplicate. In two traces, 10 MB of traffic delivered 3 MB. The rate then fell further, for which the test's proxy is not ruled out.

**Proposed fix.** Request the next part only after progress, and omit the periodic request while parts arrive.
