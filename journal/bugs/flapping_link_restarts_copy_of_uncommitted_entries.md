# Each retry restarted the copy of uncommitted entries

- **Found by:** a model tester, who checked [an earlier fix](flapping_link_stalls_log_copy.md). No release copies logs.
- **How it showed:** a source had three or four uncommitted writes of 700 kB, and its link was cut every 2.3 s. It sent over 30 MB in 70 s, and no leader was elected.
- **Cause:** a retry asked for the entries after the commit index, which does not follow a copy of uncommitted entries.
- **Fix:** a retry repeats the furthest request to the peer that received it. The other voters are still asked from the commit index, and so is that peer after 30 s without progress.
- **Why it is safe:** the node has already sent a request with that index to that peer, and the network may duplicate or delay it. The rules for answering a request and for accepting a part are unchanged, and Raft checks that each part continues the log.
- **Tests:** the case of this name, `consensus/TestRetryRepeatsTheFurthestRequestUntilItExpires` and the mutation `elections/furthest-request-never-expires`.
  The tester's workload also had [a second cause](flapping_link_never_carries_large_entry.md), and stays as an open case. This case spaces its writes by 30 ms.
- **Cost:** if the peer's log no longer continues the copy, and no other peer has the entries, the copy restarts up to 30 s later than before.
