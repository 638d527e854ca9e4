# A mixed cluster stalls after an overload (open)

- **Found by:** a model developer, while fixing [the same stall of a current cluster](bug-former_leader_forwards_behind_old_entries.md). That file has the measurements of the earlier releases, which stall without a current node too.
- **How it shows:** a current leader has two followers of 0.1.0, and links of 40 kB/s. 25 s after an overload of 20 s had ended, small writes still got status 504: in one run on all nodes, under the same leader, and in another on the former leader alone. With one client, every node committed at once.
- **Cause:** not established. The likely one is that expired requests and entries still occupy the links, since an earlier release does not [hold its requests during congestion](bug-congested_links_keep_backlog_after_overload.md).
- **Fix:** none was attempted.
- **Test:** the case of this name, as an expected failure.
