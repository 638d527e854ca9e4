# A log request turned harmless WAL damage into a lost disk

Case: `log_request_truncates_log_at_summarized_damage`. A model tester found it. No release has the log copy.

**How it showed.** Node 1 retained a damaged segment only for the lagging node 3. It had no leader when node 3 requested its log. It ended its log at the damage and waited for two failed nodes, so three connected nodes of five accepted no write.

**Cause.** `Log.Entries` removes the summary of a segment that fails a read, so the next start scans it and ends the log there. That is right only for entries that the store lacks.
The log copy of an open or closed replica, and the query of a transaction's status, used it for older entries too.

**Fix.** Those readers use `Log.ReadAvailableEntries`, which treats the log as trimmed through an unreadable summarized segment. It changes no file, so it also works on a read-only WAL and adds no write to the loop.
The scrub, or the leader's read for a follower, still drops the segment.

**Tests.** The case, `consensus/TestLogRequestSkipsADamagedSummarizedSegment` and `wal/TestReadOfAvailableEntriesKeepsTheSummaryOfADamagedSegment`. Mutation: `elections/log-request-fails-at-summarized-damage`.

**Cost.** These reads raise no alarm. A node whose log ends before the damaged segment cannot continue it from that source, as after a trim.
