# A mixed cluster stalls after an overload

- **Found by:** a model developer, while fixing [the same stall of a current cluster](former_leader_forwards_behind_old_entries.md). That file has the measurements of the earlier releases, which stall without a current node too.
- **How it shows:** a current leader has two followers of 0.1.0, and links of 40 kB/s. 25 s after an overload of 20 s had ended, small writes still got status 504: in one run on all nodes, under the same leader, and in another on the former leader alone. With one client, every node committed at once.
- **Cause:** a node of an earlier release goes on sending what it queued during the overload, since it does not [hold its requests during congestion](congested_links_keep_backlog_after_overload.md). New requests and entries wait behind that.
  A copy of the case counted the bytes in each direction for 80 s after the overload. Until writes recovered, the slow links from earlier nodes stayed at about their limit, although the clients sent only writes of one byte. The messages were not decoded.

  | Node 1 | Nodes 2 and 3 | Runs | Writes after the overload | Links |
  |---|---|---|---|---|
  | Current | Current | 2 | All nodes commit after 6 and 7 s | |
  | Current | 0.1.0 | 1 | Node 1 keeps the leadership, and commits some writes from 49 s on. Nodes 2 and 3 commit none | Those to node 1 stay full. Those from it are idle at times |
  | Current | 0.2.0-dev | 1 | Nodes 2 and 3 commit at once, and node 1 after 48 s | Those to node 1 stay full. Those from it are idle after 10 s |
  | 0.2.0-dev | 0.2.0-dev | 2 | Nodes 2 and 3 commit after 13 and 16 s, under a new leader. Node 1 commits none | Full in both directions |
  | 0.1.0 | 0.1.0 | 1 | Nodes 2 and 3 commit after 17 s, under a new leader. Node 1 commits none | Full in both directions |

  So a cluster of only 0.2.0-dev stalls too. Followers of 0.1.0 stalled for longer under the current leader than under one of their own release, which lost its leadership.
- **Fix:** none was attempted, because the queue is in the earlier release's process. A current node could close the incoming connection, but those releases resend their held requests on each new connection, so that would need its own tests under overload.
- **Test:** the case of this name, as an expected failure.

**How it ended.** Those releases are no longer peers, since [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case now runs followers of 0.2.0, and all nodes committed 7 s after the overload.
