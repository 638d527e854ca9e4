# A former leader forwarded its writes behind its old entries

**Found by** a model tester as a lead, and reproduced by a model developer in `tests/cases/04-elections/former_leader_forwards_behind_old_entries.py`.

**How it showed.** After 20 s of 20 kB writes on leader links of 40 kB/s, another node took the leadership. Writes through the former leader failed for 58 s after the overload.
Its held writes made the next leaders seem stalled, so in one run the leadership returned to it, and it committed nothing for 20 s. No data was lost.

**Cause.** A leader that may yet be replaced [keeps proposing on congested links](held_proposals_hide_slow_leader_links.md). Those entries stayed in its data streams after
its term, although the peers ignore them. Its requests, direct or relayed, use the same streams.

**Fix.** When a leader learns of its successor, it resets each congested data stream, which also empties the kernel's buffer. Lost messages are handled as after any lost connection.
It waits for a successor because it then needs no data stream for an election or a commit, and a handshake may take long on such a link.

**Tests.** In four runs, every node committed a write within 7 s after the overload. `TestFormerLeaderDoesNotForwardBehindItsOldEntries`, `TestResetDataStreamDiscardsItsQueue`,
and the mutation `congestion/former-leader-keeps-queue`.

**Cost.** One handshake and one warning in the log for each such stream. Bytes that a proxy has already accepted may still occupy a link that the connections share.

**Earlier releases.** In a cluster of only 0.1.0 or only 0.2.0-dev, the former leader committed no write for the 100 s that were observed after this overload, in two runs each.
Two such peers beside a current node [show delays too](mixed_cluster_stalls_after_overload.md), which are therefore no regression. In one run per release and leader, an earlier former leader needed 72 and 74 s;
a current former leader beside 0.2.0-dev needed over 100 s, and so did both followers of 0.1.0 under a current leader that stayed in office.
